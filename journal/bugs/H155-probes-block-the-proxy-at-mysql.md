# H155: health probes made MariaDB and MySQL block the proxy's host

- **Found by:** A model tester.
- **Symptom:** After 100 s, no new connection through a proxy worked at either site.
- **Cause:** Each probe connected and closed. These servers count that as an error, and block the host after `max_connect_errors` in a row.
- **Fix:** A probe of a `tcp` instance half-closes and reads the greeting. One that greets as MySQL does is probed again only while it is ejected. That covers external resources and plain services.
- **Options that lost:** No routine probe of any TCP instance would hide dead ones of other kinds. A login needs credentials, and a failed one fills the server's log.
- **Test:** `TestAHealthyInstanceThatGreetsAsMySQLGetsNoFurtherProbe`.
- **Cost:** Such an instance counts as healthy until a client's connection to it fails. An external resource's `check` hook still runs before each move.
