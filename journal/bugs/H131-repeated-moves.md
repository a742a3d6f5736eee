# H131: long waits repeated a move without limit

- **Found by:** The run at full size, and a model's reading.
- **Symptom:** Primaries left slow hosts 1,564 times in 19 minutes, and moves declined handoffs.
- **Cause:** A wait of 1 s, or a second of saturation, ended any cooldown. A move causes such a wait itself. An agent also ignored its batch's stage.
- **Fix:** From the second change in a row at a site, a primary stays for at least a quarter of its cooldown, so it moves at most five times in 19 minutes. Between the stages of its batch, only a wait of 1 s moves it.
- **Test:** `TestEachChangeOfPrimaryDoublesTheCooldownAndLongWaitsOnlyShortenIt` and `TestOnlyALongWaitMovesAPrimaryBetweenTheStagesOfItsBatch`. The large run was not repeated.
- **Cost:** A primary whose second host is slow too stays there for 2.5 minutes.
