# L42: a standby that was started without standby.signal could win an election

**Found by** a model's review of the fix of L5.

**How it showed.** In a test, such a server promised its diverged log. So did a base backup that was started without a signal file.

**Cause.** Its crash recovery continues the same timeline, and only a new timeline counted as stray.

**Fix.** A control file in a primary's state is stray on a timeline that the host has had only as a standby. On the primary's own host, it is stray if
`backup_label.old` shows a backup of that same timeline.

A further start by hand, with `standby.signal`, erases that state. In a lab, such a standby won the election, and 0 of 100 saved rows were left. The agent now records the ctime of
`standby.signal`. If that has changed, and `postmaster.opts` shows a later start, the replica counts as if it had lost a tablespace: it yields to any complete replica, and is copied.
The same lab then kept all 100 rows.

**Test.** `TestAStandbyOrABackupThatHasContinuedItsTimelineAsAPrimaryPromisesNothing`, `TestASecondPrimaryThatIsRestartedAsAStandbyByHandYieldsToOtherReplicas`.

**Cost.** A file copy of the primary's directory that is put on a standby's host counts as stray too, and must be emptied. A standby that is started by hand after a
harmless `touch standby.signal`, or after a restore of its directory, is copied. A file copy of another agent's replica is accepted. The copy discards what the second primary has written.
