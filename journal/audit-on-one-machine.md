# The full audit on one machine

This is the summary as it was published. [A later audit](audit-of-founding-and-recovery.md) followed the change to offline recovery.

This is the result of an audit by someone who wrote none of Verdict. **The full run is of `aef7a9f7`,** and so is every figure that names no other commit.
[Half of the scenes were repeated](#after-the-last-fixes) before the last two fixes, and five after them.

- **No record held a wrong answer or a lost decision.** Those of `21d62ee`, before [the fixes](../CHANGELOG.md), held hundreds of wrong answers under the same faults.
  The [known issues](../docs/known-issues.md) list the ways to get one that remain.
- **The scenes do not find everything.** With faults that no scene plays, testers got wrong answers from `aef7a9f7`: [replaced disks came back](bugs/replaced-disks-came-back.md), and
  [a settled slot gave its withdrawn decision](bugs/settle-overlooked-a-former-holder.md). They also broke rows that the scenes had kept, as when [`once` ran an action twice](bugs/python-once-had-two-spellings.md).
  [Old disks that had run 0.1.0](bugs/old-disk-passed-after-a-downgrade.md) gave wrong answers until `069e7f28`. Those four are mended, and only their own tests show it.
- **The times of promise 4 are [not always kept](#not-always-kept).** Nodes of one core missed 39,186 of the 8,533,196 answers that they owed, after freezes and the loss of a region.
  Another 251,904, most of them in a surge, are in doubt, since the recorder stalled or could not send them.

## What was done

[`audit/run`](../audit/README.md#on-one-machine) played 62 scenes, each once: 46 passed, 11 missed only deadlines, and 4 were inconclusive. One ran the tests of 40 known issues, of which 39 showed.
All ran on **one machine.** The scenes had cores of their own, but other work kept the rest busy
and shared the disk. Each node was a process with mutual TLS and one core, and its store began empty or small. The load went up to *the peak*: 3,000 new
slots a second, with rivals and reads. It came over HTTP/1.1, HTTP/2 and gRPC, in batches, and through the Go client, the proxy and the Python, Node and Java packages.

The faults were kills, freezes, cuts and reboots; emptied, old, damaged and slow disks; restored backups and rolled-back machines; changes of members; an upgrade from 0.1.0; and jumping clocks. Every
request and answer was recorded and judged, and at the end every node was asked for every decision.
At `1b6b1bd8` a second checker, written apart from the judge, found nothing wrong in the records of 17 scenes, with 790,691 slots.

At `0b1ccc33`, `peak-replace` had 83 calls of up to 2.1 s at the new node while it copied. This run had none: the node copied 70,599 records in 2 s, and its core was full for about one of them.
That miss came again at `fa8194ea`, in 49 calls of up to 2.1 s. Its cause is still not known.

## After the last fixes

At `fa8194ea`, 32 scenes were played, each once, on the same busy machine: the groups `safety`, `clients` and `probe`, `peak-replace`, `peak-shrink.all`, `freeze-three-8s.all` and `tests-known`.
Of those, 24 passed, 5 missed only deadlines, 2 were inconclusive, and 1 ended in an error. `e02a92a1` and `069e7f28` then changed how a store that is behind opens, so five scenes that had passed were played at each:
`all-five-restored.all`, `all-five-unmounted.all`, `bad-blocks.all`, `upgrade.all` and `mistyped-data.all`. Nine runs passed. In `all-five-unmounted.all` at `069e7f28` nothing broke, but the recorder stalled. The other 30 scenes, with the checker's, the simulator's and the other tests, were not repeated.

Together these records had **no wrong answer in 1,149,349 slots, and no loss in 5,617,258 reads back.** Of 2,420,217 answers that were owed, 12,003 were missed, and 12 more are in doubt.
Most scenes that had missed deadlines were left out, so that is no sign of a gain.

| scene, at `fa8194ea` | owed, and late or refused | over 2 s at a node | over 2 s at the proxy | when |
|---|--:|--:|--:|---|
| `freeze-three-8s.all` | 12,003 | 5,586 | 36 | after a freeze |
| `fresh-seed.all` (seed 589367) | 0 | 2,727 | 0 | after freezes |
| `two-rollbacks-long-pause.all` | 0 | 362 | 0 | after a freeze |
| `restored-with-its-counter.all` | 0 | 168 | 0 | after a freeze; it had passed before |
| `peak-replace` | 0 | 49 | 0 | at the new node, just after its start |
| `rolled-back-machine.all` | 0 (and 12 in doubt) | 0 | 0 | all five refused proposals at once, and answered reads. The recorder stalled too, so the shared disk may have |

In `tests-known`, 54 tests showed their issue, and one failed: `accept-loss` waited for a minute, until the test gave up, for a removed node that ran 0.1.0 and had links to the members.
The `503` named the node, and said to stop it. `069e7f28` has [the test allow that wait](eased-tests.md); it was not played again here.

## The five promises

| promise | guarded by | judged | broken |
|---|---|---|---|
| 1. Every answer for a slot is the same, for ever | [complete searches](../docs/checker.md#what-is-proved) of the real protocol code; the [simulation](../docs/checker.md#simulation); `verdict chaos` | 3,510,243 slots | 0 |
| Exactly one proposal wins, and wins again on a retry | the same; `test/race_test.go` | 6,860,533 times | 0 |
| Nothing confirmed is lost | the same; `test/crash_test.go`, `test/amnesia_test.go` | 17,607,588 reads | 0 |
| 2. The decided value was proposed for that slot | the searches; the simulation; `verdict chaos` | 3,510,243 slots | 0 |
| 3. A read gives the decided value, and never "undecided" once anyone was told | the same, with Porcupine | 3,510,243 slots | 0 |
| 4. A majority that is up for 5 s answers within 2 s | `verdict check --progress`; the simulation; `verdict chaos` | 8,533,196 requests | **39,186** |
| So does one whose disks or links are impaired | `verdict chaos` | 267,539 requests | **2,706** |
| A running node answers or refuses within 2 s | the simulation; `verdict chaos` | 9,757,194 requests | **67,304** |
| A minority refuses rather than guesses | the same | 1,110,633 requests | 0 |
| 5. A violation that the checker reports replays | `TestAPlainCheckFindsEveryBug`, `check/trace` | 4 planted bugs, 20 replays each | 0 |

## The other promises

[The full list](../audit/promises.md) has 95 promises, with how each is checked and its results. Over both runs,
42 were kept, 13 kept in the part that was checked, 39 broken, and 1 was not checked.
Most of the broken rows are [known issues](../docs/known-issues.md) or missed deadlines. Fixes gave up a part of five, for safety's sake:

- With TLS a removed node passes no request on (P53).
- A node that starts in a minority [refuses the decisions that it knows](bugs/stood-in-machine-gives-a-withdrawn-decision.md) (P31).
- A node that can write no lasting counter [exits if its disk is behind](bugs/unwritable-counter-only-warned.md), where it caught up unaided (P13, P14 and P36).

More are broken than the 32 at `aef7a9f7` because of those, and because known issues now count against P34, P38, P40 and P72.
*Kept* says only that these scenes and tests did not break it. Many rows rest on their authors' tests alone, and not on a record.

| promise | guarded by | result |
|---|---|---|
| The [interface](../docs/clients.md): statuses, keys, waits and errors, alike in every protocol | `internal/server`, fuzzing | kept in the records |
| The Go client, the [packages](../sdk/README.md) and the [proxy](../docs/clients.md#the-proxy) fail over, and a retry never loses to itself | `client`, `sdk/conformance` | kept in the records, but for the times; the proxy was late in 642 of 778,822 calls |
| An empty, old or rolled-back disk [catches up](../docs/failures.md) unaided before it votes | the searches; the simulation | kept in the records |
| After all machines lose power, they return unaided once [all five are back](../docs/failures.md#a-group-waits-after-reboots) | the same | kept in the records |
| [Members](../docs/members.md) change under load, also through a reboot, and no answer does | the same | kept in the records |
| An [export](../docs/backup.md) holds, once, all that was told before it | `verdict check --export` | kept in the records |
| A slot that was decided twice is found, and refuses | `audit/run conflict` | kept in a probe |
| [`once`](../docs/once.md) runs once, and each takeover has its own number | `sdk/conformance`, `audit/run packages-once` | kept while callers and nodes were killed |
| An [upgrade](../docs/members.md#upgrading) from 0.1.0 changes no answer | `audit/run upgrade` | kept in a record, through kills, reboots and emptied disks |
| Listings, [rights and limits](../docs/security.md), exit codes, `vouch`, alerts and packaging | `test/claims`, `sdk/conformance` and their authors' tests | their tests passed, but for the known issues |
| Every figure of speed | | **not audited** |
| The [Helm chart](../docs/deploy.md#kubernetes) | its pods, run as processes | **never run on Kubernetes** |

## Not always kept

All of this concerns time alone. **For thousands of decisions a second over TLS, give each node four cores or more,** prefer the Go client
or the [proxy](../docs/clients.md#the-proxy) to HTTP/1.1, and [give up on a node](../docs/clients.md#writing-your-own-client) after 3 s. These scenes missed deadlines. The breaches in brackets
are in doubt, since the recorder stalled or could not send them:

| scene | owed, and late or refused | the same, of an impaired majority | over 2 s at a node | over 2 s at the proxy |
|---|--:|--:|--:|--:|
| `two-rollbacks-long-pause.all` | 0 | 0 | 353 | 0 |
| `fresh-seed.all` | 0 | 0 | 70 | 4 |
| `frozen-majority` | 0 | 0 | 4,439 | 0 |
| `frozen-majority.http2` | 11,732 | 0 | 20,196 | 0 |
| `regions-power-loss` | 215 | 0 | 215 | 0 |
| `regions-cut-off.all` | 0 (and 5) | 0 | 0 | 0 |
| `slow-disks` | 0 | 2,703 | 2,524 | 0 |
| `seed-3` | 0 | 3 | 8,200 | 0 |
| `surge.all` | 0 (and 204,297) | 0 | 4,055 (and 20,338) | 112 (and 101) |
| `freeze-one-8s.all` | 0 | 0 | 37 | 0 |
| `freeze-three-8s.all` | 13,457 | 0 | 8,057 | 123 |
| `freeze-three-20s.all` | 13,782 (and 47,602) | 0 | 19,158 (and 29,534) | 403 (and 16,107) |

In 7 scenes the recorder could not send all of its load, so more might have been missed. It stalled more than at `1b6b1bd8`, where 85,654 misses were certain and 120,750 in doubt,
so the smaller count is no sign of a gain. Two misses fit no known issue exactly:

- **`fresh-seed.all` (seed 947958) was late with no freeze just before.** After all five had lost power, calls took up to 2.6 s at nodes whose cores were full, and 2.03 s at the proxy.
  During a cut, four refusals took up to 2.12 s. None of these was owed an answer.
- **In `regions-cut-off.all`, five calls through the Go client took 2.01 s** as the cut began. Other work was writing 800 MB a second to the disk just then, and the recorder stalled too.

The [known issues](../docs/known-issues.md) say what to do about the others. Those who wrote the code also found these, which the audit did not repeat.

- **A surge of callers that speak only HTTP/1.1,** to four times the peak at nodes of one core, has waits of up to 1.8 s on a quiet machine, and
  [late proposals](handshake-storms.md#what-remains) on a busy one (`TestKnownIssueASurgeInHTTP1IsLate`).
- **At twice its capacity** a cluster can serve half of that capacity or less, and [take over 2 s to recover](admission.md#twice-capacity-with-tls).
- **A few simulated runs** [miss promise 4](../docs/checker.md#simulation), when rebooted nodes wait for a fifth whose store is slow to open.
- **Slow disks.** Promise 4 holds only while a majority is [quick enough](../docs/promises.md#how-slow-is-still-up): flushes of up to 250 ms. At 450 ms with a
  node down, about 3% of proposals got no decision while a call had only 1.5 s. It now has 1.85 s, and [one run at a light load](bugs/one-deadline.md) missed none.

## An older audit, on separate machines

**This is of `ca07c5e` (5 January 2027), before the fixes since 0.1.0, and has not been repeated.** Its records held no wrong answer, but it did not play the faults
that later gave them. Each cluster held five million slots, and was offered the peak with mutual TLS. The callers waited 10 s for a node, tried three times, and never avoided a failing one.

| servers | faults | decisions | wrong or lost | owed an answer, and late or refused |
|---|---|---|---|---|
| five of two cores | cuts; loss of power to one, three and all five, also on hung disks; freezes of one and of three; two machines rolled back; an old and an empty disk | 1,634,975 | 0 | **118,867** of 4.8 million |
| five of four cores | the same | 1,459,487 | 0 | **5,538** of 4.0 million |
| six of two cores, in three regions | a region is lost and returns, and home rules change; a dead machine is replaced, while three others and its successor fail; three fail again | 982,338 | 0 | **9,429** of 2.9 million |

With no fault, the five of two cores were 72% busy. A proposal's p50 and p99 were then 12 and 50 ms through the Go client, 17 and 66 over HTTP/1.1,
and 19 and 80 over HTTP/2. On four cores they were 7 and 20, 10 and 25, and 11 and 26. [The journal](auditing.md#the-seventh-audit) has every miss.

Those are 2.5% of the owed answers on five nodes of two cores, and 0.14% on four cores. Every cluster recovered by itself, under load. These were missed:

| after | on two cores | on four |
|---|---|---|
| one node was frozen for 6 or 8 s, alone or while others were down | 1,200 to 5,100 each time, for up to 16 s after it woke; nearly all in HTTP/1.1 | 0 |
| three were frozen for 8 s | 13,627, for 14 s; all in HTTP/1.1 | 1 |
| three were frozen for 20 s | **97,280,** for 28 s; in the first 11 s also 26,432 in HTTP/2, gRPC, the Go client and the proxy | **5,537,** for 10 s; all in HTTP/1.1 |
| two were killed, or came back | up to 1,328 refusals, or up to 266 waits of 2 to 4.3 s | 0 |
| a lost region returned | 2,792 in HTTP/1.1, at nodes of the other regions, for 10 s | not played |
| cuts and losses of power | 216 refusals by the proxy, after all five had lost power on hung disks | 0 |

A caller in HTTP/1.1 may wait its whole 10 s, since each needs a connection and [a woken node has thousands to accept](../docs/architecture.md#answering-in-time).
A node that has just woken or started also takes over 2 s for some requests that are not yet owed an answer, in HTTP/2 too. After the longest freeze
`/readyz` failed on two cores as well.
