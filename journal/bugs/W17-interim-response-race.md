# W17: an interim response raced with `100 Continue`

- **Found by:** A model tester.
- **Symptom:** A response was garbled when an instance sent 103 during an upload with `Expect`.
- **Cause:** net/http wrote the 100 from the goroutine of the upload, to the buffer that the handler was using.
- **Fix:** The handler writes the 100 before it starts the upload.
- **Test:** `TestContinueIsWrittenBeforeTheUploadStarts`.
