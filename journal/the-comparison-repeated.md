# The comparison, repeated on the rebuilt data path

**Problem.** The published comparison with etcd was of `893a446`, before [the data path was rebuilt](the-rebuilt-data-path.md). Its flat-out load counted its names up,
which flatters a sorted store, and as deployed it had no load that etcd could carry.

## The series

Each series had a fresh virtual machine of 32 cores, and ran the two commits in turn, three times, with no warm-up. The new commit was built with the release's profile.
It made the load for the old nodes too, through its own Go client. The last column is how long the machine's cores waited for their host in each round.

| series | new | old | what ran | seconds waited: new; old |
|---|---|---|---|---|
| 1 | `29f626cf` | `d01b7dfa` | [the first table](#the-published-figures-of-020), but for the dead node and the connections | **115**, 2, 2; 4, 7, 5 |
| 2 | `6a4bb391`, and etcd | `1b129bd` | 500 slots a second as deployed, and then plain text | **50**, 7, **321**; 5, 2, 0 |
| 3 | `cbc73009`, and etcd | `d01b7dfa` | the dead node, the connections, and [the peak as deployed](the-last-comparison-with-etcd.md#as-deployed) | all under 0.4 |
| 4 | `cbc73009`, and etcd | `1b129bd` | plain text again | **154**, **135**, 0; **79**, **55**, 0 |

In series 2 the host was busy during two rounds of etcd and the new commit, and during none of the baseline's. Its figures in plain text:

| | etcd 3.7 | Verdict, HTTP | Verdict, Go client | [baseline](baseline.md), HTTP |
|---|---|---|---|---|
| `peak`, proposal p50, ms | 4.7 (4.1–26) | 1.5 (1.5–14) | 1.3 (1.3–8.3) | 3.7 (3.5–4.4) |
| `peak`, proposal p99, ms | 10.9 (9.6–76) | 2.6 (2.4–41) | 2.2 (2.1–39) | 11.1 (8.4–15) |
| `peak`, read p99, ms | 12.9 (11.4–90) | 1.8 (1.7–28) | 1.7 (1.6–34) | 4.4 (2.9–4.4) |
| `peak-kill`, proposal p99, ms | 2,009 (1,419–2,072) | 51 (5.1–163) | 18 (2.7–32) | 10.4 (7.3–48) |
| longest time with no decision, ms | 1,323 (1,224–1,430) | 20 (5.1–33) | 12 (5.8–44) | 8.0 (4.5–13) |
| `flat-random`, decisions a second | 23,000 (16,800–28,200) | 53,300 (34,100–62,800) | 124,800 (76,800–141,100) | 21,700 (17,400–22,400) |

Series 4 repeated that, and its host was busy during two rounds as well:

| | etcd 3.7 | Verdict, HTTP | Verdict, Go client | baseline, HTTP |
|---|---|---|---|---|
| `peak`, proposal p50, ms | 15 (4.0–19) | 11 (1.4–12) | 2.3 (1.2–3.3) | 7.9 (3.4–14) |
| `peak`, proposal p99, ms | 34 (9.5–200) | 40 (2.6–167) | 8.3 (2.0–24) | 35 (7.0–127) |
| `peak`, read p99, ms | 44 (11–230) | 27 (1.7–110) | 6.5 (1.5–18) | 13 (2.7–47) |
| `peak-kill`, proposal p99, ms | 2,013 (1,092–2,061) | 29 (6.1–43) | 6.6 (3.6–6.7) | 58 (11–206) |
| longest time with no decision, ms | 1,348 (939–1,404) | 11 (9.2–17) | 6.7 (5.2–8.2) | 15 (7.4–51) |
| `flat-random`, decisions a second | 22,900 (20,000–27,900) | 54,100 (53,100–55,700) | 132,100 (130,400–136,300) | 12,300 (8,700–19,900) |

The manual gives the round of each series in which the cores waited least. Both meet every aim against etcd in the last table below. On a busy host the aims for the tails were not always met.
Those for throughput were met in all six rounds: 1.9 to 2.8 times etcd's over HTTP, and 4.6 to 6.8 times through the Go client.

## The aims against `d01b7dfa`

| by the medians | aim | result |
|---|---|---|
| the peak's p99 | half | 0.37: met |
| single `PUT`s in HTTP/2 | four times | 4.2: met narrowly. The three pairs gave 2.6 (on the busy host), 4.4 and 3.3 |
| the same with rivals, reads and mixed sizes | four times | 3.3: **missed** |
| the Go client | four times | 2.3: **missed** |
| batches | four times | 2.1: **missed** |
| batches on four cores | three times one core | 2.2: **missed** |
| p99 at 30,000 a second | under 20 ms | 14.6, 4.8, 7.1: met |
| the same, after a node dies and after it returns | under 50 ms | 14 and 18: met in every run |

Twice capacity was not run.

## The figures that these replace

As deployed, at `893a446`. `9d2984a` is the last build before HTTP/2. In all three rounds of `peak-kill` etcd had no leader to kill.

| | etcd 3.7 | Verdict, HTTPS | Verdict, Go client | `9d2984a`, HTTPS |
|---|---|---|---|---|
| `peak`, proposal p50, ms | 48 (36–58) | **2.1** (2.0–2.1) | **1.3** (1.3–1.3) | 9.4 (8.8–9.5) |
| `peak`, proposal p99, ms | 3,115 (3,088–3,156) | **5.5** (5.1–5.7) | **2.7** (2.6–3.1) | 17.6 (15.8–17.8) |
| `peak`, read p99, ms | 3,172 (3,125–3,242) | **3.4** (3.1–3.5) | **2.0** (1.9–2.3) | 10.9 (9.8–10.9) |
| `peak-kill`, proposal p99, ms | no run | **27** (25–28) | **3.7** (3.5–4.6) | 36 (35–36) |
| `flat-out`, decisions a second | 5,800 (5,400–5,900) | **28,100** (26,000–29,400) | **49,500** (46,100–53,800) | 18,100 (17,100–19,800) |

In plain text on shared cores, on another machine. An aim is a multiple of etcd's figure.

| | etcd 3.7 | Verdict, HTTP | Verdict, Go client | aim | [baseline](baseline.md), HTTP |
|---|---|---|---|---|---|
| `peak`, proposal p50, ms | 4.8 (4.1–5.3) | **1.4** (1.4–1.9) | **1.2** (1.2–1.4) | | 3.8 (3.1–4.0) |
| `peak`, proposal p99, ms | 11.3 (8.4–14.7) | **2.6** (2.5–3.9) | **2.2** (2.1–2.5) | 0.4 ×: met | 8.9 (5.6–10.1) |
| `peak`, read p99, ms | 12.9 (10.3–17.6) | **1.7** (1.7–2.6) | **1.6** (1.6–1.9) | 0.3 ×: met | 2.9 (2.2–3.3) |
| `peak-kill`, proposal p99, ms | 2,006 (1,018–2,017) | **4.0** (3.4–4.8) | **2.9** (2.9–3.6) | 0.02 ×: met | 7.8 (6.5–8.9) |
| longest time with no decision, ms | 1,150 (1,061–1,532) | **3.6** (2.8–6.1) | **4.2** (4.1–4.3) | 0.1 ×: met | 5.6 (5.0–6.1) |
| `flat-out`, decisions a second | 28,200 (24,900–28,500) | **48,100** (40,900–48,500) | **77,300** (73,700–80,600) | 1.5 × over HTTP: met; 4 × through the client: **missed**, 2.75 × | 21,800 (19,200–23,300) |

## The published figures of 0.2.0

Five nodes with TLS have a core each, and the load has seven more (`taskset -c 0-11`) of a virtual machine of 32 (AMD EPYC). The last row uses all 32. The nodes share one disk, and start empty.
A build of disk format 4, from before the data path was rebuilt, and 0.2.0 ran in turn, three times. Each figure is the median, with the range. Every answer was checked, and none was wrong.

| | `verdict bench` | seconds | format 4 | 0.2.0 |
|---|---|--:|---|---|
| **A proposal's p99, in ms** | | | | |
| at 3,000 new slots a second | `peak --deployed` | 10 | 7.4 (5.8 to 8.1) | **2.7** (2.6 to 3.1) |
| at 30,000, through the Go client | `peak --pin --tls --go-client --rate 30000` | 8 | 171 (88 to 627) | 7.1 (4.8 to 14.6) |
| the same, after a node dies | `peak-kill`, likewise | 15 | 470 (305 to 925) | 14 (11 to 14) |
| and after it returns | | | timed out at 5,000 in two runs; 262 | 18 (17 to 18) |
| at 3,000, over 2,000 connections a node | `switch --deployed --http frames --connections 2000 --rate 3000` | 15 | 18 (13 to 58) | 2.6 (2.4 to 2.8) |
| **Thousand decisions a second, with random names** | | | | |
| single `PUT`s in HTTP/2 | `flat-random --deployed --http frames` | 15 | 24 (23 to 30) | 99 (61 to 99) |
| the same with rivals, reads and mixed sizes | `flat-mixed --deployed --http frames` | 8 | 18 (14 to 19) | 59 (49 to 64) |
| the Go client | `flat-random --deployed --go-client` | 10 | 42 (35 to 48) | 96 (90 to 123) |
| batches | `flat-random --deployed --http batch` | 8 | 46 (45 to 46) | 95 (49 to 98) |
| batches, with four cores a node | the same, with `--cores 4 --clients 8192` | 6 | 86 (86 to 87) | 212 (71 to 217) |

The dead node and the 2,000 connections ran on a second machine. Release 0.2.0 missed no request. Its lowest rates are all of one round, in which other tenants took processor time from the machine.
Runs this short count their first second, which is the slowest, and only the smaller merges of tables.

## Once more, on a machine that lost time

This was `61a60537` in turn with 0.3.0 and the peers, with `--warm 1s --length 3s`. The host stole much time in the first turn, some in the second, and little in the third. An empty cell is a rate that 0.3.0 did not reach.

| three turns | Verdict | 0.3.0 | PostgreSQL, five shards | one primary | Valkey, five shards |
|---|---|---|---|---|---|
| peak, thousands a second | 46; 119; 168 | 28; 63; 84 | 38; 88; 109 | 36; 60; 74 | 23; 77; 104 |
| p99 at 3,000 a second, ms | 55; 6.2; 2.8 | 88; 6.1; 4.3 | 60; 15; 5.2 | 44; 6.4; 3.3 | 53; 42; 34 |
| p99 at 30,000 | 71; 19; 6.8 | ; 24; 16 | 21; 14; 8.5 | 26; 11; 6.5 | ; 46; 44 |

The rate is 1.2, 1.4 and 1.5 times PostgreSQL's. **The p99 at 30,000 was not half of PostgreSQL's here, but equal at best,** unlike in [the runs with a longer warm-up](waits-that-a-node-adds.md) on another machine.
