# W105: a gRPC reset after the headers always became INTERNAL

- **Found by** a model tester, who attacked the fix of W98.
- **Symptom.** A direct client reported `CANCELLED`, `RESOURCE_EXHAUSTED` or `UNAVAILABLE`, and one behind a proxy `INTERNAL`.
- **Cause.** The proxy aborted the response, which drops the code.
- **Fix.** It ends the call with the status that a direct client would report.
- **Limits.** A reset in the middle of a message is still `INTERNAL`, since the message cannot be completed.
- **Test.** `TestAResetAfterTheHeadersOfAGRPCCallKeepsItsStatus`, at one site and across both.
