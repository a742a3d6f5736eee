# S36, W76: the proxy's greeting was not the server's

**Found by** a model tester. Drivers escaped strings wrongly under `NO_BACKSLASH_ESCAPES`, and PHP took utf8mb4 for a latin1 server.

**Cause.** The proxy sent a constant greeting.

**Fix.** For each connection, the proxy asks the primary's gate for the greeting (`gatewire.PurposeGreeting`). It uses the last one if no gate answers in 100 ms. The login carries what the client was told, and the gate refuses it with error 1053 if the server's own greeting differs.

**Options that lost.** A cache with a lifetime fails logins after each `SET GLOBAL sql_mode`. Reading a real greeting each time counts as an aborted connection, so that happens once for each run of a server, and a query supplies the flags.

**Test.** `TestDifferential`; `the greeting is the server's` in the package `session`.

**Cost.** One more round trip from the proxy to the gate for each connection. A proxy or gate of 8fd8432b keeps the constant greeting.
With the other changes to sessions, a PHP login, query and close over loopback took 6.4, 9.2 and 8.1 ms, against 2.7, 7.2 and 7.1 ms for 8fd8432b, in alternating runs on four cores of a shared host.
One query took 137, 207 and 163 µs, against 104, 176 and 179 µs.
