# W48: a returning reader got outdated cursors

- **Found by:** A model tester.
- **Symptom:** A reader that returned to a standby within 10 s fetched rows twice, or the rows of a cursor that it had closed.
- **Cause:** It adopted its retained server connection, of which the gate knew only that it had some cursors.
- **Fix:** The gate records the objects of a server process, and opens a new connection if they differ from those of the session.
- **Test:** `TestAServerWithOutdatedCursorsIsNotAdopted`.
- **Cost:** One login in that case.
