# The second run at full size

## The questions, written before the run

One machine has 32 cores, and the target load needs about 700. Only separate machines can answer these:

1. At 1,800 services, 320 databases and 60,000 requests/s, with the default analysis, four calls for each read, 1% checkouts and copies that load the link,
   do the promises hold through power losses, a slow host, a killed control leader and a link cut? The first run had 31 stalls over 5 s, and the gate's sessions,
   the cutover's control and the proxy's limits have been rebuilt since. None of them has met a real power loss.
2. Does the highest rate grow with the machines? That needs the same ramp at two sizes.
3. Does a takeover of 320 databases end within 30 s? One machine holds about ten.

A tenth comes first. It gives the cores for each request, and so the smallest number of hosts for the full size.
