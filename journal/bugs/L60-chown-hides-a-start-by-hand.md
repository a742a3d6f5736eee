# L60: a `chown -R` hid that a standby had run as a second primary

**Found by** a model tester.

**How it showed.** After the starts by hand of L42, the data directory got a `chown -R`. The diverged standby then counted as intact in the election.

**Cause.** The check required `postmaster.opts` to be newer than the ctime of `standby.signal`, which any change of metadata advances.

**Fix.** A changed `standby.signal` also counts, in any order of times, if `postmaster.opts` has a command line that no agent has built or recorded.
An upstream of an earlier release does not report this check, and now counts as having passed it, so that the standby is copied.

**Test.** `TestAChangeOfTheSignalsMetadataDoesNotHideAStartByHand`.

**Cost.** An intact standby is copied after a harmless start by hand and a `chown`. So is one after a backward clock step and a `chown`, as before.
