# S3: ambiguous framing was forwarded

- **Found by:** A model tester.
- **Symptom:** A request with `Content-Length` and `Transfer-Encoding` smuggled a second one. Over HTTP/1.0 a chunked body vanished.
- **Cause:** net/http deletes the field that it ignores, so the handler could not see the conflict.
- **Fix:** The connection passes net/http one line at a time and notes both fields, so the check also covers pipelined requests. Closing after every chunked request was rejected, since Node.js sends nothing else. Cost: more calls for each chunked byte.
- **Test:** `TestTransferEncodingWithLengthOrHTTP10IsRefusedAfterAnyRequest`. `TestPipelinedRequestsOfEveryFramingKeepTheirBoundaries` had required that such a request be accepted, and that case moved to the new test.
