# H182: no server started at a detach after `SET GLOBAL character_set_server`

- **Found by:** A model reviewer, in the fix of [W100](W100-mysql-detach-dropped-globals.md), before any release.
- **Cause:** A server applies a persisted character set as an option, and then refuses the option file's collation.
- **Fix:** Only a collation is persisted, which implies the character set. If none was set, it is that character set's default.
- **Test:** `TestARenamedTableKeepsItsCounterAndADetachKeepsGlobalValues`.
