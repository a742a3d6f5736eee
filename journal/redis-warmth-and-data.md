# Redis: scripts, refills and data

## Scripts

Redis 7 does not replicate its script cache, and go-redis falls back from `EVALSHA` to `EVAL` only outside pipelines.
Carrying scripts in the session state misses a connection that did not load them. A key would show in `KEYS` and
`DBSIZE` and could be evicted. A function library is replicated, persisted and outside the key space, so the primary
writes the scripts into one during preflight, and the next primary loads them. `SCRIPT EXISTS` filters out what a
`SCRIPT FLUSH` removed, so the gate need not track that.

## Refill limit

The applications are unmodified, so the gate can only delay commands. Options, of which only the last was built:

- Delay nil replies. It needs the reply matched to its key, and cannot coalesce: the late reply is still a miss.
- Ask `EXISTS` before each read. It doubles the commands when the server is busiest.
- Remember the keys seen since the flush, in a bitmap of 8 MiB. An unseen key is a certain miss, so the request itself
  can wait, and it stays movable during a hold. Outside a refill the cost is one atomic load for each read from a socket.

At 3,000 requests a second and a limit of 1,000, peak database reads fell from 2,242 to 2,391 a second (all that 64
connections could do) to 1,247 to 1,281, and p99 rose from 0.8 to 2.4 s to 5.2 to 5.6 s. We had expected 1,075: the
limit plus the normal misses. The likely rest is keys whose fill waited in the client's pool for more than 250 ms.
Limiting a key until it is written would close that gap, but would throttle for minutes any application that looks
up absent keys, such as a block list.

## A Redis that holds data

Making replication synchronous (a barrier on replica offsets) would allow automatic failover, but replicas acknowledge
once a second unless asked, and do not say what is on their disks. So there is no failover unasked.

The difficulty is to tell a restarted primary with its data from one with an old or empty disk. A restart from the
append-only file forgets the replication ID and offset. A file beside the data would not be atomic with it, nor reach the
replicas. The primary therefore writes a numbered marker into a function library twice a second while there are
writes. Copies are ranked by marker, then by bytes received since; the marker's author ranks above the others, and a
sealing marker makes them equal. The election accepts only a winner that equals the last primary.

Trusting any replica with a sealing marker looked sufficient, and is not: the next primary can confirm writes and die
before its own first marker has reached anyone.

A full server refuses `FUNCTION LOAD`, which would keep it from opening for the deletes that it needs. The agent lifts
`maxmemory` for that one command.
