# H157: a batch was finalized while the source site served its calls

**Found by** a model tester. 40 of 40 calls failed once the source's instances were stopped, as the command had advised.

**Cause.** The finalize checked weights and replicas, but no service.

**Fix.** Just before the commit, each service that has a healthy instance at the source site needs one at the target site, or its `required_instances`, and no recent call may have spilled over to the source site.
The rule of an advance, as many instances as the source has, was rejected: an idle source says nothing about the need.

**Test.** `TestNothingIsFinalizedWhileTheSourceSiteServesIt`.

**Cost.** A finalize is declined for up to 10 s after a spill-over.

**A model tester then found two gaps,** both fixed. `finalize` had moved the migration state before it was declined (R53), so it now checks first too. And a silent source site counted as having no instance (H164):
it now counts as serving each service of which the target site lists instances (`TestASilentSourceSiteMayStillServeWhatTheTargetSiteLacks`).
