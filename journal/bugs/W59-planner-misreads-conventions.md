# W59: the planner misread current conventions and service meshes

A model tester found that a gRPC span without `rpc.service` pinned its whole service. The import was then compared with OpenTelemetry's
semantic conventions 1.46, and with the spans that the maintainers of Istio, Envoy and Linkerd describe. No mesh was run: the test inputs are written from those descriptions,
and the cluster names of Consul and Kuma from memory.

| Input | Was | Now |
|---|---|---|
| A fully qualified `rpc.method`, `_OTHER`, or only a name such as `Recv.bank.Ledger.Settle` | The whole service was pinned | `POST /bank.Ledger/Settle` |
| JSON-RPC, Dubbo or RMI with `rpc.service` | A rule for a path that no request has | The HTTP path, or the whole service |
| `db.namespace` of `orders\|public` | A database for each schema | `orders` |
| `mssql` and `microsoft.sql_server`, `redis` and `valkey`, `pg` and `pg.shop.svc`, a list of endpoints | Several stores | One |
| SQLite's `main` | One store that tied all its users together | No node |
| A store's client span around an HTTP span | A skipped call to an untraced host | A call to the store |
| Messaging spans of the kind `CLIENT` | A skipped call | An edge of the queue |
| One `service.name` in two namespaces; `unknown_service:java` | One service | `name.namespace`; the workload's name |
| Istio's `reviews.default` beside `reviews` | Two services, with a rule that pinned the first one whole | One |
| `linkerd-proxy` | One service between all others | Part of each application |

## Decisions

- **Sidecars are attributed by their position in each trace,** before it is assembled. Merging nodes by name was rejected: the `app` label need not be the
  `service.name`, Linkerd has one name for all, and the sidecar's raw path would stay in the tree as an operation.
- **Where input is ambiguous, stores stay merged and the plan warns.** A wrong merge makes a batch larger, but a wrong split puts one server into two batches.
  That covers a short host that two namespaces call, and a loopback address. One database name on two hosts stays two stores, as before, but now with a warning.
- The intake appends the resource's attributes to each stored span, so the messages between control nodes are unchanged. Its sample holds fewer spans by that much.

## A wrong guess

The conventions call a missing namespace one more namespace. Following that split the `frontend` of the OpenTelemetry demo's recorded traces, where only some spans
have it. A missing namespace now joins the only other one, with a warning. The graphs of all other recorded traces are the same as before.

Tests: `internal/planner/callgraph/conventions_test.go`, `TestServicesKeepTheirNamespaces`.

Cost: `siteshift graph` on 348,000 spans took 3.2 to 3.5 s instead of 2.5 to 3.0 s, in three alternating runs on a loaded host.
