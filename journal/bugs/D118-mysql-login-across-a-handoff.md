# D118: a MySQL login without TLS was denied if the primary changed during its key exchange

- **Found by** the model that made the [final check](../final-check-at-fba40033.md): six logins in one history, and three of three with a client that waited there.
- **Cause.** Each agent has its own RSA key, while the login moves to the next one. That could not decrypt the password, and sent error 1045, which drivers do not retry.
- **Fix.** A client that has requested the key gets the retryable error 1053. This is the only change to the product after that check, and no other model has tried it.
- **Cost.** The login still has to be repeated.
- **Test.** `TestAPasswordUnderTheKeyOfTheFormerPrimaryGetsARetryableError`. The tester's script passes.
