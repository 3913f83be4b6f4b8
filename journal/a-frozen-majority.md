# A frozen majority, and an overload that outlasts its cause

## The problem

A majority frozen for 6 s kept promise 4 and one frozen for 8 s [did not](the-go-clients-backlog.md#what-was-left), in
trials whose recorders ran out of sockets. And [two collapses](coming-back.md#where-it-stands) of over a minute had
never been traced. **Three causes are mended here, and the promise is still not kept after a long freeze at the peak.**

The trials use the audit's recorder and judge at the peak, with TLS, against five machines of two cores. Eight recorders
shared the load, on 16 to 32 cores, and every request was sent. A throwaway build logged the port, the door and the
client's links four times a second. The recorder's HTTP and gRPC callers wait 10 s for a node. We also ran it with the
3 s that [clients are told to use](../docs/clients.md#writing-your-own-client), and call that their *patience*.

Each set of trials had fresh machines, and their speed mattered more than any change: with two nodes frozen, the other
three were 43 to 48% busy in one set, and 62 to 68% in another. **Only runs of one set can be compared,** and each
figure is one run.

## What really happens

- **A frozen majority collects nearly every caller.** The two that run refuse at once, so each call goes on until it
  meets a frozen node. After 8 s some 17,000 wait at each. Only 4,096 are in its backlog; the rest repeat their first
  packet.
- **The woken machines are short of processor for packets.** Their traffic goes through a tunnel, and the node got 0.6
  to 0.9 of a core. The lobby then sends away at most some 10,000 clients a second, and often half that.
- **Those ask again at the nodes that were well,** at up to 8,000 a second each, where 1,300 is usual. That surge comes
  two to four seconds after the waking, when the door has finished [easing in](coming-back.md#the-crowd).
- **The Go client had closed its connections,** and reached the woken nodes again after 6 to 7 s.
- **gRPC callers had gone on sending.** A node woke to 1,000 calls for each second of its freeze, which made thousands
  of goroutines. The lobby stood behind them for a second after 8 s, and for two to four after 30 s.

## The collapse

Killing two nodes just after the load began was clean this time, at 3,800 and at 4,500 a second. But a freeze sets off a
collapse at the plain peak, and on slow machines so did the return of a third node at 3,600. We take it to be the same.

On these machines a refusal costs over half as much as an answer, since most of either is packets, and a caller tries
three times. So handshakes and refusals alone can keep the processor behind. A call then waits 200 ms or more **however
few are let in.** The door took that wait for a reason to narrow, which lowered the rate of answers, by which it
narrowed further. It ended at its floor of 128 calls. A node that can answer 5,000 requests a second answered 400 to
1,000, and refused 4,000.

Three frozen, in one set. "Late" is the judge's count for a majority, and then for a running node:

| the door's floor | 8 s, with 10 s of patience: late | answers in the first 6 s | 14 s, with 3 s of patience: last `429` |
|---|---|---|---|
| 128 | 8,850 and 6,057 | 92,000 | 4.9 s |
| **1,024, and 256 for the Go client** | 3,767 and 0 | 127,000 | 1.7 s |
| none, and refusals in the outage held for 0.3 s | 9,869 and 13,576 | 104,000 | |

With no floor, calls ran out of time after they had been paid for.

## What is kept

- **The higher floor, with TLS only** (`9911ace`). In that trial the limit jumped to it, and now it grows there by
  steps. It harms an ordinary overload, so it now holds [only for 10 s](admission.md#with-tls-it-was-a-step-back)
  after a start, a pause or an outage. The price is that in a lasting overload a call waits for 1,024 others, which on a
  slow node is long.
- **The Go client shelves a silent connection** (`dcd0dc0`). It dials as before, and uses whichever speaks first.
- **After a pause of 20 s, a gRPC connection with over 16 KiB waiting is closed** (`0981198`). Its client then needs a
  handshake, through the lobby. With a threshold of 5 s and a freeze of 8 that took 5 s, so shorter pauses are left
  alone.

`185cede` against these three, in turn. The trial build also opened the lobby's connections on other goroutines, to no
visible effect, and that was dropped.

| | patience | before | after |
|---|---|---|---|
| *Quick machines* | | | |
| two frozen for 12 s | 10 s | clean | clean |
| three killed and one back, at 3,600 a second | 10 s | clean; the Go client's backlog gone at 1.5 s | clean; 1.0 s |
| three frozen for 14 s | 3 s | clean; last `429` at 4.3 s | clean; 2.7 s |
| three frozen for 8 s | 10 s | **20,701 and 2** late; over at 8.3 s | **10,196 and 6**; over at 6.4 s |
| *Slow machines: one was 90% busy with refusing alone* | | | |
| three frozen, for 30 s before and 60 s after | 3 s | **79,035 and 14,619**; 22,000 answers in 6 s | **30,884 and 18,972**; 61,000 |
| three cut off for 12 s, from the clients too | 3 s | | 18,000 answers in 6 s |

None of the last three runs had recovered when it ended, nine seconds after the return. In another slow set, `185cede`
missed 79,455 answers with only two nodes frozen for 12 s.

## What failed

None of these was committed.

- **Holding the door narrow through the surge.** The well nodes kept their waits short for longer, but every refusal
  came back, and nothing recovered.
- **Closing the woken node's port for a growing share of each tenth of a second,** so that the kernel refuses the crowd
  in two packets instead of eight. It served too few itself, and the others got the crowd sooner: 17,000 answers in 6 s,
  where the set before had given 59,000. Even two frozen nodes then made a collapse.
- **Holding refusals during the outage,** so that pools have 1,500 connections ready. The surge soon needed more.
- **Having the lobby sleep between small batches,** since a goroutine that wakes runs next. It then got too little
  processor, and sent the first client away after 2.9 s.
- **Beginning a spell as soon as the queue looks hopeless.** It made well nodes hang up after 1.5 s on clients that they
  might have served. Confined to queues of over 4,096 it helped after a cut (32,000 answers against 18,000), but was
  tried in no other scene, and that run did not recover either.

## Wrong guesses

- *More sockets will show that the promise is kept.* They showed that it is not. Nor were sockets enough: with 16 cores
  the recorders were 90 to 98% busy at a waking, and held up the handshakes themselves.
- *The woken nodes are the trouble, so spare them.* Whatever they do not serve goes to the two that were well.
- *In an overload, a narrower door is the safe side.* Not where a refusal is nearly as dear as an answer, and is asked
  again.

## What is left

- **With 10 s of patience, a long freeze leaves about 100,000 callers,** by the recorder's rates. By our estimate each
  well node gets 25,000 of their retries within four seconds, which is about all that it can refuse. No order of service
  cures that. Larger machines should: [the audit](../docs/promises.md#a-majority-that-wakes-from-a-freeze) later missed
  no owed answer on four cores, in one run.
- **Every attempt so far has managed the handshakes, and none has avoided them.** They come from HTTP/1, where a call
  that waits holds a connection. The port prefers it even for clients that offer HTTP/2, as curl and Go's do. Serving
  the slots over HTTP/2 would give such a client one connection a node. It was not built. It would need a path as cheap
  as that for HTTP/1, and stale calls would pile up in a freeze as gRPC's do.
- **After a cut that includes the clients, no hello has waited at the node,** so its spell begins 3 s late and outlasts
  the 5 s. A silent loss of power was not tried.
- **On a machine that is about two thirds busy without a fault,** an overload can still outlast its cause. For how long
  was not measured.
- **Each Go client sends five pilots a second for each group** in an outage. Eight clients and 200 groups seemed to
  double the packets at the well nodes. Sending them together should be cheap, and was not built.

Runs that had not recovered were ended by killing their recorders, which loses the end of the record. In such records,
and in no complete one, the judge found decisions whose proposal or winner was missing. For the four missing winners we
checked that the workload has a rival with the same value. One set of runs was void, since its machines began 5 s apart.
