# D76: an abandoned chunked upload sometimes kept its connection open

- **Found by:** A model tester, when `TestRestOfAnAbandonedUploadIsNoRequest` failed once on an overloaded machine.
- **Symptom:** An instance answered 202 and closed before the end of a chunked body. The client's connection was still open after 20 s.
- **Cause:** After a handler, net/http reads up to 256 KiB of the remaining body without a deadline. It skips that only if it has interrupted a read of the upload's goroutine, which depends on timing.
- **Fix:** That read ends after 500 ms. A rejected upload is still discarded as before.
- **Test:** `TestAnAbandonedChunkedUploadIsClosedWithoutAPendingRead`.
- **Cost:** One timer for each abandoned upload.
