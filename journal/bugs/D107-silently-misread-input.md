# D107: windows, plans and edge lists were silently misread

- **Found by:** A model tester.
- **Symptom:** A window without `from` or `until` used midnight. `plan evaluate` and `apply` ignored an unknown key. In an edge list, `web` and `Web` became two services.
- **Cause:** A missing time decoded as 0, the JSON decoder was lenient, and names were compared as bytes.
- **Fix:** The `plan` commands and `apply` refuse an unknown key. A listed name that differs only in letter case or Unicode form from a known or earlier one is merged with it, and reported. Stored plans are not affected, and no key of a plan has been removed since d60c6e8.
- **Reverted:** Requiring both times of a window. A node validates its file at its start, so one with such a window would not have started after an upgrade. The manual now states the default.
- **Unchanged:** An unknown column is refused with its name, like any unknown key. A file with only CR line ends is refused as an unknown format. `1.2E+03` is accepted, which `TestEdgeListAddsTheEdgesThatTracesLack` now shows.
- **Test:** `TestPlanningCommands`, `TestCommandsFollowTheExitCodeContract`, `TestEdgeListMergesOnlyTheSpellingsThatTheInventoryDoesNotTellApart`.
- **Cost:** A plan with keys of its author needs an upgrade step.
