# H130: slots were kept for the sessions of a lost site

- **Found by:** The run at full size.
- **Symptom:** For 10 s after a takeover, 5,330 logins were refused because slots were kept for sessions that had moved.
- **Cause:** By reading, the connections that had been prepared for the lost primary's sessions stayed for 10 s, and no login could evict one in the first 3 s of each epoch. The symptom was not reproduced.
- **Fix:** A takeover closes those connections, except the reserved ones.
- **Test:** `TestNoSlotIsKeptForTheSessionsOfALostPrimary`, which covers the gate and not the agent's call.
- **Cost:** A session that a handoff had redirected just before the loss logs in again.
- **Left:** Two of 320 databases opened after 35 and 41 s, on starved hosts.
