# L105: a held or queued HTTP upload ran after its client had left

- **Found by** a model's reading, and shown in a package test.
- **Symptom.** A chunked POST, or one of over 64 KiB, reached its instance complete although its client had closed the connection during a pinned hold. The wait in the overload queue, of up to many seconds, had the same code.
- **Cause.** The server watches for a close only once the body has been read, and such a body is read only as it is forwarded.
- **Fix.** After either wait, the proxy asks the kernel whether the input has ended. If so, it sends the response's first byte, which a closed socket answers with a reset. A large body can keep the close from arriving,
  so the check is repeated before the body's last bytes, which the instance then never gets.
- **Cost.** A delayed client that has only shut down its sending side waits 200 ms longer, or 400 ms with such a body.
- **Limits.** An instance that acts before it has the whole body can still start a large one. The reset is missed after `100 Continue`, or if it takes over 200 ms.
- **Test.** `TestAHeldUploadRunsOnlyIfItsClientStillWaits`.
