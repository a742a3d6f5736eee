# H179: a slow host gave its primaries to a slower one

- **Found by** `bench/scale` at a tenth of the size, whose check of a rollback failed in one run.
- **Symptom.** The routing returned within 140 ms and the checkout's database after 5.4 s. Checkouts then took 5 s at the median, so none that began at the source site ended before the next command. The check was right.
- **Cause.** Two seconds before the rollback, the host of that database's follower was found slow, with 25% steal time, and so counted as 4 cores. It gave the primary to the emptiest host for its capacity, which had had
  50% steal time for minutes, and 2.4 cores. The third host was 80% idle, but had more primaries. The logins there took 3.7 s, and each of a checkout's sequential calls was slow.
- **Fix.** A slow host gives no primary to one with under 80% of its own capacity.
- **Test.** `TestASlowHostGivesNoPrimaryToOneThatIsEvenSlower`, with that run's figures. It was not rerun on separate machines.
- **Cost.** A slow host keeps more than its share if its only peers are much smaller.
- **Left.** The primary stayed on that host for the 12 s until the next cutover (T48). After a handoff, a move needs a delay of 1 s at the gate, and the wait was probably inside the pools. The logs do not show the gate's figures.
