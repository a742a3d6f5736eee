# L12: an early response truncated the upload

- **Found by:** A model tester.
- **Symptom:** An instance answered 202 and then read the body. It received only a part, and the client saw 202.
- **Cause:** The end of the response closed the connection to the instance after 10 ms, and told the client to close too.
- **Fix:** After status 2xx, 302 or 303 the proxy flushes the response and waits for the upload. Holding the response back was rejected, since a client may wait for it before it sends more. Other statuses end the upload as before, because curl and Go stop sending at them and would wait for ever. A connection whose body was not read to its end is closed, so that the rest cannot become a request. Cost: request bodies are copied and no longer spliced, since the idle timeout has to see each read.
- **Test:** `TestUploadContinuesAfterAnEarlyResponse` fails without the fix. `TestRestOfAnAbandonedUploadIsNoRequest` guards the new reuse of connections.
