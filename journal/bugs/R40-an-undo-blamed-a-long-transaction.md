# R40: an undo under lock overload blamed "a long transaction"

- **Found by** `peak/advance/overloaded_locks`, once.
- **Cause.** Transactions that wait for locks take over 250 ms each, and leave no gap. The wait for a gap had one message, which advised ending a transaction.
- **Fix.** If no transaction has been open for the whole wait, the reason says that slow ones overlap, and names the load. A confirmation that only the site store delays now names the store ([T68](T68-a-move-off-a-slow-host-followed-an-undo.md)).
- **Test.** `TestNoSingleTransactionIsBlamedForThoseThatOverlap`. The scenario was not rerun.
- **The other two reports.** The dashboard's -14 ms has an error margin now. A host that was called slow 4 s after it had given primaries away was [seen once](../host-health.md), and not tried again.
