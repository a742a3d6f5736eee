# An invalid pg_hba.conf revived a removed rule

- **Found by:** A model tester.
- **Symptom:** A rejected role logged in after a later edit had a typing error.
- **Cause:** The last valid rules were those of the last login.
- **Fix:** The agent also reads the rules whenever its check, every 0.5 s, finds the file changed.
- **Test:** `TestEditsOfTheRuleFile`.
- **Cost:** A file that includes others is parsed at every check.

A version that lasted under 0.5 s was still missed, although the server could have loaded it. The agent now counts versions with inotify. If it has missed one,
the server has reloaded, and the current file is invalid, the gate refuses logins until the file is corrected.

**Open.** A second reload within the same 0.5 s hides the first (H84). Only `pg_hba.conf` itself is watched, not a file that it includes (an expected failure in the same test). No view names the file of an `@` list.
Refusing logins after every reload of an invalid file was rejected, since one typing error would then be an outage.

**Since then.** The agent reads the rules at each inotify event, of included files too. The order of the events shows which version a reload has seen, since the server opens `pg_ident.conf` right
after the rules; a second reload no longer hides the first. Logins are refused only if a version was loaded, was replaced before the agent could read it, and the current one is invalid. A parser of
our own for captured versions was not built: it would save one query of the window, and a paused agent captures nothing either way.
