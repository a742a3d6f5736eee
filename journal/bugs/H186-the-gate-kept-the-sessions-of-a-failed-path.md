# H186: the gate kept the idle sessions of a failed path

- **Found by** a model tester, in the fix of [H153](H153-sessions-on-a-dead-connection.md).
- **Symptom.** The proxy closed its clients, whose server sessions stayed. An advisory lock could not be taken again, and a pool reopened only 114 of 180 connections.
- **Cause.** The proxy's reset took the failed path. So did the close of any client that left by itself.
- **Fix.** Each shared connection has a random ID. The proxy names one that has ended while it was silent on its next working connection, and the gate resets it if it is silent there too.
- **Rejected.** A timeout at the gate would close the idle sessions of a link that is only cut, which survive today.
- **Test.** `TestSessionsOfAFailedPathEndAlthoughTheirProxyHasAnother` and `TestASessionThatItsClientClosesOnAFailedPathReleasesItsLock`. The tester's script now reopens all 180.
- **Cost.** One more purpose in the gate's protocol, which an older gate refuses. The notice is sent once, and only when the proxy connects to that gate again.
