# D73: an early rejection of an upload reached the client as a reset

- **Found by:** A model tester.
- **Symptom:** An instance answered 307 or 413 and discarded the body. A client that reads only after its upload got a broken pipe in place of that status.
- **Cause:** The proxy stopped reading, and closed the socket after at most 0.5 s. A 307 did not announce that close.
- **Fix:** After such a status the proxy sends `Connection: close`, and discards input for up to 30 s. After a status that accepts the upload, it still
  resets the connection if the instance leaves, since nothing else shows the truncation. So it does after a 5xx: a first version
  discarded 30 s of a streamed upload whose instance had died, which a model tester found.
- **Test:** `TestAClientThatReadsOnlyAfterItsUploadGetsAnEarlyRejection`, `TestAnAcceptedUploadThatItsInstanceAbandonsFails`,
  `TestAStreamedUploadFailsOnceItsInstanceHasLeftWithoutAResponse`.
- **Cost:** Such a connection lasts 5 s longer if its client neither sends nor closes. An upload that needs over 30 s is still reset.
