# W98: a gRPC call that its instance had reset became retryable

- **Found by** a model's reading, and shown in a package test.
- **Symptom.** A handler that aborted before its headers gave the client `UNAVAILABLE`, which retry policies repeat. Directly, it is `INTERNAL`.
- **Cause.** Every failure before the headers became status 502, which gRPC clients map to `UNAVAILABLE`.
- **Fix.** A reset gives the status that a direct client would report. A lost connection stays `UNAVAILABLE`, as it is directly.
- **Cost.** None.
- **Test.** `TestAResetBeforeTheHeadersOfAGRPCCallIsNotRetryable`, at one site and across both.
