# Where a batch's time goes

## The questions, written before the runs

One machine has 32 cores, no delay within a site and no uneven hosts. Only separate machines can answer these:

1. With 130 databases in a batch at 60,000 requests/s, which phases does a cutover spend its time in, and why are the last members last?
2. Did the suspicion timeout and the proportional placement of [slow-hosts.md](slow-hosts.md) end the false failovers and the failed requests of 8fd8432b?
3. What do the changes that follow from the first answer gain, old against new, on the same hosts?

A tenth comes first, as the rehearsal of the new probe and of the scripts.
