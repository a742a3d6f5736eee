# S15: Exporters and registrars could list credentials

- **Found by:** A model tester.
- **Symptom:** `credential list` printed every name, role and reason.
- **Cause:** Every role received the whole trust store, in polls and in renewals.
- **Fix:** These roles get their own entry and the IDs of revoked credentials.
- **Test:** `TestExportersAndRegistrarsLearnOnlyWhichCredentialsAreRevoked`.
- **Cost:** A `trust.json` from an earlier enrolment keeps its old entries.
