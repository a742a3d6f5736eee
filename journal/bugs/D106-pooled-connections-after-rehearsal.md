# D106: pooled connections are dead after a rehearsal

- **Found by:** A model tester, once.
- **Symptom:** The rollback after a rehearsal failed three checkouts at the source site.
- **Likely cause:** A rehearsal closes the source site's database connections, as the manual says, and a pool that does not test an idle connection fails its next request.
- **Status:** Open, and not reproduced. The sample estate's PostgreSQL pools ping a connection that has been idle for 1 s, so that cause is not certain.
- **Considered:** Closing a connection only at its next request. A listener or subscriber would then keep working, and the rehearsal would miss it.
