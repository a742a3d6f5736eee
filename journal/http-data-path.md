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

## Second round: allocations and parsing

**Roofline.** A call in HTTP/1.1 needs two `recvfrom`, two `sendto` and two wake-ups of other processes. The proxy adds a `ppoll` that finds a stale connection, one `recvfrom` that would block, and a share
of an `epoll_pwait`. On a busy host, a Go relay that only copies bytes took 18 µs, HAProxy 26 and the proxy 45, of which 16 were the kernel's. The two extra calls are 3% together, and entering the kernel is 2%. So neither
batched submission nor a rewritten poller can close the gap, and they were not built. To pass HAProxy, the proxy's own 27 µs must fall to 10, and steering, admission, the choice of an instance and the counters alone take 6.
In gRPC the kernel was only 12% of 90 µs.

| Change | Its share of the profile before; after |
|---|---|
| A stream's goroutine gets 16 KiB of stack at once. It had outgrown 8 KiB, and was copied in the middle of each call. | gRPC: 10.8%; 4.2% |
| A call is watched as a stream only after 100 ms. Two watches had cost four contexts and two timers. | gRPC: 4.8%; 3.1% |
| One cancellation function for each served context, without `context.AfterFunc` | gRPC: 3.0%; under 1.4% |
| Writers adopt the response's header and trailer maps | Not isolated |
| Fields are validated, canonicalized and checked for spellings in one pass, eight bytes at once; ordinary targets skip `url.ParseRequestURI` | HTTP/1.1: 12% before; not isolated after |
| The five together, in three alternating runs on a busy host | HTTP/1.1 22,900 to 26,100 requests per CPU-second; gRPC 11,600 to 14,500; across the sites 8,200 to 9,600 |
| Header blocks are decoded into reused storage. The framer's `ReadMetaHeaders` was a quarter of a gRPC call's allocated bytes. | gRPC: about 14,500 to 15,700, in separate runs |

| Lost | Result |
|---|---|
| Profile-guided optimization, from four of the benchmark's workloads | +4% in HTTP/1.1 and -2% in gRPC, both within the noise, for six more CPU-minutes of compilation |
| `GOGC=300` | +3% and +8%, for 25 to 42 MB more memory |
| Passing unknown fields through as bytes | Not built. The proxy reads three to five of a call's nine fields anyway, so the estimate was 4%. |
| An HPACK codec of our own | Not built. It would save about 8% of a gRPC call, for a second implementation of the library's. |

No function of the proxy now has 2% of the profile. Passing HAProxy would need a second path without net/http's types and without a goroutine for each call, and so steering, holds and retries twice.

Transparent huge pages for the heap and the text gained nothing in three runs. Those were on a heavily contended host, where HTTP/1.1 was level with cc449ca (10,600 against 10,800), gRPC rose from 7,700 to 10,200,
and the fleet took 18.0 to 18.9 cores for 10,000 requests/s, against 18.7 to 18.9 before.
