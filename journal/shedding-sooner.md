# Shedding sooner

[At twice capacity](twice-capacity.md) plain HTTP kept about half of its goodput, and calls that were let in waited
300 ms. Three numbers in the door's simulated tests had been eased to fit: two limits on the wait, and a closed loop of
1,000 calls that had become one of 500. **The tests are as they were. In plain text the median goodput rose from 63 to
90%, so half of the runs meet the aim. With TLS an overload is no better than it was.**

Five nodes shared two cores, and the load had six others, on a machine that was busy with other work. Capacity is
`verdict bench flat-out` for 3 s, and the overload is `no-racers --rate R --timeout 1s` for 6 s. The generator was the
same throughout, and at most 10 ms late at p99 over plain HTTP. Only runs that were made in turn can be compared.

## Where the processor went

In percent of the two cores, from `perf`:

| | closed loop | first half second | after the first time-outs | once it has settled |
|---|---|---|---|---|
| flushes, and messages from peers | 75 | 31 | 15 | 63 |
| accepting connections, and growing their stacks | under 2 | 27 | 24 | 3 |
| reading requests, and refusing them | 11 | 27 | 34 | 23 |

A throwaway build logged the door every 50 ms. A node had 1,545 calls in flight when strain first read high, and 2,195
when its mean did, 200 ms later. Those were answered after up to 0.8 s. At some node the wait reached a second, the
callers hung up, the generator closed its idle connections too, and dialling took the next two seconds. So the loss was
all in the beginning, and a fifth of a second decided it.

| tried | goodput |
|---|---|
| the old beginning, and a wait of 160 ms after it | 34, 51% |
| that, and a call is refused after all once it is 600 ms old (`2ff6cc1`) | 59, 65% |
| shed at 400 calls, whatever the strain, to see what is possible | 77, 111, 96% |
| shed on one reading of strain | 82, 80, 74% |
| **on one reading, once the line has grown by 256 more** | 88, 100, 85% |
| the same at half of the strain | 110, 96, 95% |

Refusing old calls kept their callers from hanging up, but their work had been done. Half of the strain is 37 ms, which
slow disks reach with no overload, so we left that gain to promise 4.

## What is kept

- **A line must grow** (`4769bd9`). One reading of strain sets a limit 256 calls above the line, and the limit lapses
  with the strain. A hiccup never gets there, and nor does a closed loop.
- **Once it sheds, the door aims at 150 ms** more than its best wait. A burst may still wait 300, and so may the backlog
  in the 5 s after an outage. Without the best wait in it, simulated slow disks lost a fifth of their answers.
- **Strain does not count for 250 ms after a pause of the process** (`185cede`). With eight stalls of 0.3 to 1.4 s at
  the peak, the first rule alone had refused 4,316 requests, where the old door refused 2,087. With this one it refused
  3, 0 and 0, against 2,592, 498 and 17.

| | `241a7a3` | `185cede` |
|---|---|---|
| plain HTTP at twice capacity | 55, 71, 39, 80, 48% | 75, 84, 96, 94, 88% |
| mean and longest wait of admitted calls at one node, from second 6 to 11 of a longer run (after: `0981198`) | 299, 807 ms | 159, 454 ms |
| the Go client at twice capacity | 111, 116, 140% | 117, 120, 119% |
| three nodes on one core, and the load at the other two | 23, 90% | 86, 89% |
| four times capacity, with the generator a second late | 2, 3% | 6, 4% |

What is still lost is the refusals. They take a tenth of the cores, most of it in the kernel's write.

The two doors then ran `verdict chaos` side by side, on four cores each: `slow-disks` with both clients, `deaf`,
`far-outage`, `split`, and `three-return` and `some-groups-down` through the Go client. Neither broke a promise or said
`429` once. The longest waits over HTTP, old and new, were 1,079 and 1,107 ms on slow disks, 1,084 and 1,208 in `deaf`,
and 1,168 and 1,128 in `far-outage`. With `--tls`, four cores were too few for either, so those runs show nothing.

## With TLS it was a step back

All of that was measured in plain text. With TLS, 13,200 proposals a second is about what these nodes can serve once the
pools have their connections. We offered that for 12 s to callers that wait 3 s, and then 5,500.

| | served, of 11,000 a second | runs that recovered within a second or two |
|---|---|---|
| `241a7a3` | 87, 75, 82, 97% | 4 of 4 |
| the rules above (`185cede`) | 18, 25, 20% | 0 of 3; its parent's door 2 of 3 |
| and [a floor of 1,024 calls](a-frozen-majority.md#the-collapse) (`0981198`) | 26, 29, 59, 47% | 0 of 4 |
| the old beginning, with that floor | 27, 27, 18% | 0 of 3 |
| with a floor of 512 | 56, 46, 35% | 2 of 3 |
| with a floor of 128 | 84, 87, 77% | 3 of 3 |

**A line cannot grow faster than handshakes give it connections.** The overload waited in the port, the door saw 600
slow calls, and it never shed. The old door did, which made answers quick, so the pools had enough and stopped dialling.
The high floor prevents that cure too. But it is what ends the collapse when a frozen majority wakes, and promise 4
covers that case.

So the door has three *stances* (`admission/stance.go`, `fe4c2cb`). With TLS it has the new beginning and the high floor
for 10 s after a start, a pause or an outage, and the old beginning and floor otherwise.

That undid the step back, and no more. In later runs in turn, on a machine that had grown busier, it recovered in four
of eight, `241a7a3` in three of six, and `0981198` in none of four. In plain text it kept 92, 85 and 92%, against 67, 76
and 60% for `241a7a3`.

On eight cores `three-return --tls` and `some-groups-down --tls` were clean, once each. **`slow-disks --tls` was not,
with any door:** 10,977 and 3,424 breaches with the old one, 4,868 and 2,829 on `0981198`, and 20,475, 843 and 6,499 on
`fe4c2cb`. Only the first of those three runs had any `429`. We suppose that pools dial for the sudden wait, and did not
trace it.

At twice capacity with TLS and a time-out of 1 s, `241a7a3`, `185cede` and `0981198` kept 4, 10 and 1%, and none had
recovered after 6 s at half of capacity. The generator was up to 1.3 s late, busy with its own handshakes.

We had wanted fewer rules, and there are more. One signal for both queues, the door's and the port's, might replace the
stances. That was not tried.

## The first seconds after a start

[Two runs](room-to-spare.md#the-filter-is-stored) had a worse p99 in seconds 1 to 5 after a start than `6a7f34e` had. We
repeated the scene on one machine: three of five start on 2.5 million records, with TLS, 2.5 s after the audit's load
has begun.

**That figure is the moment at which the Go client's backlog ends.** Its calls wait in order, so one that begins at 1 s
waits until that moment, and a hundredth of the window is 40 ms. As a rule the p99 from second 2 on was 8 to 17 ms for
both builds.

| p99 of seconds 1 to 5, ms | `6a7f34e` | `185cede` | and without easing in |
|---|---|---|---|
| the recorder on four cores | 702, 311, 156, 146 | 1,314, 9, 9, 10 | 157, 9, 8, 9 |
| on three, which is barely enough | 238, 128, 65 | 368, 1,784, 153 | |

So it moves by a second with the machine's speed, and neither build is always ahead. [Easing
in](coming-back.md#the-crowd) holds the backlog up by up to a quarter of a second on a quiet machine, and longer on a
busy one. That is its purpose, and it stays. In a further series on three cores, with the machine heavily loaded, two of
three starts with it had settled by second 2, and none of three without. Nor had any of three with it and the older
recorder and client.

## Wrong guesses

- *A refusal must be made cheaper.* The settled state was within a tenth of capacity already.
- *What holds in plain text holds with TLS.* We measured that only after the change had landed.
