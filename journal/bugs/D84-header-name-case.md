# D84: header names changed their letter case

**Problem.** `SOAPAction` arrived as `Soapaction`, which older stacks do not find. A response with a repeated `Transfer-Encoding` was reported as "no response".

**Design.** The parsers list the names that are not canonical in one internal field, `Siteshift-Name-Case`, and the HTTP/1.1 writers apply it. As a field,
it crosses the HTTP/2 hop between sites with no new protocol. Keeping the original names as map keys was rejected: every lookup, the checks of the framing
included, would have to ignore case. The proxy writes `Host` and the framing fields itself, and trailers stay canonical.

The repeated field still gets 502, now with the parser's reason. Accepting it was rejected: two codings mean a body that is chunked twice, and guessing could
desynchronize a shared connection.

**Cost.** A second scan of each head. During an upgrade, a proxy of cc449ca at the other site passes the internal field on.
