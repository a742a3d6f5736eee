# Changing instances, and streams that outlive a weight

## Instances

Instances were read from the inventory at a proxy's start, so each deployment needed a restart of every proxy.

| Question | Options | Choice |
|---|---|---|
| Who resolves DNS? | Each proxy, or the control leader | The leader. At 1,800 services and 1,000 proxies, a 5 s interval would be 360,000 queries/s against 720. |
| How does a registration expire? | A timestamp that each renewal rewrites, or a store lease | A lease. Every store revision rebuilds each node's view and wakes each snapshot stream, and a lease's renewal makes none. It also needs no clock. |
| When is the inventory reloaded? | On a file change, on SIGHUP, or by a command | A command. A half-written YAML file is often valid, and a signal returns no error. |
| How does a proxy know the other site's instances? | Mirror them, or ask the peer | It does not know. The peer refuses a call that it cannot deliver, and the capacity check keeps a weight from rising toward an empty site. |
| Who probes a site without traffic? | Every proxy, or three for each service | Three, so that probes do not grow with the number of proxies. |

## Streams

A rollback left WebSockets and gRPC streams on the build that had just failed, for as long as they lasted. Closing every stream whose site
changes was the first design. It would turn each advance into errors for finite gRPC downloads, with nothing wrong at the source. Only a
rollback closes streams by default, within its 30 s.

The first version only cancelled the outbound request. That hung a bidirectional gRPC stream: Go's HTTP/2 client does not watch the
context while it waits for more of the request body. The response body is now closed too.
