# L2: an old record in a recycled segment counted as log

**Found by** a model tester.

**How it showed.** A lagging standby won an election after one kill, and 0 of 10 saved rows survived.

**Cause.** The first record of a segment was accepted on its checksum alone. A WAL receiver writes parts of pages, so an old record can follow a fresh page header.
The same reader took an I/O error or a damaged sector for the end of the log, and missed a timeline whose first segment begins with an abandoned record.

**Fix.** That record must follow its predecessor, or precede the checkpoint. Read errors are reported. A log that ends before a complete record which
the server has acknowledged ends the incarnation.

**Test.** `TestTheLogEndsWherePgWaldumpEndsInRecycledFilesAndTornRecords`, and the other tests in `pgdata/logend_test.go`.

**Cost.** One more record is read for each measurement.
