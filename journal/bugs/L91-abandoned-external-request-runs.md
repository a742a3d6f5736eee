# L91: a held request of an external resource ran after its client had left

- **Found by:** A model tester.
- **Symptom:** Abandoned writes overwrote a confirmed one in 6 of 10 handoffs.
- **Cause:** At the end of a hold the proxy relayed the input of every waiting connection, without looking for its close.
- **Fix:** A connection that was held, or whose input is over 0.5 s old, is reset if its input has ended. Behind 16 KiB or more of unread input, the proxy reads ahead for 250 ms, so that a close can arrive.
- **Option that lost:** The relay's spool of database sessions needs a connection of the event loop.
- **Test:** `TestHeldRequestOfAnExternalResourceDoesNotStartOnceItsClientHasLeft`.
- **Cost:** A held client that half-closes, or has over 16 MiB waiting, is reset. A large held request waits 250 ms longer.
