# H92: A paused gRPC instance was never ejected

- **Found by:** A model tester, as a lead.
- **Symptom:** With one of two instances under SIGSTOP, the proxy kept it healthy, and 12 of 400 calls failed over 10 s. Only its latency kept more calls away, and nothing would have spilled over.
- **Cause:** A gRPC server cannot answer `health_path`, which uses HTTP/1.1. Without one the probe was a dial, which the kernel completes for a stopped process.
- **Fix:** The probe of an instance that takes HTTP/2 also waits 1 s for its handshake. In the same run the instance was then ejected, no call failed in the second 5 s, and it was readmitted when it resumed.
  Pings were rejected, since gRPC servers close connections that send many.
- **Test:** `TestAPausedGRPCInstanceFailsItsProbeUntilItResumes` and `TestAnHTTP1InstanceAtTheAddressOfAGRPCInstancePassesItsProbe`.
- **Cost:** One handshake for each probe. A gRPC server that stops for over 1 s, such as in a garbage collection, is ejected until it answers.
