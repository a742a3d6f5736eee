# Instances from Kubernetes

**Problem.** With DNS polled every 5 s, replacing one pod a second failed 152 of 1,175 calls in a model tester's run.

| Decision | Alternative, and why it lost |
|---|---|
| The control leader watches, and stores the addresses | A watch in each proxy: 1,000 watches of every slice, a credential on every host, and nothing to keep the last list across a restart. |
| Own store keys and an own loop | Sharing the DNS lookup's entry: one slow DNS server would delay a termination by 4 s. |
| client-go's REST client with one registered type | The generated clientset links every API group. Even so, the executable grew from 89 to 100 MB (with other changes), and package initialization from 3.4 to 4.2 MB. |
| A list-and-watch loop with a constant delay of 1 s | An informer backs off for up to a minute, hides refused connections from its error handler, and may start from an outdated cache. From reading, not measured. |
| The kubeconfig is loaded without the usual defaults | The deferred loader falls back to the host's own cluster, or to `localhost:8080`, if the file is empty. |
| A terminating pod is a last resort | Dropping it at once makes a single-replica Service fail earlier than it does behind kube-proxy. |
| `inventory apply` asks every control node of the site to list and watch | The file exists only there, and any of them can become the leader. |

Only the changed services are compared, at most every 50 ms. 1,800 services with 20,000 endpoints of uneven sizes and 200 replacements a second took 0.24 cores and
152 MiB in the busiest control node (one run, load average about 40). The cost of sending those deltas to 500 proxies a site was not measured.

The test runs in a network namespace of its own, because the API server rejects loopback endpoints. It ends each pod once that gets no more calls, so it shows that no call
fails, and not how soon the traffic leaves. No container ran: the API server only validated the manifests, strictly and against the restricted pod security standard.

A model tester replaced a pod each second with a fixed grace of 1 s: no call failed, also with each control node killed, but 2 of 1,450 did while the leader was paused.
Renaming a cluster emptied its services until the first list, so removed sources now stay until every new one has answered.

An apply that added or changed a cluster took 9.2 to 10.4 s in 25 of 25 runs. The first guess was a stale acknowledgement of the inventory, but the time passed before the version was stored:
each of the three control nodes checked its access with a watch that named no version, which the API server answered after 3 s. With version `0`, three applies took 0.26 to 0.41 s.
