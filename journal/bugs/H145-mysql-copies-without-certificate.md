# H145, D100: copies had no certificate, and a detach dropped the original one

- **Found by:** A model tester.
- **Symptom:** With `require_secure_transport`, no client could log in after a cutover (H145). After a detach, clients that verify the certificate failed (D100).
- **Cause:** The option file left out the paths of the keys, but kept `auto_generate_certs = OFF`.
- **Fix:** Each private server generates its own certificate and RSA keys. The option file keeps the original paths for a detach, which names them if its host lacks the files.
- **Test:** `TestACopyOfAServerWithUnusualOptionsServesAndKeepsItsTimeZoneAndCertificate`.
