# W72: an abandoned pipeline in a send buffer of over 256 MiB ran after a hold

- **Found by:** A model, by reading the fix of W44.
- **Cause:** The proxy stopped reading ahead after 256 MiB, and took the client for a live one.
- **Fix:** That limit is now 2 GiB, which no socket's send buffer exceeds. The check still ends once it has lasted as long as the delay, and fails if the spool is full.
- **Option that lost:** Closing the session at 256 MiB would fail a fast bulk load at each long hold.
- **Test:** `TestACloseBehindASendBufferOfOver256MiBArrives`.
- **Cost:** By the constants, a client that keeps sending at full speed after a delay of over 250 ms is spooled for up to 1 GiB for each second of that delay.
