# The engine boundary

**Problem.** 45 lines outside the engines compared the resource's kind. Thirteen read `HasWAL`, which stood for six different properties, and a resource
without it and without `IsRankedByMarker` was a cache. A third engine would have compiled with no fence, and an election would have emptied it. A model's review found this.

**Descriptor.** `domain.KindDescriptor` and `domain.Capabilities` name each property once. `Ranking` is an enum whose zero value has the strictest rules, so an omission
cannot make a cache. `HasWAL` became `HasOrderedLog` (7 uses), `ReplaysLate` (4), `IsHandoffExpensive` (2), `HasLongTransactions` and `CanFetchLog`.

**Binding.** Options for "cannot compile without a fence":

| Option | Result |
|---|---|
| A struct of functions for each kind | A missing field is nil, and compiles. |
| More methods on `engine.Engine` | The wiring needs the agent's gate, lease and peers, which an engine must not import. |
| An interface in the agent, with no default implementation | Chosen. `needsWatchdog` is the fence. |

The engines' optional interfaces stay optional, but `CheckInterfaces` refuses an engine that lacks one which its capabilities need. `forbidigo` keeps the kinds' constants in
two tables, and `depguard` keeps the engines' imports in the bindings and in five files for features that only PostgreSQL has.

**Supervision.** `supervision.Sequencer` turns a goal into actions, and `Standby` a poll into the report. A random simulation checks that no server outlives its incarnation and
no stream a promise. PostgreSQL's own restarts (`KillServer` in `Follow`) remain in its engine, decided partly by the pure package `repair`.

**Conformance.** A suite against the `Engine` interface in one process was the first plan. PostgreSQL refuses to run as root, so each engine would have needed its own
process and account, which is what a lab is. `test/conformance` therefore drives a lab through a client of four methods. Its first failure, a stale read from a deposed Redis, was
its own: go-redis's `ScanSlice` drops the command's error.

**Partly ordered positions.** Options for MySQL's GTID sets:

| Option | Result |
|---|---|
| A partial order in `ownership` | Every maximum in the election, the handoff and the model needs an "incomparable" case, and the stored records change. |
| (epoch, transactions in the epoch) | `Downstreams` and the lag compare LSNs across a promotion, and expect them not to fall. |
| (epoch, transactions in the history) | Chosen. One epoch has one writer, so the agents' logs form a tree, as PostgreSQL's timelines do. The set only shows whether a log is in that tree. |

No engine uses this. MySQL's agents keep a log of their own instead, with byte offsets (`mysql-engine.md`).
