# TCP services and TLS pass-through

**Problem.** Only HTTP could be steered, and services with end-to-end mutual TLS could not pass a proxy.

**Design.** A connection is one call with method `CONNECT`. A service's own listener and the SNI listener build that call, so all three ways in share one path.

| Question | Options | Choice |
|---|---|---|
| Sharing with HTTP | Extract an upstream package under two proxies; or one kind of call more | The latter. The former would share only health and balancing, and repeat the steering, spill-over, retry budget, strata, stream table, surveys and rehearsals. |
| Across the link | A TLS connection for each; or a stream of the warm HTTP/2 connection | A stream: one round trip instead of three, and the pings find a cut path. It costs shared head-of-line blocking, and a window of 1 MiB up and 4 MiB down. |
| `CONNECT` to an HTTP service | Allow; refuse | Refuse. A tunnel would let a client write `Siteshift-Caller` itself. |
| The bucket | A hash of the client's address; random | Random. Behind a sidecar every client is 127.0.0.1. |
| When a connection counts | At its end; early | At its end or after 5 s, since a payment switch keeps one for days. A later reset counts as a further, failed call. |
| Draining | Close; FIN to the client first; FIN to the instance first | To the instance. A request that races with the drain is then never run, whereas otherwise it would run and lose its reply. A one-way sender loses what it writes in that instant. |
| Copying | `splice`; buffers | Buffers of 2 KiB, and 128 KiB while busy. The drain and the analysis need the time of each read, and the socket that failed. |

**Measured** with `bench/http -transport tcp`: one core, loopback, HAProxy 2.6 with its defaults, three alternating runs of 1 s on a busy host.

| Requests per CPU-second | siteshift | HAProxy |
|---|---|---|
| 64 busy connections | 59,082 to 64,558 | 61,314 to 63,549 |
| Downloads of 1 MiB | 3,151 to 3,305 | 1,667 to 2,021 |
| A connection for each request | 9,184 to 10,144 | 20,057 to 20,569 |

New connections are the worst gap. The guess was stack growth and the goroutine that counts residual traffic: removing both gave 9,488 against 9,043, within the noise. In a profile, no
function of the proxy stands out: about half is system calls, and a quarter is the dial.

**Not built.** The PROXY protocol, and terminating TLS on a service's own listener.

## Calls without a session

They stayed at their caller's site: 0 of 500 moved at 20%. Drawing a bucket at every proxy was rejected, because a request that loses its baggage at each hop would
cross the link again at 80% of its hops from the target. A proxy draws at the source site, and at the target only for a caller whose batch is at 100. The bucket then travels in the baggage.
The cost: where callers cannot be identified, a chain of n calls without baggage ends at the target with probability 1 - (1 - w)^n, and an unknown caller at the target always stays there.

## Corrections after a model's tests

- The first drain always ended with a FIN to the instance. An upload of 4,342,001 bytes thus ended cleanly after 4,340,001. A cut that drops bytes now resets both ends, at the
  cost of a 2 s wait for a client that never pauses. Resetting in a pause too was rejected, since a multiplexed protocol may still be owed replies.
- At 20%, 300 of 300 outside connections to a target-site proxy stayed there. A connection from a host without instances now draws a bucket at both sites. Behind NAT, members
  of a batch look like such clients, and their connections may cross the link.
