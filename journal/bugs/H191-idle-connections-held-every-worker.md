# H191: a proxy's idle connections held every worker of an instance

- **Found by** a model tester.
- **Symptom.** A burst that Apache's prefork answers in 0.06 s took up to 5.8 s through a proxy. With uWSGI's `--http11-socket`, two calls waited for 7 s.
- **Cause.** Such a server has one worker for each connection. The pool kept the accepted connections, while other calls waited in the server's accept queue.
- **Fix.** When the first request of a connection has taken four times the usual time, and at least 40 ms, the pool closes one idle connection, or the next to become idle.
- **Cost.** A slow call on a new connection costs one more connection. With 32 clients on starved cores, 3,200 calls used 32 to 53 connections.
- **Limits.** A proxy frees workers only for its own calls. If the proxies together can hold all workers of an instance, it needs keep-alive turned off.
- **Test.** `TestPoolFreesTheWorkerOfAnInstanceThatHasOneForEachConnection`. In the tester's scripts the worst waits are now 0.14 s and 0.05 s.
