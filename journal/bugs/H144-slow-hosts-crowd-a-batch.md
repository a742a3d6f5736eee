# H144, T48: slow hosts got no primaries, or the busiest one

- **Found by:** The runs at a tenth of the full size.
- **Symptom:** A cutover put 16 of 32 primaries on one of six hosts. `onboard` moved the checkout's primary to a host that lost 71% of its time to the hypervisor.
- **Cause:** The balancer added 1,000 to the load of a slow host, and knew nothing of a host until it was named slow. A switchover took the first standby that reported the sealed position.
- **Fix:** Each host announces its capacity, and the balancer, elections and switchovers compare the load for that capacity. A switchover waits 250 ms for the better standby.
  During a batch, a move must also even out the loads themselves, or leave a host that is over twice as busy. See [slow-hosts.md](../slow-hosts.md).
- **Test:** `balancer_test.go` in `internal/ownership`.
- **Cost:** A status has one more field. During its batch, a follower's primary stays on a host that is up to twice as busy as another.
- **Left:** Why T48's primary then stayed for 3 minutes is not known.
