# D117: unused scripts closed sessions and filled the memory

- **Found by:** A model tester, as a regression of the import of scripts ([L102](L102-set-repl-outside-the-prefix.md)).
- **Symptom:** An adopted Redis had 2,000 generated scripts that nobody called again. They evicted a session's own, added 7 to 28 MB, and lengthened the hold from 50 to 400 ms.
- **Cause:** Scripts that no client had called could take half of the cache.
- **Fix:** They are imported only while it has under 128 scripts and 256 KiB, and its limits have grown by as much.
- **Test:** `TestAHandoffKeepsACalledScriptBesideMoreDirectScriptsThanItCarries`. The tester's script passes in both modes, with holds of 69 and 75 ms.
- **Cost:** Beyond those limits, a script moves and gets its prefix only once it has been called through a proxy.
