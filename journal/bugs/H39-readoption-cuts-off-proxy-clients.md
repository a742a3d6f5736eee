# H39: adopting a detached resource cut off the proxies' clients

**Found by** a model tester.

**Symptom.** After a clean dry run, their transactions were closed and their requests refused for 31 s.

**Cause.** The adoption resets the record that routes to the detached primary, and the next one needs both standbys.

**Fix.** `adopt` is declined while such sessions exist, unless `--allow-restart` accepts that. Clients at the server's own address are not affected, as in a first adoption.

**Test.** `TestADetachedResourceIsAdoptedAgainAfterFinalize`.

**Cost.** The operator moves those clients, or accepts the interruption.
