# D48: a handoff from a replaced host reported too short a stall

- **Found by:** A model tester, by reading.
- **Symptom:** The target denied the new host its measurement, so the result had only the source's.
- **Cause:** The target checked the caller against the inventory of its start.
- **Fix:** It uses the current members.
- **Test:** `TestTheStallIsReadByTheCurrentMembersOfAResource`.
