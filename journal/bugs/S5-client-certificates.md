# The proxy admitted certificates that the server refuses

- **Found by:** A model tester.
- **Symptom:** Logins succeeded with a missing or expired revocation list, and with a second common name.
- **Cause:** The check looked only for a listed serial number, and Go keeps the last common name.
- **Fix:** Every certificate of the chain needs a current, signed list from its issuer. The first common name counts.
- **Test:** `TestCertificatesThatPostgresRefusesAreNotAdmitted`.
- **Cost:** An expired or incomplete `crl_file` now refuses clients, for Redis too.
