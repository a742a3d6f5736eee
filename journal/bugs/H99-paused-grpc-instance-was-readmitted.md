# H99: a paused gRPC instance was readmitted every 10 s

- **Found by:** A model tester.
- **Symptom:** With no connection open to a paused instance, 60 of 696 calls timed out instead of spilling over.
- **Cause:** A handshake that timed out cleared `expectsHTTP2`, so the next probe was only a dial.
- **Fix:** A timeout keeps it set.
- **Test:** `TestAPausedGRPCInstanceFailsItsProbeAfterAHandshakeTimeout`.
- **Cost:** None.
