# L84: `wait_for_both_sites` confirmed commits that the other site lacked

**Found by** a model tester.

**How it showed.** During a link cut, clients got the replies of `COMMIT AND CHAIN` (MySQL), of a `CALL` or `DO` that commits, and a `NOTIFY`. The takeover reported no loss, and those rows were gone.

**Cause.** Only a reply whose shape showed the end of a transaction waited for the other site.

**Fix.** Every reply that can reveal data waits, on all engines. That includes reads inside a transaction, which the manual had excepted: a driver such as psycopg reads inside one by default.
PostgreSQL's local wait for sequence records now also covers the tags `CALL` and `DO`.

| Option | Why not |
|---|---|
| Add the missing tags and flags | A list of shapes again, and a reader would still see a commit that a takeover loses. |
| Withhold the standbys' acknowledgements from the server until the other site has flushed, so that such a commit is invisible | Reads would never wait. But every commit would hold its locks for a round trip, and a cut would leave server processes hanging. Not built. |

**Test.** `TestNoReplyRevealsACommitThatTheOtherSiteLacks`.

**Cost.** While other sessions write, each statement of a transaction waits up to one round trip, with the transaction's locks held. Before, only its end did. A single statement with autocommit, and a resource without the key, are unchanged.
A model tester measured it, once each, on four shared cores with a round trip of 9 ms:

| | 8fd8432b | Now |
|---|---|---|
| A transaction of 10 statements alone, median | 15 ms | 16 ms |
| The same beside 4 writers | 15 ms | 73 ms |
| `COPY` of 50 MB to the client, beside them | 0.17 s | 0.84 s |
| 16 clients that lock one row for 10 statements | 179 commits/s | 16 commits/s |

Four handoffs under those loads moved, with stalls of at most 0.74 s. At 60 commits/s on that row, the database is now saturated, and declines a handoff. The second option above would cost such a row one round trip in all, and is the next thing to try.
