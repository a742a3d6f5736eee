# T65: a restarted agent scanned the log before it renewed its lease

- **Found by:** A rolling upgrade from 8fd8432b, on five cores with 39% steal time.
- **Symptom:** The standbys elected another primary during an agent's restart. That closed sessions, emptied a cache, and failed requests after 4.8 s.
- **Cause:** The standbys wait for 3 s from the signal, of which the previous run had used 2.1 s. Before its node's first step, the next run read PostgreSQL's last WAL segment record by record.
  That took 277, 642 and 770 ms for three databases, and grows with the segment's size. Only the first of them kept its primary.
- **Fix:** The supervisor does that while the node reads its record and renews its lease. In the next run, at 34% steal time, each first step came within 17 ms of the attachment, and no primary failed over. The gate still opens only after the scan.
- **Test:** `TestAResumedPrimaryAssumesItsEpochBesideTheNode`.
- **Left:** The cache has no such scan, and failed over in the first run too, 0.3 s before it reopened.
