# Clients for other languages

Only Go callers had a failing node hidden from them. Anyone else wrote their own retries, and waited out a timeout of seconds
when a node froze. The aim was one line for a call, and no wait over 250 ms at 300 calls a second with a node killed or
frozen. [sdk/README.md](../sdk/README.md) has the rules and the present figures.

## What the packages speak

| option | | verdict |
|---|---|---|
| the Go client's stream | saves the hop to the slot's home; but the map, the placement and a private format would be written and kept in step three more times | no |
| gRPC | a large dependency in each language, and its policies of retry and hedging differ between them | no |
| only [the proxy](../docs/clients.md#the-proxy) | one more process to deploy | kept, for other languages |
| **the public interface, over HTTP/2** | a node forwards the call, and hides a failing *replica*; the package need only hide a failing *endpoint* | kept |

Only the last two were built. Node and Java need nothing beyond their standard library. Python needs `h2`, and has one
implementation, for asyncio, which the blocking client runs on a thread. That is its limit: 64 threads make 1,300 calls a
second, where asyncio makes 5,000 to 6,000. Batches reach about 50,000 in either.

## Hedging without a timeout to tune

A fixed delay is wrong at some distance, so a call is hedged at twice the 90th percentile of the last 64. With every node 80 ms
away, 0 to 0.1% of calls were sent twice, and with nodes at 0 to 80 ms, 0.8 to 1.6% (`BenchmarkDistance`, one run on a busy
machine).

Hedges come out of a budget of a tenth of the calls. The first version also gave each call a free attempt every second or two, so
that none could starve. That flooded a cluster which was only slow. `BenchmarkOverload/queueing` offers 600 calls a second
for 2 s to nodes that take 300, so the last call cannot end in under 2 s. Ranges of three runs each of asyncio, Node and Java:

| | attempts for each call | longest wait |
|---|---|---|
| a free hedge every 1 to 2 s (`e805ff8`) | 1.55-2.03 | 4.8-8.3 s |
| **only a refused call has a free retry** (`f698b09`) | 1.16-1.35 | 3.2-4.8 s |

What remains above 1.1 is mostly calls that move on after 3 s of silence, which cannot be told from a frozen node.

## The traps

A wrong decision is for ever, so each was closed by refusing what is in doubt, and not by a warning in the docs.

| trap | what closes it | test |
|---|---|---|
| nginx merged the slashes in a name, which then had two winners | The packages escape dots and slashes, and send the name again in `Verdict-Slot`. Escaping alone fails, since nginx decodes first. | `TestAnNginxThatCleansPathsMakesCallsFailRatherThanDecide` |
| a loser's `200` is "ok" | `If-None-Match: *` gives `412`. In Python a decision refuses to be a truth value. | `server/slots_test.go` |
| `"value": "void"` was taken for base64, and `"alice"` kept its quotes | `/v2/batch` takes text, `/v1/batch` refuses what looks like a word, and a quoted string of type JSON is refused. | `server/batch_test.go`, `server/slots_test.go` |
| the examples failed with TLS | They use the packages, and run against TLS. | `TestExamples` |
| a proxy dropped `Upgrade` | The Go client then posts each call. | `TestCallsPassUnchangedThroughAProxyThatDropsUpgradeAndCleansPaths` |

All clients are held to one suite, written once in Go. Each language has a driver of about a hundred lines that makes the
calls it reads, so rivals in different languages can meet in one story, and an owner can be killed at each step of `once`.

## Not shown

The tests install the Python and Java packages offline, from Debian's `h2` and Maven plugins. Their commands have not been run
against the public indexes. Only Python 3.11, Node 20 and Java 17 were tried.

## Wrong guesses

- *One free hedge a second for each call is too little to matter.* In an overload every call is seconds old.

## The commits behind the published figures

The packages' table of speeds was published in `6b351ca`.
