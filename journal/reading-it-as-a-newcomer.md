# Reading it as a newcomer

Someone who had written none of it followed the README and each page of `docs/` from a fresh clone, and ran what had
never been run. The commands mostly worked. What stumbled was the words, and the edges below.

## The words

The pages used seat, home, life, mark and fence long before the one page that explained them, and that page was for
maintainers. [concepts.md](../docs/concepts.md) now explains them in etcd's terms, and the pages link to it where a word
first comes. `go test ./docs` fails if a page names a link, file, test, command or flag that does not exist. It leaves
the journal's names alone, since those are of their day.

## A client that closes its half while it waits

It got `503` at once. A server cannot tell such a client from one that has gone: both send one FIN.

| option | against it |
|---|---|
| End the wait at once, as before | The client was promised its wait, and "no majority" is false. |
| Wait it out | A client that has gone holds a descriptor for up to 24 hours, and giving up a long poll is ordinary. |
| **Wait ten seconds more, then end as if the time were up** | A half-closed client that asked for longer gets a true `404` early. |

The worse fault was found beside it. Every abandoned wait was counted as `unavailable`, which feeds a critical alert, so
impatient clients could have paged someone about a healthy cluster. It now ends with a read, and is counted as what that
read found.

## A CRLF after a body

Some clients send a stray CRLF after a body, and RFC 9112 advises a server to skip it. The fast path did; net/http does
only after a `POST`. We first left it so, believing that net/http's read-ahead hides where a body ends. It need not:
`httpapi/lines.go` hands net/http a request's head one line at a time, so none of the body has been read when the
handler learns its length. A second parser of headers was rejected, since one that disagreed with net/http could drop
bytes from a value. A stray line straight after a chunked body may still be refused.

The audit then smuggled a request inside one that had both `Content-Length` and `Transfer-Encoding`. net/http goes by
the chunks and deletes the other header, so no handler can tell. Closing every connection after a chunked request would
have cost honest clients a handshake each time. The same reader now notes the two names as they pass, and such a request
gets `400` and ends its connection.

That reader's assumption [let a body be run as a request](serving-http.md#why-the-fast-path-went), and a stray line is refused again.

## HTTP/2 without gRPC

curl and browsers offer both protocols over TLS, and get HTTP/1.1. A client that offered only HTTP/2 reached gRPC's
transport, which answered a bare `415`. Serving it would mean holding back gRPC's settings until the first request, or
running gRPC through net/http's slower adapter. So `grpcapi/screen.go` only reads along up to the first request, and
refuses it with a problem document if it is not gRPC.

## The limit on waiting reads was never reached

The page said 65,536 on a node. Each waiting read asked a majority again every second, in case it had missed the news,
so a crowd of them overloaded the node by itself, and a poll that was shed ended its wait with `429`. Now about 2,048
poll in each second, drawn by lot. A waiter that missed the news may learn it later for that, half a minute on average
in the largest crowd; the read at the end of its wait is always made.

| 60,000 waits on 600 slots, begun over 15 s | thrown out with `429` |
|---|---|
| each polls every second | 42,877, 49,252, 44,187 |
| they take turns | 1,003, 1,239 |

That was five nodes in one process, on a machine with four times more runnable threads than cores. The lot has
[since been replaced](waiting-reads.md) by one poll for each slot.

## Groups of three do not grow

Two votes of three and three of five need not overlap, so growing needs a step through four seats or a joint quorum, and
each slot's home depends on the number of seats. That is a new protocol, for a case that founding with five avoids.
`init` and `node add` now say that the size is for ever, and name the way round: export and import.

## Found by running it

- `certs --renew` with the founding cluster file silently left out a node that had been added since. Its certificate
  would have expired. It now warns.
- `node add` logged ten lines a second while it waited, none of which said what the change was.
- The status page met a new visitor with a red "this node gives no overview", and went on asking, and being counted as
  denied, every second.
- [deploy.md](../docs/deploy.md) built one binary for Linux and then ran it on the reader's own machine. Mended, it was
  run word for word against five emulated Debian 12 machines. So were the rolling upgrade, a reboot, and a reset of all
  five without a sync, after which they returned unaided. It was run again on `cc1e9b4`, on five virtual machines with
  Debian 12. The files were copied there by other means than `ssh`, and systemd ran in a namespace. It brought all five
  back after a `kill -9`.

## A second reading

After many changes, someone else did the same from a fresh clone of `a45b9dc`, with the five machines of
[deploy.md](../docs/deploy.md) as five loopback addresses, TLS on, and no systemd. These stumbled:

- **A new cluster advised giving up data.** Asked just after the first start, `/readyz` said that three replicas had
  lost their disks, and named `accept-loss`. The first replica to form a group still knows the others as empty, and took
  that for lost. It now says that they are joining (`2c78fa6`). Every test had waited until the cluster was ready before
  it read a refusal.
- **`verdict chaos --endpoints` blamed the cluster for its own credential.** An administrator may not propose, so every
  answer was a `403`, and the report called a promise broken. It now proposes once first (`136c33f`).
- CONTRIBUTING.md said to write a planted bug as a diff, and the output of `git diff` was answered with "the source has
  moved". The page now shows the form, and the error names it.
- The command for a profile did not work against a node with TLS.
- An example in [migrating.md](../docs/migrating.md) decided the very slot that the retry-or-void example uses, which
  then printed something else than its page showed.
- The search of etcd's Raft that finds nothing ran for six minutes, with no warning of that.
- One row of the checker's table had gone stale: 390 outlines, where the page said 2,502.

The prose had again run ahead of its reader. Each fix had added a clause to a reference page, so one paragraph of
[failures.md](../docs/failures.md) was a list of trials, and one cell of [security.md](../docs/security.md) held all the
rules for handshakes. Those pages now say what a user can count on, and the trials are here.

## Wrong guesses

- That the test of the waiting limit would be a formality. It was the only limit of the three that was wrong.
- That the half-close was a matter of manners. It was also a false alarm waiting to happen.
