# The dashboard

## Getting in

The control nodes require a client certificate, and nobody should import one into a browser during an incident.

| Option | Result |
|---|---|
| Passwords or bearer tokens at the control nodes | Not built. It is a second kind of credential to issue and revoke, and the browser still distrusts the CA. |
| A loopback reverse proxy to one control node | Not built. The page dies with that node, and a rollback during a link cut reaches one site. |
| **One handler over two backends** | Chosen. On loopback it uses the command line's client, with its failover and its rollback at both sites. A control node serves the same handler as the caller. |

The token is in the URL's fragment and then in the tab's storage. A cookie would go to every port of `127.0.0.1`. The command does not
start a browser, since the token would be in that process's arguments, which other users can read.

In the first version, closing the dialog cancelled the request's context. That could drop a confirmed rollback which was still
failing over or had reached only one site, although the dialog said that closing was safe. The server now continues for 30 s.

## Data that the control plane lacked

| Need | Rejected | Chosen |
|---|---|---|
| Calls across the link | New counters on the proxies' request path | The edge counts that proxies already report, compared with each resource's owner |
| Every handoff's phases, and each batch's verdict | The events of the migration state, of which only the newest are kept | The audit log stores them, and the page tails it by offset. A time cursor would miss entries that arrive late after a link cut. |
| Predicted latency | The plan's figures, which cover only the planned order and old traffic | A replay of the measured traces under the current weights |
| Measured latency | The proxies' histograms, which are for batches and not for routes | Root spans since the last routing change, stored for each state |

A root span omits the hop from the ingress, so the prediction omits it too.

The measured figure is a difference between two times. On a shared host whose load average moved between 60 and 270, checkout
showed -53, +83 and +7.9 ms in three runs, each against a prediction of +9 ms. The picture in the manual is of the third.
The page therefore shows the sampling error, and
says that a change of load is included. `bench/accuracy` alternates the RTT instead, which only a lab can do.

## What the screenshots showed

- The two sites measure at different moments, and the latency jumped whenever the other site answered first. The client now asks both.
- After a dry run, the dialog's buttons were below its edge. They now stay in view.
- The latency view had one route after 90 s, because the sample services trace one request in 1,000. Raising that would have changed
  every benchmark's workload, so `lab load` gained `--trace-rate`.

## Size

The page draws batches, not the call graph. It merges resources in one condition into one problem, and pages lists at 50 rows. With
1,800 services and 320 resources, one update of the overview took 22 to 45 ms in Chromium on that host.
