# D97: mysql_native_password needed TLS or the public key

**Found by** a model tester. Clients without either were refused.

**Cause.** The gate switched each client to `caching_sha2_password`, to learn its password.

**Fix.** The gate uses the account's method. The stored hash and the client's proof give the SHA-1 of the password, which logs in at every server. Clients without `CLIENT_PLUGIN_AUTH`, and `sha256_password`, work too.

**Options that lost.** Relaying the first server's challenge would leave nothing to log in with at the next one.

**Test.** `each method of authentication works without TLS`, `TestDifferential`.

**Cost.** One query of `mysql.user` for each login. A gate of 8fd8432b cannot continue such a session, and closes it.
