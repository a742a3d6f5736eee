# H60: a detached copy took the adopted server's address

**Found by** a model tester.

**Symptom.** After `ALTER SYSTEM SET listen_addresses` on the adopted server, nothing served after a `detach` at the other site.

**Cause.** The copy's own values went to `postgresql.conf`, which `postgresql.auto.conf` overrides.

**Fix.** The detach removes those settings from a copy's `postgresql.auto.conf`.

**Test.** `TestServersThatWereStartedByHand/own-address`.

**Cost.** None.
