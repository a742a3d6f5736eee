# L34: a carried slot decoded a row without one of its columns

**Found by** a model tester.

**Symptom.** That needed an unread schema change, and a `VACUUM FULL` of the catalogs before the slot was copied.

**Cause.** The copy lacked `pg_logical/mappings`, which a standby without a logical slot deletes.

**Fix.** Those files are copied with the slot.

**Test.** `TestCopyDecodesAcrossAnEarlierRewriteOfTheCatalogs`.

**Cost.** A larger message after such a rewrite.
