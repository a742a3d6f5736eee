# D67: a gRPC instance's graceful GOAWAY failed calls

- **Found by:** A model tester.
- **Symptom:** With a connection age limit of 500 ms at the instances, 27 of 6,925 unary calls of 20 KB got 503.
- **Cause:** Such a body streams, and the proxy kept its start for another attempt only if it went to a peer.
- **Fix:** It keeps it for a gRPC instance too. A call of which more than 128 KiB was read still gets the retryable 503.
- **Test:** `TestStreamedGRPCCallThatAnInstanceRefusesIsSentAgain`.
- **Cost:** Up to 128 KiB for each open gRPC call.
