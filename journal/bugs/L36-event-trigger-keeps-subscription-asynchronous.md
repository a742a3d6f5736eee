# L36: an event trigger kept a subscription asynchronous

**Found by** a model tester.

**Symptom.** With a DDL audit trigger, one agent kill lost 597 of 846 published rows.

**Cause.** The first fix of L7 ran `ALTER SUBSCRIPTION`, and the trigger failed under the agent's `search_path`.

**Fix.** The agent updates `pg_subscription` itself, which fires no trigger and needs no connection to that database.

**Test.** `TestASubscriptionIsMadeSynchronous`.

**Cost.** None.
