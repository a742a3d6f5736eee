# Trace intake and drift

**Problem.** Planning and the drift check need whole recent traces, but a trace's spans reach different control nodes at both sites,
at any rate, for weeks, in the process that also runs the site store.

## Where the spans live

| Option | Why not, or why |
|---|---|
| One live `callgraph.Builder` a node, graphs merged on demand | A node sees only parts of each trace, so sequential chains across services are lost. Not built. |
| Forward each span to the node that owns its trace id | Constant traffic on the link, and ownership changes with every failure. Not built. |
| Store spans in etcd | The load would land on the store that handoffs depend on. Not built. |
| A sample by trace id at each node, joined on demand | Chosen. No coordination, and a dead node costs only its own spans. |

A trace's level is the number of leading zeros of its id's hash. A full bucket raises its level by one, and a reader takes the highest
level of any node. Under a flood of 48 million spans the level reached 9, and the scaled request counts of the three senders were within
1% of what they had sent. The price is that rare routes vanish from a busy cluster's sample; a sample by route needs the root span, which a
node may never see.

The first version recognized a repeated node by its address, and counted it twice if one address was listed twice. A test caught it.

**Fragments.** A trace in flight, half expired or half lost has spans without parents, and the import makes each a route with the default
budget. Dropping every trace without a root would drop all traffic of an estate whose browsers start the traces. A settling time would need a
guess at the exporters' batch delay. The rule that needs no parameter: an operation that has its parent in some trace must have it in all.

## Decoding

An empty span is 2 bytes on the wire and about 300 in memory, so decoding a 16 MiB request whole could take gigabytes. The receiver walks
the protobuf fields and decodes one trimmed span at a time. JSON goes through the Collector's decoder, after a limit on its values and depth.
Reading the trace id first skips the spans outside the sample: 194,000 spans/s with all kept, and 1,434,000 at one in 64 (load average 37).
A node under flood used 1.3 cores, since gzip runs outside the one-core decoder.

## What counts as drift

Comparing recent costs with the plan's predicted costs would decline on sampling noise, and on every plan that was accepted with a violation.
The check instead replays the same recent traces twice, with the unknown edges made free, so only those edges can explain a difference.

- Asynchronous edges count as known. A background call that happens to end before its handler looks synchronous, and would look new.
- A step that does not worsen a route passes. Otherwise the step that reunites the two ends of a new dependency would be declined too.
- Exit code 3 promises that nothing changed, so the first check covers all remaining steps. Drift found later gives exit code 5.
- Edges are stored as 4-byte hashes: 10,000 edges take 53 KB of the plan's 512 KiB.

Known gap: a new store with the database name of an old one changes both nodes' names, and the plan's members then match neither.

## Measuring the model on a busy machine

Subtracting the first state's latency put 67 and 65 of 78 route states within 15% or one RTT at 9 ms. Checkout's baseline moved by up to 70 ms
within a run, in either direction; other users' fsyncs are the likely cause, which was not confirmed. Alternating the link between 0 and the full
RTT every second gave 75 and 77 of 78 in the same runs, and 78 of 78 at 40 ms. The printed standard error assumes independent requests, and is too
small for checkout. No run showed a wrong count of crossings. This replaced an earlier comparison in `bench/planner`, which had no pairing.
