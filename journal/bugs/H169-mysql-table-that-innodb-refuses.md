# H169: a MyISAM table that InnoDB refuses stopped the standbys

- **Found by:** A model tester.
- **Symptom:** A stored program or a direct client created one, such as with an `AUTO_INCREMENT` column second in its key. No standby could repeat that, and no copy was possible until the table was dropped.
  A `FOREIGN KEY`, which MyISAM ignores, stopped them too, or existed only there. `ROW_FORMAT = FIXED` failed the primary's conversion.
- **Cause:** A standby creates each table with InnoDB, and the server cannot disable an engine for permanent tables alone.
- **Fix:** The capture tries the definition as a temporary InnoDB table. If that is refused, it closes the session before its reply, logs a `DROP` instead, and [drops the empty table](../mysql-unlogged-state.md#repairs-under-the-statements-lock).
  A standby keeps only the index of a foreign key, and the conversion runs without the strict mode.
- **Options that lost:** Adding the missing key would silently turn a number for each customer into a global one. MyISAM on the standbys survives neither a crash nor a copy.
- **Test:** `TestATableOfAnotherEngineThatInnoDBRefusesStopsNoStandby`.
- **Cost:** The client sees a closed connection, and the reason is only in the agent's log. Each such creation takes one more on the primary.
- **Left:** An `ALTER TABLE` with the same result, which cannot be undone without its rows (`TestKnownBugAnAlterationThatInnoDBRefusesStopsTheStandbys`).
