// Package httpproxy routes HTTP/1.1, HTTP/2, gRPC and WebSocket calls to a service instance at the
// site that routing.Steering selects. The ingress handler serves outside clients, the egress handler
// serves services, and the peer handler delivers the calls that the other site's proxies forward.
// Package overload limits the calls to the instances of this site. A request is tried elsewhere only if no instance can have received it. A connection to a TCP service is one
// call with method CONNECT, so it shares the steering, upstreams, health checks and counters of HTTP.
package httpproxy
