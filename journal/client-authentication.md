# Client authentication

## Problem

The first gate passed each login through, and the server judged it by the gate's address. With the common line
`host all all 127.0.0.1/32 trust`, every client of a proxy was trusted. With only `hostssl` lines, none could log in.

## Options

- **Pass through, and refuse when the rules for the client and the gate differ.** Safe, but it refuses the default
  `pg_hba.conf` of initdb. It also cannot work with TLS on both hops: the server offers channel binding to its own
  certificate, and if the gate removes the offer, libpq sends the flag that tells the server so.
- **Generate a `pg_hba.conf` with one source address for each rule.** It takes the file away from the operator.
- **Authenticate at the gate** (chosen). The server parses the file, and the gate matches `pg_hba_file_rules` for the real
  client. As the SCRAM server it can bind to the proxy's certificate, and it recovers ClientKey for its own login.

The price is a second implementation of the matching. A test makes 360 logins directly and through the proxy, against a
server that trusts the gate, and requires equal outcomes.

## What the view hides

`pg_hba_file_rules` shows the file, not the loaded rules, and drops quotes and `clientname`. The gate reads the line's
text and refuses where that matters. For LDAP and the like it cannot check the password, so it requires the same rule
for its own address, and that the server really asks: the file may say `ldap` while the loaded rule says `trust`.

A proxy beside the application sees its client at 127.0.0.1, which would match the database host's own rules. The gate
substitutes the proxy's address.

## Logins and the drain

A login used to count as an open transaction, so an unauthenticated client could delay a handoff. The exchange is now
part of the session state, without the stored secret, and moves to the next gate. The last message counts as consumed only
once the server has accepted: otherwise a redirect would leave both the client and the proxy waiting to read.

## Quoted keywords

`pg_hba_file_rules` shows `"all"`, which is a name, like the keyword. A pattern on the rule's first line was meant to find it. A fuzz test
that compares the proxy's decision with a real server's had four inputs on which the proxy admitted a client that the server rejects: two
continued lines, a quoted `#`, and `"al"l`. The text is now joined and split into tokens.
