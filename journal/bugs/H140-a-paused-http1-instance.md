# H140: a paused HTTP/1.1 instance without `health_path` kept getting calls

- **Found by** a model's reading.
- **Cause.** Its probe was a connection, which the kernel accepts for a stopped process. Only the balancer's comparison of open calls and latency limited its share.
- **Fix.** While an instance has answered no call for 250 ms, its probe also ends its input. A running server then closes the connection. One that does not within 1 s yields to the healthy instances,
  until it answers a call or a probe. It is not ejected, since a server without a free worker looks the same, and an ejection can send calls across the link.
- **Cost.** None for an instance that answers. The probe sends no request.
- **Test.** `TestAPausedHTTP1InstanceIsAvoidedUntilItResumes`.

The 2 of 1,450 calls that failed while the control leader was paused went to pods with a grace period of 1 s, which is shorter than an election. The manual asks for 5 s. That run was not repeated.
