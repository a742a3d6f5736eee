# D57: nested transactions abort every cutover

- **Found by:** A model tester.
- **Symptom:** A client that keeps a transaction open while it runs another on a second connection (`REQUIRES_NEW`, XA) made every cutover abort.
- **Cause:** The drain waits for the outer transaction, which waits for the held inner one.
- **Fix:** After a failed drain, the next one guesses for as long as that one lasted, at most 300 ms. Whenever all open transactions are idle, it starts the first held
  request that each one's client has sent since its last reply. A drain does the same after each second.
- **Test:** `TestARetriedDrainEndsUnderSteadyNestedTransactions`, and the other tests in its file.
- **Cost:** A first drain is unchanged. If clients only pause within their transactions, a retry can take up to 300 ms longer.

The gate cannot tell which held request an open transaction waits for, and a wrong guess can start another outer transaction.

| Guess | Drains until one ended, in a saturating loop |
|---|---|
| Alternately the request after the outer transaction's reply, and the one after the last guess | 16 workers with their own connections: 2 to 4 with one inner transaction, and 2 to over 47 with two |
| **Twice as many in each round, but rarely a session whose last transaction was an outer one** | 2 with one or three inner transactions. With one FIFO pool: 2 or 3 with one, and 1 to 5 with two. |

In a lab on 3 cores, with 8 or 16 workers and six kinds of pool and nesting, 17 of 18 handoffs succeeded. With cc449ca, 5 of 12 did.

**Open.** A window has at most 15 rounds, so an outer transaction with more inner ones outlasts it (`TestKnownBugManyInnerTransactionsOutlastTheDrains`). A saturated FIFO pool with
two or more inner transactions can also use up the three drains, as in the one failure above.
