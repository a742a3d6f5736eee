# T55: a switchover reads every database's catalogs while it holds writes

**Found** by a model, in the logs of [the full-size run](../where-the-time-goes.md). Of 54 moves off slow hosts, 14 held writes for 2.5 s and gave up. Two that
succeeded on the worst host reached the seal 0.5 and 0.6 s after the end of their captures.

**Cause.** The check between the drain and the seal logged in to each database of the server in turn, and scanned its catalogs for extensions and collations. Only
the comparison with another host uses those, and that is not made then. `evacuate` and `onboard` had the same check, so it would have ended every move of a server with over a hundred databases.

**Fix.** That check reads only the slots, the unlogged relations and the archiver. It costs nothing.

`evacuate` in a lab with 40 further databases, from the hold until the successor opened, alternately on three shared cores: 960, 1,182 and 967 ms before, and 289, 278 and 238 ms after.
How much of the 14 failures this explains is not known. The captures of a starved host still take two thirds of a move's time (T35).

**Test.** `TestTheCheckWithWritesHeldReadsNoDatabasesCatalogs`.
