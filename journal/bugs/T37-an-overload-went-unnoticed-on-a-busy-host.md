# T37: an overload went unnoticed on a busy host

- **Found by** `bench/peak`.
- **Symptom.** At 120% of the capacity, cutovers moved instead of being declined, and clients waited for 10 and 20 s.
- **Cause.** The estimated wait stays low when the demand rises, so one descheduling of the gate ended every session's busy period, and taught it a shorter usual pause. [A detector for that was reverted](../client-delay.md#the-saturation-detector-was-reverted).
- **Fix.** While the measurement of [C29](C29-a-slow-closed-loop-writer-counts-as-a-backlog.md) finds the mean pause short, and the gate has 32 sessions, one pause ends no busy period of a session that used to be mostly idle.
  The reverted detector capped each pause at twice the usual one, which makes uneven pauses look short. This one sums them, and a busy period still ends once its own mean pause is usual.
- **Cost.** Of 100 simulated uneven hosts with 64 closed loops and no think time, 21 are misjudged instead of 20.
- **Test.** `TestAnOverloadOutlastsTheDeschedulingOfItsGate`, restored unchanged (C16).
- **Measured.** `bench/peak -connections 64 -tables 1 -loads 120`, alternately, with one core a site, on a machine at a load average of 100 whose capacity varied threefold. Before, two of three cutovers were declined, and the third moved and was undone (7.1 s).
  Now all three were declined. The clients were 2.5 s behind before the command, and waited for 4.3 to 5.7 s. The original case, with 200 sessions on four cores, was not rerun.
- **Still open.** A load of 95% moves, and so does one above the capacity whose clients have never paused.
