// Package callgraph turns distributed traces into a call graph and a sample of call trees for each
// route. A Builder decodes OTLP, Jaeger and Zipkin input as a stream, and assembles the spans in
// bounded memory. The package opens no file and no socket.
//
// The format is recognized from the content, including the Collector's length-prefixed protobuf. Nodes, routes and calls
// are derived as follows:
//
//   - A service without service.name is named by its Kubernetes workload. A name in several Kubernetes namespaces is
//     qualified unless the inventory has it. Sidecars and waypoints of Istio, Linkerd, Consul and Kuma are part of their
//     application, and a gateway is a service.
//   - A store is its db.namespace, without a PostgreSQL schema. If that is missing, a number or ambiguous, it is
//     system:address/namespace. Older db.* and net.* attributes count, and so does a Zipkin remoteEndpoint with a system's
//     name.
//   - A span without attributes and with a name such as MongoFind, redis.get or "SELECT orders" is a store of its caller
//     alone, such as reviews-redis.
//   - A producer and a consumer are joined by a queue, named after the destination.
//   - A call is asynchronous under a producer span or FOLLOWS_FROM, or if it ends after its handler. Its work is a
//     background route.
//   - An http.route keeps its literal segments. Without one, numbers, tokens and product codes become {id}.
//   - Counts are totals over the input. A route's traffic is scaled by ot=th: or Jaeger's sampler.param.
//
// sequential_call_count is the longest chain of non-overlapping calls under each parent. Calls are ordered by the caller's
// client spans, so clock skew matters only where those are missing. If all their start times are whole milliseconds, as the
// JavaScript SDK records them, calls that can have been sequential count as such.
//
// In an edge list, commas, semicolons or tabs separate the columns, and an edge that the traces have is ignored.
// calls_per_request defaults to calls divided by the calls that the caller receives, or to 1.
//
// JSON may nest 10,000 levels, with 256 MiB between spans. Up to 512 call trees are kept for each route, and a million
// calls in all. Beyond a million spans, 1/256 of them is in memory at a time.
package callgraph
