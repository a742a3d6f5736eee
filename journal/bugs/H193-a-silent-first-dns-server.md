# H193: a silent first DNS server froze every name

- **Found by** a model tester.
- **Symptom.** With the first of two name servers down, or AAAA queries dropped, every DNS service kept its old addresses, and the ingress answered 503.
- **Cause.** A lookup ended after 4 s, and the host's resolver asks the next server only after 5 s. A lost AAAA answer discarded the A answer.
- **Fix.** After 1 s, a lookup also asks for A records alone, and asks the later servers. It uses such an answer only if the ordinary lookup fails and the answer has addresses, since a later server may be a public one.
- **Rejected.** A longer timeout, which each search domain would need again, and for which the changes of all other names would wait.
- **Cost.** Further queries for a name that takes over 1 s. While its AAAA answer is lost, a name has only its IPv4 addresses.
- **Test.** `TestLookupReachesALaterServerWhileTheFirstIsSilent`. In the tester's script, the new address was used after 8 s in both cases.
