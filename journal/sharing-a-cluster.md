# Sharing a cluster between teams

Rights by prefix kept teams out of each other's slots, and nothing else was shared out. The status page took a token that
could also forge history. Only an administrator could reconcile. And one team's batch job took another's p99 from 5 ms to 69
to 86. The aim was a factor of two, with no cost to the main job. [security.md](../docs/security.md) says what there is now.

## Limiting a flood

A token bucket for each identity (`x/time/rate`) was never in doubt. The question was what to do with the excess.

`go test ./test -run xxx -bench FloodingTenant -benchtime 1x`: five nodes with a core each, mutual TLS. A modest tenant
makes 1,000 decisions a second, and the flooder may make 100 calls a second at each node. The table has the modest
tenant's p99 in ms over the flood's first five seconds, as the range of three runs on a quiet machine.

| the excess is | alone | 1,000 callers | 8,000 callers | 30,000 a second |
|---|---|---|---|---|
| served: no limit | 4.6-5.7 | 69-86 | | |
| refused at once | 4.6-5.7 | 16-28 | | |
| queued for 250 ms, and beyond that refused after 0.9 to 1.8 s (`c10109c`) | 4.0-5.7 | 6.3-8.6 | 13-17 | 13-23 |
| the same, on a later server (`c6c3c2c`) | 3.5-3.8 | | 27-31 | 20-43 |
| **and beyond 250 refusals a second left unread** | 3.3-4.6 | 3.8-4.7 | 5.6-6.1 | 6.7-8.2 |

The first two rows were taken in turn with the third, and the fourth with the fifth. The second is `c10109c` with both waits
in `tenant.turn` set to zero.

**Refusing at once** is what most limiters do, and it left a factor of four. Reading a request and refusing it is most of what
`net/http` costs, and the caller is back at once.

**A late refusal** makes the cost follow the callers' number and not their speed. But 8,000 callers still draw 1,200 refusals a
second from each node. A profile showed its core going from 22% busy to 46%, nearly all in HTTP/2, and the collector
took 20 to 50 ms a cycle, not 5, over their goroutines' stacks.

**Backpressure** is the only thing that makes a flood free. It has a price, which the flooder pays. Its requests grow old in its
socket, so the 8,000 callers, who give up after 2 s, got 0 to 21 decisions a second of their 500, where they had got 450. With
10 s they got 82, in one run. The 1,000 callers never meet it, and get 465. We took that trade, since the limit exists for
the others. Two guards follow from it. A connection that has carried two identities is a load balancer's, and is never slowed.
And one that has been slowed for 10 s is closed, or its backlog would outlast the flood by minutes. The figure of 250 lies
between 150 refusals a second, which did no harm, and 1,200; it was not tuned further.

**Where the factor of two is missed.** Against its own run's baseline, the open flood of 30,000 a second cost 1.5, 2.2 and 2.5
times. A flood over 1,000 new connections of HTTP/1.1 cost 1.1, 2.5 and 2.8 times: a handshake is paid for before anyone
knows whose it is. 8,000 callers of the Go client cost 0.9 to 1.7 times, with no backpressure, since they queue in the client.

**The limit is for each node.** One for the cluster needs either messages between nodes on the path of every call, or a division by
the number of nodes, which starves a client that knows three of fifty. A call's cost grows with its value, so the limit
also bounds how fast the disks fill. A true quota needs a count that all nodes agree on, and was left out.

**What it costs the main job.** An identity without a limit pays one look-up and three atomic additions. `verdict bench peak --deployed`
and `flat-out --deployed --go-client`, at `f698b09` and `5e4cc96` in turn, three runs of 4 s on a busy machine:

| | before | after |
|---|---|---|
| p99 at the peak, ms | 3.8, 3.2, 4.3 | 3.7, 3.0, 3.8 |
| processor seconds for 1,000 decisions there | 1.17, 1.09, 1.20 | 1.19, 1.11, 1.19 |
| decisions a second, flat out | 56,900, 68,400, 53,800 | 56,200, 58,000, 53,800 |

## Listing

A listing is [an export](a-complete-export.md) of one prefix, and changed no format. No figures decided these choices.

| question | choice | why not the other |
|---|---|---|
| who goes from group to group | the node, behind an opaque cursor | Export's loop would be written in four languages, and a small prefix would take 200 requests. |
| order | by group | Order of name takes a majority of every group for every page. |
| `since` | a filter on the stored time | An index by time is another write for every decision. And the time is the proposal's, so no index could make "since my last run" exact. |
| a slot decided twice | the listing fails | A field that a client ignores would read as "never decided". |
| who won | the identity; the key only to its owner | A key may say more about its owner than a reader should know. |

The cursor carries a checksum of cluster and prefix, since one that is used with another would silently skip decisions.
`TestEveryListingIsCompleteWhileNodesFailAndForget` holds it to the export's own test.

## The audit log

It is `slog`, on the writer that never blocks. To make a command wait for its line would stop `vouch` exactly when a disk
has hung. It is not enough to name the slots that an import won. An administrator who hangs up in mid-import gets no
answer, and the slots are decided all the same, so those without an answer are named too. Refusals are summed by identity and
action and never by slot or address, which the caller chooses.

Each identity has a registry of its own, so `/metrics` can go on taking any credential and still show a tenant no other's name.

## A regression

`BenchmarkFloodingTenant` was not run while the collapse on two cores was being mended. Afterwards the other tenant's p99 was, in ms
(the last two runs of `c95de61` were in turn with those of `08e36e2`):

| | alone | beside 1,000 callers over HTTP/2 | beside 8,000 |
|---|---|---|---|
| `08e36e2` | 2.1, 4.1 | 2.7, 3.4 | 3.4, 5.2 |
| `c95de61` | 3.5, 3.1, 2.6 | 22, 3.1, 6.2 | 34, 42, 3.4 |

We suspect `83e3386`, and have not shown it: it has every connection's input wait in one line, the flooder's included, and halved
the threads of a small node. [A cause that fits](bugs/flood-began-unpaced.md) has since been found and mended.

## Wrong guesses

- *A late refusal will do for any flood,* as it does for the node's own overload. It did for 1,000 callers.

## The commits behind the published figures

The table of floods was first published in `fee3e98`. **Later this became worse.** At `c95de61` the tenant's p99 was 22, 3.1 and 6.2 ms beside the 1,000 callers over HTTP/2,
and 34, 42 and 3.4 ms beside the 8,000, against 2.6 to 3.5 alone. None of its calls was missed in the one run that counted them.
[One cause](bugs/flood-began-unpaced.md) has been mended since, and these figures have not been taken again.

## The table that the manual had

Beside a flooder with a `rate` of 100, a tenant that makes 1,000 decisions a second sees this p99, on five nodes with a core
each and TLS. The ranges are of three runs of `go test ./test -run xxx -bench FloodingTenant -benchtime 1x`, on an earlier build.

| the flood | the other tenant's p99 | times its p99 alone | the flooder's decisions a second |
|---|---|---|---|
| none | 3.3-4.6 ms | | |
| 1,000 callers over HTTP/2 | 3.8-4.7 ms | 1.0-1.2 | 465 |
| 8,000 callers of the Go client | 3.9-5.7 ms | 0.9-1.7 | 400-455 |
| 8,000 callers over HTTP/2 | 5.6-6.1 ms | 1.2-1.9 | 0-21 |
| 30,000 calls a second over HTTP/2 | 6.7-8.2 ms | 1.5-2.5 | 160 |
| 1,000 new connections of HTTP/1.1 | 5.0-9.4 ms | 1.1-2.8 | 460-480 |

Runs of a later build reached 22 ms beside the 1,000 callers over HTTP/2, and 42 ms beside the 8,000.
Without a limit, the 1,000 callers took it to about 70 ms.
