// Package httpproxy routes HTTP/1.1, HTTP/2, gRPC and WebSocket calls to a service instance at the
// site that routing.Steering selects. The ingress handler serves outside clients, the egress handler
// serves services, and the peer handler delivers the calls that the other site's proxies forward.
// Package overload limits the calls to the instances of this site. A request is tried elsewhere only if no instance can have received it. A connection to a TCP service is one
// call with method CONNECT, so it shares the steering, upstreams, health checks and counters of HTTP.
//
// # Messages
//
// The proxy keeps the letter case of HTTP/1.1 header names, frames each message anew and removes its hop-by-hop fields. It
// refuses a request with two different lengths, or with Transfer-Encoding and a length or HTTP/1.0. It also refuses an upgrade
// with a body above 64 KiB or of unknown length, and an HTTP/2 request that would mean something else in HTTP/1.1. It ignores
// HTTP/2 priorities, and may drop a request trailer that Trailer does not announce. Ingress routes match whole path segments. A
// Host is compared without its port and letter case.
//
// When a client disconnects, its call is cancelled within 200 ms, or in a response that has begun, at the next write or TCP
// keepalive. A client that only shuts down its sending side gets its response. A truncated response ends an HTTP/1.0 connection
// with a reset.
//
// An instance may respond before it reads the body. After status 2xx, 302 or 303, the upload continues until the instance closes
// or the client has sent nothing for 10 to 20 s. A response without a Content-Length, or over HTTP/2, ends only then. Any other
// status, and every gRPC status, ends the upload. After such a status below 500, the proxy discards the rest of an HTTP/1 upload
// for up to 30 s, or until it pauses for 5 s, and then closes the connection.
//
// Only the schemes that are known to cover one request, such as Basic, Bearer and Digest, share upstream connections. An HTTP/2
// client must send credentials with every request. Proxy-Authorization reaches no instance.
//
// # Upstreams
//
// An ejected instance is probed every 250 ms while it has traffic. health_path is checked every second then, and fails with any
// status but 2xx, or after 1 s in which the instance has answered no call either. A gRPC instance without health_path must answer
// an HTTP/2 handshake in 1 s. An instance that only fails requests causes no spill-over.
//
// Each call draws two of the equally healthy instances or peers, and takes the one with fewer unanswered calls from this proxy.
// If one has lately taken over four times as long as the other, and over 80 ms, the counts are weighted by latency.
// The faster one's latency is then at least the time that its open calls would need, at its rate since it last had none.
//
// A proxy sends to four proxies of the other site, and to eight more while those are ejected. If all twelve are, it probes the others one at a time.
// A peer never forwards a call: it refuses, and the sender spills it. For that, and for a gRPC instance that refuses a stream,
// the sender keeps the first 128 KiB of a body that streams. A shed call does not spill over, fall back or count against an
// instance.
//
// # Closing streams
//
// A WebSocket or a gRPC call ends after its current frame or message, which is cut off after 1 s. That includes a unary call that
// is still unanswered. An unanswered request that accepts text/event-stream gets an empty event stream if it is a GET, and
// otherwise 502. A stream stays open if the routing changes back first. A TCP connection without a pause loses the client's
// further bytes, and its instance has 2 s to answer before the reset. On a silent path to a peer, WebSockets fail within 6 s.
//
// # Pinned calls
//
// A hold for a handoff covers the calls that are pinned to the gate's resource, or to another one of the batch that has not moved
// yet. Calls that the open ones make pass. Held calls start in order, at twice the rate at which they arrived. A lost connection
// to the gate releases them.
//
// A proxy runs at most 16 mirrors at once for a service, for 10 s each, and mirrors no upgrade. Their traceparent is marked as
// not sampled. A proxy that sees a trial call fail sends none for 2 s, and doubles that each time, with or without control nodes.
//
// # Limits
//
//   - An unread HTTP/2 body has a window of 64 KiB for a request and 256 KiB for a response. Streams that are being read share 32
//     MiB more for each connection.
//   - A connection is closed at 10,000 HTTP/2 control frames that the other end has not read, at 2 MiB of request headers, or at
//     16 MiB of HTTP/2 response headers. HTTP/2, which also carries calls between the sites, counts 32 more bytes for each field.
//   - A reset stream counts against its connection's limit until its call has ended.
//   - A request body of up to 64 KiB must arrive within 60 s, or the client gets 400 or a reset stream.
//   - Up to 1,024 idle HTTP/1.1 connections are kept to an instance. Each is reused for 1 s at first, and then for half of the
//     time that the instance was seen to keep one open, up to 15 s.
//   - As file descriptors run out, the proxy first stops keeping HTTP/1 clients alive, then disconnects new ones, and then sheds
//     the calls that need a new connection.
package httpproxy
