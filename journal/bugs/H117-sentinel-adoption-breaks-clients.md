# H117: the steps for adopting a Redis under Sentinel broke its clients

- **Found by:** A model tester.
- **Symptom:** After the advised `SENTINEL REMOVE`, no client could discover the primary.
- **Fix:** A proxy's `sentinel_address` answers Sentinel's discovery. Before the adoption it asks the inventory's replicas for their `ROLE` twice a second and names the primary, so it can
  replace the Sentinels one at a time. Afterwards it names itself. A client that loses its proxy asks the next one.

| Alternative | Why it was rejected, by reading |
|---|---|
| Let Sentinel monitor a proxy | All clients would depend on one proxy. |
| Adopt beside Sentinels with an unreachable quorum | They still reconfigure replicas that follow another address, and the agents cannot verify each one's settings. |

The first version applied an adoption only at its next poll. In 2 of 4 runs, a client that restarted as soon as `adopt` returned was given the server again. Each answer now reads the route.

- **Test:** `TestServersThatWereStartedByHand/sentinel` with a real Sentinel and go-redis, and the package's tests. redis-py 4.3 was tried outside the tests: a discovery took 0.13 ms.
- **Cost:** Nothing fails over between the loss of the Sentinels' majority and the adoption. go-redis closes its connections at `+switch-master` and repeats a command in flight.
  redis-py keeps its direct connections until it restarts. In one of its runs, on an overloaded host, an election fell between the adoption and that restart, and failed one direct write.
