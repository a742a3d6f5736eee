# W46: a handoff reverts a constant that the server had evaluated again

- **Found by:** A model tester.
- **Symptom:** After `SET TIME ZONE`, and an `ANALYZE` or a new `search_path`, a prepared count was 33 before a handoff and 24 after it.
- **Cause:** W9's fix restores a statement under the settings of its Parse. The server analyzes it again under the current ones after an invalidation, which the gate does not see.
- **Open:** A trial closed each session whose time settings differ from those of such a Parse. It closed sessions that move correctly today, and still missed a setting that had returned to its first value, so it was undone. Marking the statements at each reported change is untried.
- **Test:** `TestKnownBugATimeConstantChangesAtAHandoff` is expected to fail.
