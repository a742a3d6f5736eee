# Importing traces in bounded memory

## Problem

Exact counts need whole traces, but the spans of a trace may be anywhere in the input: exports are often one file for each
service. Ten million spans must not take ten times the memory of one million.

## Options

| Option | Result |
|---|---|
| Keep every span as a fixed-size record | Exact, but about 600 MB for ten million spans, by calculation. |
| Assemble a trace once it has been idle for a window | Bounded, but splits every trace of per-service files, and says so only as a count of orphans. Kept for live streams. |
| Sample traces by id when memory is short | Counts become estimates. Not built. |
| Hash records into 256 partitions, spill them to a file, and assemble one partition at a time | Exact in any order. Chosen: 187 MB for one million spans and 285 MB for ten million, planning included. |

Edges are counted over every trace. Call trees are sampled for each route, by the lowest hashes of the trace id. One sample
over all routes would lose the rare and chatty route, which is the one that matters.

## The cost model ignores durations

A tree keeps only which calls had completed when each call started. The cost is the costliest chain of such calls. This
overestimates a short call that crosses the link in the shadow of a long parallel one. In exchange, requests that differ only
in timing have equal trees and merge, and no clock of one host is compared with that of another.

## Wrong guesses that real files exposed

- "A client span of another service, with database attributes, is a store under a pseudo-service." In the Yelp trace such a
  span names its real peer, memcache. In one HotROD trace the Redis spans have no attributes at all.
- "All spans of a store carry the same attributes." Some Cassandra spans of SmartThings lack the keyspace, which made two
  stores of one. A partial description now joins the one full description that fits.
- "A duplicate span has the same start." One trace in both Jaeger and OTLP differs by the rounding to microseconds.
- A span kind written as `3.0` silently became "unspecified", which turned a cache into a service.
