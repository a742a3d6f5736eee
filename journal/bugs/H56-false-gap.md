# H56: records that had just arrived looked like a gap

**Found by** a model's review of the fix of L38.

**How it showed.** Only in a test. It could have caused a needless copy.

**Cause.** The WAL receiver may write between the search for the log's end and the search for records after it.

**Fix.** The record at that end is read once more.

**Test.** `TestRecordsThatArriveAfterTheEndWasFoundAreNoGap`.

**Cost.** None.
