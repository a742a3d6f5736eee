# W37: an unrequested error shifted a client's replies

- **Found by:** A model tester.
- **Symptom:** node-redis 5 returned the reply of another command for 734 of 50,826 requests.
- **Cause:** The gate and the proxy sent `TRYAGAIN` to an idle connection before they closed it.
- **Fix:** A Redis client gets that error only as the reply to a command.
- **Test:** `TestRedisClientGetsAnErrorOnlyAsTheReplyToACommand`.
- **Cost:** A command that crosses the close has an unknown outcome for its client.
