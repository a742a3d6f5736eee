# W66: the survivor's cache served values of lost writes

- **Found by:** A model, by reading.
- **Symptom:** A cache that the survivor already owned kept what it had been filled with from the lost site's database.
- **Cause:** A takeover left every owned resource alone, to spare the databases the load.
- **Fix:** If any other resource may lose a write, each such cache gets an election, which empties it, and the report says so. A repeated command that takes nothing further empties nothing.
- **Rejected:** Emptying only the caches of the affected batches. Nothing shows which database a value came from.
- **Test:** `TestATakeoverEmptiesTheSurvivorsCachesOnceIfAWriteMayBeLost`.
- **Cost:** The databases take the misses of those caches just after the takeover.
