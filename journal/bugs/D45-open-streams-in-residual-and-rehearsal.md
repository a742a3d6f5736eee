# D45: `residual` and `rehearse` missed open streams

- **Found by:** A model tester.
- **Symptom:** With a busy WebSocket through the source site, `residual` exited 0, and a rehearsal refused none of 250 messages.
- **Cause:** A proxy counted and refused a call only at its start.
- **Fix:** At the source site, a WebSocket, gRPC call or event stream counts once a second, and a rehearsal ends it.
- **Test:** `TestAnOpenStreamAtTheSourceSiteIsResidualTrafficAndEndsInARehearsal`.
- **Cost:** A goroutine for each such call at the source site.
