# What a load balancer must do

**A balancer speaks HTTP/2 to the nodes, or passes TLS through.** The shipped HAProxy does either, and the shipped nginx the second.

## The problem

Both files used to speak HTTP/1.1 to the nodes. There each open request has its own connection, and cancelling one closes it. So a
stall cost thousands of handshakes, which made the next stall: nginx stayed behind for 20 s after a freeze, and HAProxy for 34 to 60 s
after a restart. Five known issues had this cause or nginx's habit of balancing requests without checks. nginx's file also held rules
of safety, such as a line break inside a header to add a key, which nothing but its own tests guarded.

## Options

| | result |
|---|---|
| HAProxy with `alpn h2` alone | 240 waits at once all got `503`: it dials for each before it knows the protocol |
| and `proto h2` | all were answered, over three connections |
| and one shared pool for every route | **one caller who took no answers stopped everybody,** for as long as we waited (20 s). HAProxy 2.6 reads nothing from a node's connection while one stream's buffer is full |
| shared only for answers that fit a buffer; `http-reuse safe` for the rest | chosen. `TestACallerWhoTakesNoAnswersHoldsUpNobodyElseBehindHAProxy` |
| nginx's `proxy_pass` in HTTP/2 | 1.22 has none |
| nginx's stream module | chosen: 27 lines in place of 106, with no rule of safety |

Four of the five known issues now pass as ordinary tests, with their loads and limits unchanged (`sdk/conformance/proxies_load_test.go`).
One had a second cause. After 450 waits at once, a new Java client's first proposal took 1.9 to 2.3 s behind nginx, and 1.2 to 2.8 s with no balancer, on three busy cores.
That is now a known issue of its own. The balancers get the same load from Node, which takes 0.4 to 0.7 s.

The Go client's stream begins as an upgrade in HTTP/1.1, so it has a backend of its own. It takes one handshake for each client.

## Wrong guesses

- We expected HTTP/2 to make HAProxy's rules about lengths needless. It needed one more. A `PUT` in HTTP/1.0 without a length reached the node
  as a valid request for the empty value. And `Expect: a-dry-run`, which net/http refuses in HTTP/1.1, was decided; a node now refuses it in HTTP/2 too.
  `verdict-empty` stays, since HAProxy's mistake is made where it reads the caller's request.
- We believed that `check-alpn http/1.1 check-proto h1` kept the checks working, and every test passed. In fact each check timed out, also before net/http, and HAProxy ran on its
  backups. Only its log showed that. An explicit `http-check connect` works, and `TestHAProxyGivesNoRequestsToANodeThatIsNotReady` now fails without it.
- A node pauses a connection in HTTP/2 whose only identity is over its rate. Behind a balancer the next request may be another's, and the node
  learns that only by reading it. So `X-Forwarded-For` turns the pause off. A flooder can send that header too, as it could already use two identities.

## Waits that fill a connection

Some 500 waits took all 1,024 streams, and that client's proposals were never sent. Python and Node now keep an eighth of the streams from waits.
A second connection for waits would have needed probes of its own, since a balancer may lead it to another node. The JDK does not tell Java the limit,
so Java leaves a full connection to its waits, and goes on with a new one. The test is `TestWaitsDoNotTakeEveryStreamThatABalancerAllows`.

## A proposal without a key

HAProxy 2.6 answers an HTTP/2 caller with `REFUSED_STREAM` when a node fails after it was sent the request. That code means that nothing was done, so Go's client sent the request again,
and a proposal without a key was told that it had lost.

| option | outcome |
|---|---|
| A setting | We found none. |
| A newer HAProxy | Not tried: Debian 12 has only 2.6, and our conda-forge mirror none. |
| A key added by HAProxy | The second request would get another. |
| Refuse every proposal without a key | That breaks callers who follow the manual. |
| **Pass such a proposal through HAProxy twice** | Chosen. HAProxy does say `502` to the first request of a connection in HTTP/1.1, so the inner hop opens a local socket for each. |

A proposal with a key pays nothing. The keys of a batch are in its body, so it takes the hop too, unless it is in JSON and has an `Idempotency-Key`.
The hop is dear. With `h2load`, HAProxy and five nodes on two busy cores, three runs of each file gave 13,000 to 16,300 keyless `PUT`s a second before, and 3,100 to 4,600 after.
HAProxy's time for each rose from about 35 µs to 180. We pay that, since the alternative tells a winner that it lost.

The first version of the hop had three faults in gRPC. The times are HAProxy's, beside three nodes on two busy cores.

| fault | cure | gain |
|---|---|---|
| Every error of `Propose` reached its caller as `INTERNAL`. The tests missed that, since their stand-in for a node added a length. | The hop states a length of 0. | The status arrives. |
| A proposal with a key took the hop too. | HAProxy reads the key from the message. It takes the first field 3 and a node the last, but generated code sends only one. | 72 to 84 µs, from 182 to 196 (three runs) |
| Each batch had a TLS handshake with its node. | It borrows a connection in HTTP/1.1, as a batch in JSON does. | 0.37 ms for an empty batch, from 5.5 (one run) |

## What remains

- **nginx does not check its nodes, and no longer does the handshake that showed a frozen one.** With two of three frozen, a new Go client took 2.5 s to find the third,
  and a package 11 s. The old file took 1.4 s. That is the price of passing TLS through, and HAProxy does not pay it.
