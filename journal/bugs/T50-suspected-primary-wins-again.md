# T50: a primary that was deposed for a slow path won the election again

- **Found by:** A model tester, in the fix of [H127](H127-busy-primary-deposed.md).
- **Symptom:** At a cutover's target, writes stopped for 8 to 11 s.
- **Cause:** The election did not know its own reason. That primary's log is the longest, or ties.
- **Fix:** A promise names the incarnation that its sender suspected. If that one would win, the election is decided among the other two, as if its promise had not arrived, and waits up to 1.4 s for both.
  It still wins if they do not suffice, or if their winner is leaving, has a full disk or has failed a promotion. A primary that has crashed or restarted is another incarnation.
- **Option that lost:** A tie-break. Under load, that primary has unsaved writes, and so no tie.
- **Test:** `TestAPrimaryWhoseGrantsAreLateLosesTheElection`.
- **Cost:** The former primary is rewound. Every majority was already a valid electorate, so the protocol's model is unchanged.
