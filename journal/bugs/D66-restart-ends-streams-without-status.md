# D66: a proxy's restart ended streams without their status

- **Found by:** A model tester.
- **Symptom:** WebSockets ended with 1006, and gRPC streams from the other site with `INTERNAL`, on which clients do not reconnect.
- **Cause:** The end of the drain aborted the connections, and a proxy passed on a lost upstream connection as a reset stream.
- **Fix:** Upgraded connections are closed as at a rollback, 1 s before the drain ends. A gRPC response that loses its connection between two messages ends with `UNAVAILABLE`.
  A drained connection discards its upload for 5 s, since a failed write had sometimes closed it before the close frame.
- **Test:** `TestADrainedWebSocketDiscardsItsUpload`, `TestTheEndOfAListenersDrainClosesWebSocketsWithAStatus`, `TestGRPCStreamWhoseUpstreamDisconnectsEndsWithUnavailable`.
- **Cost:** Upgraded connections have 9 s instead of 10 s.
