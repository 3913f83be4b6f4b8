# Late after a freeze: the recorder or the nodes?

In a model-run test of the deadlines, eight of the 24 scenes of `audit/run time` did not pass, and most of their missed answers were in doubt: the recorders were full.
**With every request sent, two of the eight pass, and six are late beyond doubt, at nodes whose one core is full.** Nothing in the nodes was changed for this.

## What the recorders lacked

- **Files.** A process may have 20,000, and a freeze at the peak leaves more callers waiting. `verdict chaos --senders N` deals the same plan's requests out to N processes, and judges them as one record.
  Each has its own connections, Go client and proxy. Separate runs with `--record` would not do, since they can neither share one plan nor play its faults.
- **Ports, we think.** In the long freeze, 5.5 of the recorders' seven cores had gone to the kernel, which searches slowly for a local port once half are taken. A scene's namespace now has twice as many. We did not measure that apart.
- **Cores.** Eight senders on seven cores filled them at each thaw, and stalled for 12 s in all. They now share the threads out, collect less often, and get the cores beyond twelve. With thirteen they did not stall.

## The eight scenes

The rates, the nodes and the limits are as before, but `freeze-three-20s` has ten recorders and seeds in place of four. Each figure is one run, with the breaches in doubt in brackets. *Before* is 0.2.0 on twelve cores; *now* also has this release's other fixes.

| scene | owed and missed, before | unsent, before | cores now | owed and missed, now | over 2 s at a node, now | overflows of the nodes' backlogs |
|---|--:|--:|--:|--:|--:|--:|
| `frozen-majority.http2` | 0 | 52,981 | 12 | 0 | 0 | |
| `frozen-majority.go` | 0 | 58,941 | 12 | 0 | 0 | |
| `freeze-one-8s.all` | 0 | 0 | 12 | 0 | 18 | 6,393 |
| `frozen-majority` | 0 | 189,989 | 18 | 0 | 4,040 | 470,274 |
| `seed-3` | 0 | 0 | 18 | 587, of an impaired majority | 6,819 | 12,325 |
| `surge.all` | 110,976 (74,948) | 74,948 | 18 | 327 | 327 | 282 |
| `freeze-three-8s.all` | 6,311 (4,100) | 0 | 18 | 6,750 | 795 | 95,278 |
| `freeze-three-20s.all` | 166,739 (156,132) | 87,279 | 18 | 26,346 (10,522) | 14,232 (10,118) | 699,242 |

No request was left unsent. In the last, the recorders were full for a second at the thaw.
First tries on twelve cores left doubts: `frozen-majority` missed 3,649 (3,649) and `surge.all` 289 (270), and `seed-3`, without senders, left 2,664 unsent.

## What is full

We sampled each core and the kernel's counters every second, and profiled the first seconds after the thaws of the `freeze` scenes. The plain peak takes 65 to 80% of a node's core.

- **After a freeze** the woken nodes are 1% idle, while the recorders mostly have a quarter to a half of their time to spare. TLS handshakes take 42% with one node frozen, 38% with three, and 28% after 20 s;
  requests in HTTP/1.1 take 16 to 20%. Three stay full for 8 s after the short freeze, and 12 s after the long one. In `frozen-majority` it is 3 s, so no owed answer is missed.
- **In the surge** all five cores are 95 to 100% busy for its five seconds. Most late calls began in its first second, and they are about as many as the dials that the kernel dropped.
- **`seed-3`** has two causes. Links lose 5% of their packets while two nodes are 267 ms away: calls are refused at their deadline, and one node's core is full for 5 s.
  Then nodes are paused and restarted several times a second, and each returns to a crowd that fills its core. We did not profile it.

We found no needless wait in the nodes. The job `known-scenes` plays each scene that fails.

## The other scenes

Fourteen were played on twelve cores, without senders, and twelve passed; `far-outage` and `seed-1` were not played. Two that had passed with 0.2.0 were late, as both kinds of fault have been in earlier audits.

- **`regions-power-loss`** missed 542 of 327,344 owed answers, all at one node, whose core was full for 5 s while the other two had a quarter to spare. Played again on the same cores, 0.2.0 missed 1,082.
- **`three-return`** had 74 calls over 2 s, none of them owed. They too were all at the one node whose core was full. A second run, by its script, had none.

`TestKnownIssueCallersInHTTP2AreLateAfterALongFreeze` left 105,729 requests unsent, and so judged nothing. With six senders it shows its issue: no owed answer was missed,
but 1,238 of 345,503 calls to nodes took over 2 s, and 4,825 (4,092) of 297,800 to the proxy. We did not trace those.

## Four cores a node: not shown to be enough

Three nodes had four cores each, and two were frozen for 8 s at the peak.

| the recorders had | owed | missed | |
|---|--:|--:|---|
| six cores | 386,295 | 47,610 (47,610) | They were full, 59% with handshakes, while the woken nodes were 36% idle. |
| those, and what the nodes left idle, in ten processes (`four-cores.all`) | 357,716 | 56 (56) | They stalled for 4.8 s in all. |

So four cores miss far fewer than one, and none beyond doubt, but that is no pass. The pages now say so. A fair run needs some 24 cores.
A tenth of the recorders' time went to reading their certificate's file again at each handshake, which is not mended.
