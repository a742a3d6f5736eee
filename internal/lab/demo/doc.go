// Package demo migrates the sample estate on a new lab under checked load, and measures the write
// stall, the checkout latency and the rollback time. The demo and the benchmark are two scenarios
// with the same steps and the same report.
//
// Both add the violations stall_exceeded (a probe over 5 s), rollback_exceeded (a rollback over 30 s) and step_failed.
//
// The demo advances each batch with analysis, which it repeats while data is lacking, and rolls the checkout batch back
// once. It samples each state for 3 s or 15 checkouts, whichever is longer. That is too short for a p99, so it reports
// medians.
//
// The benchmark moves all batches forward and back twice, with the default analysis and its trial calls, and samples each
// state for 13 s in each pass. Further checkouts arrive at 30% of the rate, which gives about 5,200 a state at 400
// requests/s on about 14 cores. Its figures are:
//
//   - Standing cost: before the migration, half of the sessions use a second instance of each service, which calls its
//     peers and the primaries directly. The cost is the difference of the checkout's median and p99. Both halves share the
//     servers, whose WAL passes through the agents.
//   - Write stall: for each handoff, the longest latency of a probe of that database that overlaps the command. A probe
//     from the other site includes one RTT.
//   - Added checkout p99: the highest p99 of any state minus the p99 before the move, over both ingresses. States exclude
//     the commands between them.
//
// Each added p99 has a 95% interval from a bootstrap over blocks of 1 s, because slow checkouts come in groups. A maximum
// over several p99s is biased upward, and a control run, which moves nothing, measures that bias.
//
// The benchmark also makes a synchronous write of its own every 20 ms, and counts one that is 40 ms late as a host pause.
// It reports the worst state without the checkouts around those pauses too. All other figures include them, since the lab's
// own I/O can be their cause. Each window lists the hypervisor's steal time, which at 25% doubles a checkout's latency by
// itself.
package demo
