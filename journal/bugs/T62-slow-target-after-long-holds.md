# T62: a slow target keeps its whole timeout after long holds (open)

- **Found by** reading, and shown in simulation: holds of 2.8 s, and a new primary whose grants arrive 600 ms late, stop writes for over 5 s.
- **Cause.** A primary that its grants still reach gets 2.5 s, whatever the cutover has used.
- **Tried.** Limiting that to what the command's holds and an election leave of 5 s brought the simulation to 4.5 to 5.0 s. It was removed: long holds and late grants both follow from a saturated host, where
  [T61](T61-a-saturated-new-primary-was-deposed-after-one-second.md) shows that an earlier election closes every session and makes the stall longer.
- **Test.** `TestKnownBugASlowTargetKeepsItsWholeTimeoutAfterLongHolds`.
