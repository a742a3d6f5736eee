// Package canary decides whether the calls that the target site serves end differently, or take
// longer, than comparable calls at the source site. Its tests remain valid however often they are
// repeated on a growing sample, so a caller may act on the first failure. It performs no I/O.
//
// The test is a sequential likelihood ratio, and its 0.5% covers all strata of a check together. A stratum is one pinned
// operation, or the other reads or writes of one service. One more pools the unpinned calls that enter the batch. Each proxy
// reports its last 30 to 60 s, or its last 500 to 1,000 shifted calls if that is more. Shed calls count only in the check for
// shedding.
//
// An operation is a method and a path, with {id} for each segment that is neither a word nor a version such as v2. A proxy tracks
// the first 16 of a service's reads or writes, and a site reports the busiest 500. The remaining calls count only for their
// service.
//
// Latency excludes the time spent waiting for the client. It ends at the head for an event stream, a WebSocket, and a body of
// unknown length whose operation the proxy has not seen end within 5 s at the source site. A call without an answer for 1 s
// counts with its age. A result needs 20 slow calls. With a ratio of 2 or more, the quantiles above the median get three times
// the limit. If only the calls of the warm-up are slow, the stage waits for 40 later ones. Errors count in the warm-up, but a
// stratum that also has errors at the source site cannot fail then.
package canary
