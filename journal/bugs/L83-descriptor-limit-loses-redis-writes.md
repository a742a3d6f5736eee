# L83: an agent without free descriptors confirmed Redis writes that no checksum covered

- **Found by:** A model tester.
- **Symptom:** After a crash, all three replicas discarded confirmed writes as never acknowledged.
- **Cause:** A failed `ReadDir` gave an empty list, so extending the checksums succeeded without any work. A failed read of a checksum gave the zero checksum, and a failed `stat` a missing file.
- **Fix:** Each of these returns its error, and a confirmation needs a manifest that names an incremental file. A later file gets a checksum only once the earlier ones are covered. A sealed primary covers its writes too.
- **Option that lost:** Keeping the files open would spare the errors, but would not notice a removed file.
- **Tests:** `TestNoWriteIsConfirmedAfterAFailedFileOperation` and `TestStandbyReportsNoPositionThatItCannotCover` fail each file operation in turn. `TestServerWhoseFilesAreLostWhileItRunsConfirmsNothingAndRestarts`.
- **Cost:** Writes wait or fail while two agents, or the primary's, have no free descriptor.
