# The HTTP data path

## Problem

Every call between services passes a proxy for weeks. On net/http and `httputil.ReverseProxy` it cost more than the bare library, three times
as much as HAProxy in HTTP/1.1, and six times as much in gRPC. net/http hands each call between at least four goroutines, and its HTTP/2 client
makes a system call for nearly every frame.

## Options

| Option | Outcome |
|---|---|
| fasthttp | Not built. It has its own message types and no HTTP/2, so steering and retries would exist twice. |
| A complete HTTP/1.1 parser of our own | Not built: every decision about an ambiguous message would be ours. |
| Parse only plain messages, and pass the connection to net/http at any other, with the bytes unread | Chosen. A fuzz test checks that each accepted message means the same to net/http. net/http also keeps the limits of header size and time. |
| Keep net/http's HTTP/2 and merge its writes | Not built. System calls were 38% of a gRPC call, which limits the gain to 1.6 times. |
| HTTP/2 streams of our own on x/net's framer and HPACK | Chosen |
| An event loop for HTTP | Not built. Holds, retries and dials block, and would each become a state machine. |

## Gains

Requests per CPU-second on one core of an idle host, from three alternating runs. Each row depends mainly on one change.

| Change | Workload | Before | After |
|---|---|---|---|
| One goroutine for each call, with the plain parser and raw system calls (not measured apart) | HTTP/1.1 | 9,190 | 22,030 |
| HTTP/2 streams that share their writes | gRPC | 4,030 | 15,560 |
| Both | Across the sites | 2,670 | 9,480 |
| `splice` | Responses of 1 MiB | 950 | 2,100 |
| `splice` | Requests of 1 MiB | 1,130 | 1,950 |

On four cores, HTTP/1.1 went from 6,760 to 14,110, against HAProxy's 17,160 and ReverseProxy's 8,330.

Two later changes were compared only through the peers of their runs:

- One system call less, and reused call state and response headers: from 1.75 to 1.86 times ReverseProxy, but from 0.77 to 0.72 times HAProxy,
  so within the noise. Alternating runs on a busy host gave 16%, with overlapping ranges.
- Spreading the instance survey, whose 162 dials at once blocked the core each second: the p99 at 2,000 requests/s fell from 14.8 to 2.1 ms, while
  HAProxy's went from 4.0 to 2.3 ms.

The remaining profile is flat. About half is the kernel. Allocation, garbage collection, header maps and the survey take 3% to 6% each.

## What failed

- No goroutine reads an idle connection any more, so nothing saw when an instance closed it. `TCP_INFO` gives the time of the FIN afterwards.
- The first HTTP/2 server never answered `Expect: 100-continue`, and kept a connection open for ever if its client stopped reading.
- Resident memory stays above 50 MB, because 31 MB of it are clean pages of an executable that also holds etcd. Unmapping them after the start would
  change the figure and free nothing, so it was not done.

h2spec passed 135 of its 145 cases. Most of the others send frames on closed streams or invalid priorities, which are ignored, or expect the
socket to close sooner. One, a request on a lower stream id, is now a connection error.
