# Metrics behind mutual TLS

## Problem

Prometheus must scrape up to 1,000 nodes. Every port refuses a client without a credential, a proxy has no API listener, and
requests must not pay for metrics. Prometheus also verifies a server by host name, and only control nodes had a certificate with one.

## Options

| Option | Result |
|---|---|
| A cleartext metrics port | Not built. It breaks the rule that `test/security` enforces, and shows every resource's name and state. |
| Control nodes relay the scrapes | Not built. Agents would vanish with the control plane, which is when a stuck release matters most. |
| A new TLS port on each proxy | Not built. It has no safe default, so existing inventories would have unmonitored proxies. |
| **The existing listeners, and one host name in every node certificate** | Chosen. A proxy sorts connections by role once, at accept. |

The name is not `control.siteshift.invalid`, which etcd and trace exporters trust: an agent must not pass for a control node.

The API listener offered HTTP/2 in its handshake, and served only HTTP/1.1. siteshift's own clients never ask for HTTP/2, but
Prometheus and curl do, so it now serves both.

## Cost

Collectors read existing state. The price is that there are no histograms of request latency or stalls, and that a proxy's
counters restart at each routing change. Measured on a shared 32-core host with a load average above 100:

| Idle lab proxy, three alternating runs | Resident, MiB | Of which anonymous |
|---|---|---|
| Before the endpoints | 39.3 to 39.8 | 10.1 to 10.2 |
| With them | 39.3 to 40.1 | 9.6 to 10.2 |
| After 1,000 consecutive scrapes | 44.4 to 45.6 | 14.3 to 15.1 |

A proxy under the sample load had 62 MiB before its first scrape and 56 MiB after 300, of which 31 MiB were the executable's
shared pages. The median scrape took 3 to 4 ms at a proxy, 6 to 10 ms at an agent with six replicas, and 23 ms at a leader, which
polls the agents.

## Rules

Unit tests of rules cannot notice that a metric was renamed, so a real Prometheus also scrapes a lab while the test causes each fault.
A release is open for one round trip. The test widens that with an RTT of 150 ms, and cuts the link when the agent's metric shows it.

Seeding takes days, during which the target has no healthy replica and the lag grows. Both rules therefore exempt a resource with a
copy. The lag rule does so only while no stream runs, so that rebuilding a local replica does not hide real lag.
