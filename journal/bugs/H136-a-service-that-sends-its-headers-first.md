# H136: overload control missed a service that sends its headers first

- **Found by** a model's reading. This entry covers only the HTTP part.
- **Cause.** A call counted as answered at its response headers, so such a service always looked fast and idle.
- **Fix.** If the body has not begun with the headers, the call stays open for the limiter until it does.
- **Limits.** gRPC calls, event streams and calls whose upload continues still end at their headers.
- **Test.** `TestACallIsUnansweredUntilItsResponseBodyBegins`. The goodput of such a service was not measured.
