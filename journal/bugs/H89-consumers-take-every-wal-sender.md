# H89: change consumers took the WAL sender of a standby

**Found by** a model, from a lead in a review.

**How it showed.** Ten consumers competed for `max_wal_senders = 10`. A standby that restarted lost its sender to a waiting consumer. From then on the site's two standbys shared one, and 5 of 6 replicas were healthy.

**Cause.** PostgreSQL reserves no WAL sender, and a consumer keeps its own for good.

**Fix.** If the server refuses the stream of a standby of its site with `53300`, the agent terminates the newest consumer of a permanent logical slot, and logs a warning.

**Test.** `TestAStandbyGetsTheWALSenderOfTheNewestChangeConsumer`.

**Cost.** That consumer is refused until a sender is free, and then continues from its slot. Copies, read replicas and the other site take no sender from a consumer.
