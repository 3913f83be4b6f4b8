# How the Go client's calls travel

The first client made one unary gRPC call for each request. At the planned peak its process used 2.2 cores for about
10,000 requests a second, and a read of a decided slot, which a node answers from memory, took a millisecond.

## gRPC stream or plain frames

Both rivals keep one stream to each node, and batch in the same way: a write takes whatever is waiting, and never waits
for more. The node hands each batch to its replicas as one burst. They differ only in what lies beneath.

- **A gRPC stream** of protobuf batches, with fixed windows so that it sends no pings (40fc70d).
- **Length-prefixed frames** behind an HTTP/1.1 upgrade on the same port (61bbf21).

`verdict bench flat-out --go-client` and `verdict bench peak --go-client`, 4 s each, with five nodes and the load on 12
cores of a quiet virtual machine. The nodes were those of the baseline. All variants ran in turn, six times over.

| | 1,024 callers, thousand decisions a second | peak: proposal p99, ms | peak: read p50, ms | peak: client's cores |
|---|---|---|---|---|
| unary | 18.2, 17.9, 18.8, 18.3, 19.5, 20.3 | 11.8, 11.8, 8.9, 9.2, 11.0, 8.2 | 0.92-1.16 | 2.2 |
| gRPC stream | 20.8, 20.8, 22.1, 22.0, 21.2, 25.5 | 8.1, 6.5, 6.9, 6.5, 6.9, 6.4 | 0.69-0.78 | 1.6 |
| frames | 23.9, 25.1, 25.8, 27.1, 25.7, 28.2 | 5.7, 8.2, 7.6, 5.9, 5.5, 5.7 | 0.57-0.58 | 1.4 |
| frames, writer yields | 24.8, 26.6, 28.0, 27.7, 26.0, 28.9 | | | |
| frames, sender writes | | 6.8, 5.9, 7.2, 5.7, 6.1, 5.7 | 0.56-0.62 | 1.4 |

Frames decide 10 to 24% more than the gRPC stream in all six rounds, and take about 0.15 ms off a read. Their p99 is
better in only four. The likely cause is that gRPC adds a goroutine on each side in each direction, to a path that is
made of wake-ups. We kept the frames, which also free the client's users from importing gRPC. The price is a private
format, and that a proxy must pass on `Upgrade`; one that speaks only gRPC will not do.

**The writer yields** (1182816). Go runs a goroutine that has just been woken before all others, so the writer tends to
leave with the one message that woke it. With more than eight calls in flight it now lets the ready callers go first.
That gave 1 to 8% more in all six rounds, and the client's process went from 0.82 cores to 0.67. A lone call skips it.

**Wrong guess:** that on a quiet stream the sender should make the write itself, and save a wake-up, as it does
[between nodes](links-between-nodes.md). We could not measure any gain, so it was never committed.

**Wrong guess:** that the transport was what held throughput down. The whole change was worth about 1.45 times, and
the rest had to come from the nodes. `go test ./client -run - -bench Propose -cpu 4`, with a stand-in for the node,
makes 340,000 calls a second on four cores of a busy machine.

Once the nodes were faster, the client mattered more. Against the same nodes (51b4d88), alternately, for 10 s:

| 1,024 callers | thousand decisions a second | p99, ms |
|---|---|---|
| unary | 48.8, 48.3, 46.0 | 52, 52, 57 |
| frames | 90.3, 92.0, 92.8 | 25, 24, 24 |

## A batch for other languages

Other languages get `Batch`, over gRPC and as JSON, which enters the node as the same burst. The JSON is the standard
form of the protobuf messages, so there is one implementation. With 1,000 proposals in flight, spread evenly over five
nodes without regard to their homes, on the same 12 cores (six runs of 3 s, with nodes between the two above in speed).
That was [the old server](serving-http.md), and the batch that is now `/v1/batch`:

| | thousand decisions a second |
|---|---|
| unary gRPC | 34.3-39.1 |
| gRPC batches of 50 | 55.4-61.1 |
| JSON batches of 50 | 52.2-56.9 |
| the Go client, 1,024 callers, 5 s | 51.0-58.5 |

A read in a batch may not wait, since it would hold up every other answer.

## Behind a proxy that drops Upgrade

A stock nginx drops the header, and the client then said "use a client of this release". It now posts each call to the
stream's own path instead, as one frame in the body (`stream/post.go`). We weighed falling back to `PUT /v1/slots/NAME`,
which needs no new route. But then the name is in the URL, where proxies merge slashes; a header cannot carry every key;
and the map and probes would each need another route. A load balancer chooses anew for each request, so every one names
the cluster, and a node of another cluster refuses it before proposing anything.
