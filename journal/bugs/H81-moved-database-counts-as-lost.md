# H81: a database that moved to another tablespace and back ended a healthy primary

**Found by** a model tester, who attacked the fix of L10 before its release.

**Cause.** The files were gone at the listing, and in the catalog again at the lookup.

**Fix.** A removed file counts only if its database's catalog row has not changed since the file was last present.

**Test.** `TestARemovedFileIsLostOnlyIfTheCatalogStillHasIt`.

**Cost.** A loss between the same two listings as an `ALTER DATABASE` is missed.
