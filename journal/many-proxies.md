# A thousand proxies as processes

`bench/control` runs only the proxies' control clients, so nothing had shown what 1,000 whole proxies do to each other. `bench/fleet` starts each as a process, with one client.

## Peers

The first run failed while its clients logged in, and the proxies had logged 78,000 ejections for a dial that timed out. I blamed the following defect, which I found by reading. That guess was wrong:
the run with the fix failed in the same way, with 90,000. No run has measured the defect or the gain of its fix, and only a unit test shows the bound.

A proxy kept connections to 4 peers, and used the other 496 as a second tier. One failed attempt of over 0.5 s made it probe the whole group, so that the next call would not wait for each silent
peer in turn. That is 500 TLS handshakes for each proxy, which would slow down further calls. Every connection that succeeded then stayed open with a ping every 1.5 s, and every failure was repeated
at least once a second. A cut link has the same effect: up to 500,000 connections at the moment it is restored.

| Option | Outcome |
|---|---|
| Only the 4 preferred peers | Rejected on paper. Neighbors in the inventory may share a rack. |
| 4, and 8 spare ones spread over the inventory | Bounded, but a site with 3 running proxies of 100 listed would be unreachable for most |
| The others start as ejected, and a sweep readmits them | Rejected on paper. The set of open connections grows with each outage, and the shared fallback relies on probes of its detectors. |
| 4, 8, and a search that probes one further peer at a time while all are ejected | Chosen. The peer that it finds replaces the one found before. |

Up to 12 proxies a site, nothing changes. Beyond that, a proxy whose 12 peers are all down spills its calls until the search succeeds: 20 ms for each peer that refuses, and 1 s for each silent one.

## Defects of the benchmark

- All 1,800 services shared one address a site, to which the surveys opened thousands of connections a second. With an address for each, and logins before the load, there were 5,000 ejections, nearly all at the start and the end.
- The link emulator needs four descriptors for a connection, and the limit was 20,000. It dropped connections to the gates during the first cutover, whose preparation then took 21 s. Every session failed,
  417 of them for a reply that was not proved to be saved. The connections of proxies now bypass it.
