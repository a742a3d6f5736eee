# L109: an upload that was queued at the other site ran after its client had left

- **Found by** a model tester, who attacked the fix of [L105](L105-a-held-upload-ran-after-its-client-had-left.md).
- **Symptom.** Uploads of over 64 KiB that crossed the link to an overloaded service started up to 1.7 s after their client's close. So did uploads with `Expect: 100-continue` at either site.
- **Cause.** Only the proxy that delays a call checked its client, which for a peer is a stream. The first proxy watches for a close only once it has read the body, which the stream's window prevents.
  After `100 Continue`, the probe took the response's first byte for sent, and so could not provoke a reset.
- **Fix.** A peer that queues a call says so in an interim response, and the first proxy then treats the call as delayed. It asks for that with a field that released proxies delete, so none passes the notice to a client.
  A delayed call's close now also ends it within a few milliseconds, instead of after up to two sweeps of 100 ms. The probe is available again after an interim response.
- **Rejected.** Checking the client of every upload that crosses the link. That would drop uploads that never waited, from clients that close without reading the response.
- **Cost.** One header field in each cross-site call of an HTTP/1.1 client, and one frame for each that is queued.
- **Limits.** A close needs the link's delay to reach the peer. Both proxies must be upgraded. An instance that acts before it has the whole body can still start a large one.
- **Test.** `TestAQueuedUploadRunsOnlyIfItsClientStillWaits`. In the tester's script, 140 of 280 abandoned uploads ran before the fix, and none started after its close with it.
