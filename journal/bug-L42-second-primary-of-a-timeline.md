# L42: a standby that was started without standby.signal could win an election (partly open)

**Found by** a model's review of the fix of L5.

**How it showed.** In a test, such a server promised its diverged log. So did a base backup that was started without a signal file.

**Cause.** Its crash recovery continues the same timeline, and only a new timeline counted as stray.

**Fix.** A control file in a primary's state is stray on a timeline that the host has had only as a standby. On the primary's own host, it is stray if
`backup_label.old` shows a backup of that same timeline.

**Test.** `TestAStandbyOrABackupThatHasContinuedItsTimelineAsAPrimaryPromisesNothing`.

**Cost.** A file copy of the primary's directory that is put on a standby's host counts as stray too, and must be emptied.

**Open.** A further start by hand, with `standby.signal`, erases that state. The standby is then copied when its stream does not continue its log, but it can win
an election before that. `TestKnownBugASecondPrimaryThatIsRestartedAsAStandbyByHandIsNotRecognized` is the expected failure.
