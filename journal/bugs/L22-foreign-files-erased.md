# L22: repairs erased files that were not the server's

**Found by** a model tester.

**How it showed.** A rewind erased the server's logs and a dump. A copy erased a base backup in `wal_directory`, and a dump in a directory with a leftover rebuild flag.

**Cause.** A copy removed every entry once one sign of ownership was present, and `pg_rewind` removes whatever its source lacks.

**Fix.** Unknown names are moved aside and back: in the data directory, `pg_wal`, `base`, `global` and the tablespaces. A replica whose tablespace shares its location with another major version
is copied instead of rewound. A `wal_directory` must be a former `pg_wal`. A control file or a segment of another system stops a rebuild, with or without the flag, and an
unreadable directory no longer counts as empty.

**Test.** `instance/foreignfiles_test.go`; `TestRewindKeepsRetainedWALWithoutCopyingIt`.

**Cost.** The parent of the data directory needs room for the files of other file systems. A file that differs from the upstream's, or whose database is gone, stays beside the directory.
