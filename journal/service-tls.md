# TLS between services

**Problem.** The HTTP listeners and the connections to instances were cleartext, so an estate with mutual TLS could not use the proxies at all.

| Question | Options | Choice |
|---|---|---|
| Where the handshake runs | A listener that yields finished handshakes, as between nodes; or the first read | The first read. The server's limits, header timeout and drain then cover it, and a restart loses no connection in its handshake. |
| Cleartext at a TLS listener | Close it; or answer | The first byte tells them apart. A call gets 400 with the reason, and the job supervisor's signal, which has no certificate, keeps working. |
| Whether an idle connection is usable | Poll the socket, as in cleartext | Rejected by reading: TLS 1.3 sends session tickets after the handshake, so a new connection would look stale, and a buffered record would go unseen. `IsIdle` reads through TLS without waiting. |
| The caller's header | `X-Forwarded-Client-Cert`; or a new name | A new one. Deleting the former would break load balancers that set it today. Values are percent-encoded, since a quoted `;DNS=x` in a subject fools a naive parser. Spellings with `_` and trailers are deleted too. |
| The caller across the link | The same header | Rejected: a proxy of cc449ca would pass a forged one on. It is a second value of `Siteshift-Service`, which every version deletes. |
| Reloading | inotify; modification times; contents | Contents, at most once a second and only at a handshake. That covers symbolic links and copies that keep their times. Services with the same files share one loader. |
| Missing files in `inventory apply` | An error | Rejected: keys usually exist only on the proxies' hosts. The proxy itself keeps its previous setting, and reports the failure. |

`insecure_skip_verify` exists for self-signed instances, which would otherwise have to stay in cleartext.

**Measured** with `bench/http -transport tls`: one core, loopback, 1,800 services, P-256 and X25519, no resumption, HAProxy 2.6 with OpenSSL 3.0, three alternating runs of 1 s on a busy host.

| Requests per CPU-second | siteshift | HAProxy |
|---|---|---|
| 64 busy connections | 18,767 to 20,378 | 16,562 to 24,127 |
| A handshake for each request | 1,355 to 1,510 | 510 to 600 |
| Uploads of 1 MiB | 597 to 672 | 564 to 693 |
| Unary gRPC | 11,677 to 12,821 | 22,544 to 23,231 |

gRPC is the worst gap, and most of it is not TLS: cleartext gRPC reached 14,570 on that host. Replacing two goroutines of each call with timers gave 11,401 against 10,943, within the noise.

**Not built.** Several certificates on one listener, optional client certificates, verifying an instance by a URI name, and closing open connections when
their certificate expires or is revoked. With TLS, bodies are copied instead of spliced.
