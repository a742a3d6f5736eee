# H104: a subscriber with a blocking command aborted every handoff

- **Found by:** A model tester.
- **Symptom:** After `HELLO 3`, `SUBSCRIBE` and `BLPOP jobs 0` on one connection, the drain timed out.
- **Cause:** The gate looked for the connection in `CLIENT LIST TYPE normal`, but its type is `pubsub`.
- **Fix:** It lists all clients.
- **Test:** `TestRedisSubscriberWithABlockingCommandDrains`.
- **Cost:** The list also has the subscribers.
