# A live inventory

## Problem

Every node read one file at its start. A waiver restarted six agents, a new service every control node and proxy, and the full-size
estate took 6,700 lines. Replacing a data host by editing files left agents with different member lists for as long as the restarts took.

## Replacing a replica

| Option | Result |
|---|---|
| Swap C for D in one version | Loses saved writes. In the simulation, the primary A commits with D while B is stale and lags; after A fails, B and C elect each other. `TestAReplacementInOneStepLetsAStaleAgentElectASecondPrimary` keeps the case. |
| Four members, then three | Not built. It keeps three copies throughout, but "one acknowledgement or grant makes a majority" is assumed by the barrier, the lease and `ANY 1`, which is on the running primary's command line. |
| Members in the ownership record | Not built. Release d60c6e8 drops unknown fields when it rewrites a record, and a lost store would lose the members. |
| **Exclude C, wait for A and B, admit D** | Chosen. With the third member absent, only {A, B} is a majority, and it intersects both the old and the new ones. D then is a replica with an empty disk, which the elections already handle. The cost is two copies until D is seeded. |

Three more things were needed:

- A primary acknowledges the first version only after C's replication connection has ended, since C's acknowledgements would still save writes.
- An agent can restart with an old copy of the inventory. It acts only on a record from the store, so it sends its peers with each store
  call, and the store refuses one that lists a replaced peer. The copy therefore needs no fsync before the acknowledgement.
- `synchronous_standby_names` cannot change without a restart of the primary. D inherits C's `application_name` instead.

## Who numbers versions

The home site of the migration state can move, also by force with the link cut, which could give two versions one number. The target
site numbers them instead, since it also outlives the source. Each leader takes any later version from the other site, and each
control node writes its saved copy to a store that was restored to an earlier one.

## What is sent

A document is a list of entries, one for each node, service and resource, each holding its YAML. A difference is a comparison of
strings, and a node parses only the entries that changed. Nodes long-poll, and the next poll is the acknowledgement. That left the
snapshot stream, which must interoperate with d60c6e8, unchanged.

A property test found that an entry which is removed and added again changes its index, so that a difference across both versions
has the wrong digest. A node that skips such versions gets the whole document.

`resource_addresses` on 1,000 proxies for 320 resources would be 320,000 addresses in every version. `proxy_address` states each once.

## Placement

A hash of the names needs no state, but adding a host would move replicas, each a full copy. Placement instead keeps what the applied
inventory has, and fills the gaps by load. A file with `placement` therefore does not determine the replicas, and agents refuse to start from one.

## The first deployment of the short form

The pattern inventory had only been parsed. `bench/scale` now generates that form, and the runbook's commands were run on it, with 14 agents, 5 databases and 40 services under load.

| Finding | Change |
|---|---|
| Placement could put two replicas on agents that share a host (from reading the code) | It counts hosts |
| A changed `placement` gave "no differences", and a mistyped directory or `admin_user` needed a removal or restarts (from reading the code) | An agent replaces a replica that it has never adopted, under the lock of the adoption |
| `migrate --dry-run` declined a batch that was still seeding, for "lag" | `migrate` waits for the copies |
| The plan's last batch had six services with one call a second in all, and its analysis ended without a verdict | Such a batch joins a neighbor |
| `verify` reported "3 tables and 0 rows are equal" for 120,000 rows. The tables came from single-user mode, whose OIDs are below 16384. | It also selects by schema |
| With north switched off, `onboard --reopen` ended incomplete. `verify` had the same fault. | Both leave out a closed site |

## Speed

In `bench/control`, with medians of 1.0 to 1.9 s on 32 cores, a control node used at most 0.56 cores and the simulated nodes 10 to 13, which is
about 30 ms of CPU for each node and change. Allocating each list once, in place of appending to it, then cut the decoding of a
version from 3.9 MB in 9,832 allocations to 0.9 MB in 96. The measurement precedes that change.

With 1,002 real proxies on 48 cores, the command took 1.6 to 2.5 s: 0.6 to 0.7 s until the first proxy had the version, of which 0.3 s is the command's own parsing, and then a queue for the cores.
In three of ten changes, north's first proxy followed ridge's by 0.6 to 0.8 s, probably because the control nodes shared those cores. A profile gave a proxy 5.5 ms to apply a version and 3.5 ms to save it.
The save began after 0.5 s, inside that queue, and now begins after 1.5 s, except at a proxy (W35). That change has not been measured. The remaining cost is the rebuilding of each table from the whole inventory.

## The run with 1,002 proxies

Ten changes each added one service to an inventory of 1,800 services and 320 resources, with 1,002 proxies and 120 agents. These were real processes without traffic or
resource listeners, on six virtual machines of 8 cores, 9 ms apart by site. Each machine ran 187 of them and a control node.

| | Median | Range | Goal |
|---|---|---|---|
| From the first proxy that applied a change to the last | **1.2 s** | 0.7 to 1.8 s | 1 s |
| The whole command | **1.9 s** | 1.6 to 2.5 s | |

A proxy needs about 6 ms of CPU to apply a change, so these times include a queue for the shared cores. With the same inventory and only 18 of those nodes running, the
command took 0.4 to 0.7 s on one machine. A fleet with one proxy on each host was not measured. `go run ./bench/control -tokens=false -phase inventory` simulates the fleet on one machine.
