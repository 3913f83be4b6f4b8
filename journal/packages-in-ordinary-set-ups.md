# The packages in ordinary set-ups

The packages for Python, Node and Java had been tested with the files of `verdict certs`, at addresses such as `127.0.0.1`, and with batches of
about a thousand calls. Scripts that tried other set-ups showed that they refused cert-manager's `tls.crt`, stayed with a name's first address, hung under gevent,
repeated keys after a snapshot, and failed most of a large batch. [sdk/README.md](../sdk/README.md) has today's rules.

All figures are from three cores of a busy machine, which the nodes and the client shared.

## The cluster

Each package had some 90 lines that chose a cluster from what its endpoints said. [That rule](bugs/two-clusters-one-client.md) had been mended several times, and still left two known issues. The id now comes from the
credential or a setting, and that code is deleted.

## Renewal, and one identity

| option | | verdict |
|---|---|---|
| read the files once | Every renewal needs a new client. A forked Python worker read them again, and failed if it no longer could. | before |
| read them for each new connection | A connection lasts for months, so it outlives its certificate, and stays with a node that has been revoked. | not built |
| an identity for each call | A caller that retries after OutcomeUnknown makes a new call, which could still lose to the first. | not built |
| **an identity for each client; read the files once a second and after a denial** | A change of identity needs a new client. | kept |

`verdict certs` writes a token before the nodes have read its hash. So a client keeps the token before the newest, and tries that if the newest is denied.

## A name with several addresses

To connect to the first address that answers would leave a client with one node, and a freeze of that node would cost 3 s. So each address is a node of its own, and the
rules for choosing, hedging and probing cover it with nothing added. The cost is a connection to every address.

The JDK's HTTP client takes only a name's first address, and no name with an underscore. A library would be the package's first dependency, and HTTP/2 of our own some
hundreds of lines. We put the address in the URL where the name will not do, and match the certificate's names ourselves. The JDK does not let a program set `Host`, so that holds the address there.

## gevent

gevent turns the client's thread into a greenlet, and asyncio allows one running loop on each real thread. So a second client's loop never ran. One shared loop would mend
that, but the program's own `asyncio.run` would still fail, and a greenlet lives on after a fork. The loop now has a real thread, and wakes its callers through gevent's one thread-safe watcher.

## Keys

Node's `randomUUID` and Java's `UUID.randomUUID` draw from state in the process's memory, which a snapshot copies. Both packages now read `/dev/urandom` for each key. In Node that takes 9 µs,
and a batch needs one read. Python asked the kernel already.

With all the changes here, a single call costs Python's client as much processor as before, about 330 µs. Node's takes 319 to 349 µs in place of 295 to 298, and Java's 1,030 to 1,210 in place of 1,080 to 1,120.
Old and new ran side by side with 64 callers each, two or three times.

## Batches

`BenchmarkBatch`, one run of each, with the default timeout:

| | 10 calls, before and after | 1,000 calls | failed of 300,000 | time for 300,000, after |
|---|---|---|---|---|
| Python, blocking | 10, 11 ms | 101, 96 ms | 173,000, none | 25 s |
| Python, asyncio | 12, 7 ms | 87, 76 ms | 172,000, none | 22 s |
| Node | 10, 9 ms | 88, 71 ms | 186,000, none | 23 s |
| Java | 18, 19 ms | 96, 118 ms | 186,000, none | 32 s |

One run on a busy machine cannot tell the differences in the first two columns from noise. Java's second run was made later than the rest, under another load.

**The deadline.** With a full timeout for each part, a batch of 300 parts would take 50 minutes to report an outage. So the timeout counts from the last answer.

**Rate limits.** At a rate of 100, a node takes 50 calls of a part, and holds its refusal of the rest for up to 1.8 s. Of those 50, half were saved up. So parts of half of what was taken are not refused while the client has that limit to itself,
and each waits a quarter of a second for its turn. The client needs no setting, and is not told the rate.

**Hedges.** Never to hedge a large part would make a frozen node cost it 4 to 11 s. Instead a part begins at 128 KiB, grows only if it was quick, and has up to 0.6 s more before its hedge.
That mends [the full uplink](bugs/hedges-fill-an-uplink.md). The cost is that a frozen node delays a part of 1,000 calls by those 0.6 s more.

## Not shown

No snapshot of a JVM was tried. Nor were Windows, macOS, eventlet, or other versions than Python 3.11, Node 20 and Java 17.

## Wrong guesses

- *A certificate always names its identity.* One from a firm's authority may get it from `access.yaml`, which the client cannot see. So the client asks a node, and states the answer in each request.
- *New `SSLParameters` leave the JDK's defaults alone.* They name no version of TLS, and the JDK then falls back to HTTP/1.1 in silence. Every new story passed, and older ones caught it.
- *A daemon thread may simply be left running at exit.* Under gevent 5 of 20 programs that ended with calls in flight crashed. With the thread ended first, none of 60 did.
