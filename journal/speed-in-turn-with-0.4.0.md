# Speed, in turn with 0.4.0

**The two goals for a healthy cluster's tail are met. Twice PostgreSQL's rate is missed, at 1.3 to 1.8 times, and a starved node's 100 ms was met in one run of three.** No answer was wrong, missed or late in any run.

## The method

0.4.0 (`8837d4f1`) and `ac0999af` ran in turn, three times each, on a quiet virtual machine of 32 cores (AMD EPYC). No run was repeated or left out. There were three series, each on a fresh machine: `compare`; the crowd and the starved node; and the rest.
Each build was made as a release is, with its own profile, and was driven by its own Go client and generator. Five nodes had a core each, and the load had seven. Every link had TLS. PostgreSQL 18.6 is conda-forge's build.

    CGO_ENABLED=0 go build -trimpath -pgo deploy/release/verdict.pgo -o verdict ./cmd/verdict

    # each after: taskset -c 0-11 go -C bench run . compare --rounds 1 --only verdict,postgres-shards,postgres
    --test peak --warm 1s --length 4s
    --test latency --rate 30000 --warm 5s --length 6s     # and Verdict alone, with --data /dev/shm

    # each after: taskset -c 0-11 ./verdict bench --go-client --tls --pin --data /dev/shm
    switch --connections 3500                             # and on the disk, where the new build had --by-second
    starved.json --rate 12000
    dead.json
    peak-kill --duration 15s
    forty-racers --duration 10s
    regions --duration 10s

`starved.json` is 15 s of `switch`. Two nodes are dead from 1 s to 10 s, and a third has six busy loops beside it from 1.1 s on. `dead.json` is 8 s of `flat-random`, with node 0 killed at 0.1 s.
The driver of `compare` now makes less garbage (`748fe834`). So the new driver and client also called 0.4.0's nodes (`--binary old=PATH`), just before the new ones. Those rows say "old nodes".

## Every run

Waits are the proposals', in ms. Each cell has its runs in order, and PostgreSQL's are those made beside that column's build. In a run marked \* the host kept the cores waiting.

| | 0.4.0 | now | goal | met? |
|---|---|---|---|---|
| **Flat out, against the best PostgreSQL in the same run** | 1.27, 1.40, 1.49 | 1.74, 1.33, 1.83 | 2 times | **no** |
| old nodes | | 1.53, 1.52, 1.54 | | |
| thousand a second: Verdict | 133, 197, 197 | 214, 162, 196 | | |
| old nodes | | 189, 186, 165 | | |
| PostgreSQL, five shards | 105, 141, 132 | 123, 122, 107 | | |
| PostgreSQL, one primary | 84, 87, 88 | 87, 81, 87 | | |
| µs of processor for a name: Verdict | 37.1, 25.1, 25.1 | 23.2, 30.4, 25.3 | | |
| old nodes | | 26.3, 26.5, 29.9 | | |
| PostgreSQL, five shards | 46.5, 34.6, 36.7 | 39.3, 39.5, 44.8 | | |
| PostgreSQL, one primary | 29.9, 28.4, 27.2 | 27.6, 30.9, 28.2 | | |
| **30,000 a second, in memory: p99** | 3.9, 5.0, 2.9 | 1.9, 1.8, 2.0 | 3 | **yes** |
| old nodes | | 2.5, 2.2, 2.4 | | |
| p50 | 1.09, 1.11, 1.07 | 1.02, 1.02, 1.05 | | |
| old nodes | | 1.06, 1.05, 1.04 | | |
| **30,000 a second, on the disk: p99** | 4.9, 4.9, 5.1 | 3.4, 3.7, 3.6 | | |
| PostgreSQL, five shards | 7.5, 7.2, 7.6 | 7.0, 6.9, 7.1 | | |
| PostgreSQL, one primary | 7.7, 6.5, 6.4 | 7.1, 7.1, 6.7 | | |
| p50: Verdict | 2.0, 2.0, 1.9 | 1.9, 2.1, 1.9 | | |
| PostgreSQL, five shards | 4.2, 3.8, 3.5 | 3.5, 3.6, 3.6 | | |
| PostgreSQL, one primary | 3.1, 3.2, 2.8 | 3.2, 3.2, 3.3 | | |
| **3,500 clients, in memory: p99** | 7.6, 6.8, 6.4 | 3.8, 3.9, 4.3 | 7 | **yes** |
| p50 | 3.6, 3.4, 3.2 | 2.2, 2.2, 2.5 | | |
| µs a decision | 226, 205, 197 | 248, 248, 269 | | |
| **3,500 clients, on the disk: p99** | 7.2, 6.7, 6.9 | 6.2, 6.0, 6.1 | a measured cause | in part |
| p50 | 4.3, 4.1, 4.1 | 3.1, 3.1, 3.2 | | |
| µs a decision | 263, 247, 244 | 328, 326, 332 | | |
| **A starved node: p99** | 229, 270, 443 | 57, 331, 133 | 100 | **in one run** |
| late proposals | 0, 0, 0 | 0, 0, 0 | none | **yes** |
| p99 of the second in which the faults begin | 283, 191, 221 | 264, 594, 334 | | |
| p99 of the worst later second | 268, 319, 489 | 28, 122, 50 | | |
| longest wait | 329, 348, 528 | 420, 782, 516 | | |
| **Flat out with a node dead, thousand a second** | 92\*, 103\*, 188 | 90\*, 189, 164 | no slower | not shown |
| p99 | 77\*, 65\*, 37 | 90\*, 39, 48 | | |
| **`peak-kill`: p99** | 19\*, 17\*, 1.2 | 15\*, 1.2, 1.2 | no slower | yes, in calm runs |
| longest wait | 55\*, 51\*, 8.1 | 43\*, 5.5, 22 | | |
| **`forty-racers`: p99** | 9.5\*, 1.9\*, 1.5 | 8.6\*, 1.7, 1.4 | no slower | yes, in calm runs |
| **`regions`: p99** | 113\*, 32.3\*, 33.2 | 52\*, 34.3, 33.8 | no slower | not shown |
| p50 | 37.7\*, 30.8\*, 30.9 | 35.4\*, 30.9, 31.0 | | |

## A crowd's slow seconds on the disk

| the new build's seconds | how many | their p99s, ms | the slowest sync was within |
|---|--:|---|---|
| without a collection | 80 | 4.8 to 7.5 | 6.4 or 12.8 ms |
| with one or more | 10 | 6.5, 6.9, 9.0, 9.0, 12, 12, 13, 13, 14, 17 | 25.6 or 51.2 ms |

**Every second over 8 ms had both a collection and a slow sync, and no sync was slow without a collection.** A sync's time includes the flusher's wait for the core, so the collection is the likely cause of both ([rounds-on-time.md](rounds-on-time.md#on-a-shared-disk)).
Nothing else used this disk, and neither build met the p99s of up to 321 ms that were seen before. So their cause is still not measured.

## What the figures do not show

- **That the peak rose.** The medians are 197 and 196 thousand a second. The new nodes made 1.14, 0.87 and 1.19 times as much as the old ones in the same run. The median ratio to PostgreSQL rose since its shards were slower in the new build's runs. Twice their median would take about 20 µs a name.
- **That the nodes met the goal at 30,000.** The old nodes meet it too under the new driver and client. The new nodes take off a further 0.4 ms or so. The disk's row has no such control, and the driver's part was not timed apart from the client's.
- **That a crowd's shorter waits are free.** They cost a fifth more processor time in memory, and a third more on the disk, where only the new build had its metrics read each second. [That trade was chosen.](rounds-on-time.md)
- **That a starved node's onset got better.** The later seconds did, but the first was worse in two runs of three, and it [decides the p99](a-slow-node-only-votes.md#what-stands-in-the-way). 0.4.0 had nothing late here either, so this scene does not test that mend.
- **That nothing is slower with a node dead, or across regions.** In the last series the host kept the cores waiting for 122, 66 and 1.3 s in 0.4.0's runs, and for 115, 1.8 and 3.1 s in the new build's; in the other series, for under 0.4 s.
  So 0.4.0 has one calm run. Flat out with a node dead, the new build equalled it once and was 12% slower once. In `regions` the medians are equal, but the new p99s are 0.6 to 2 ms above 0.4.0's two best.
- **Separate machines, or a full store.** All of this is on loopback with one disk, for 30 s at most, and every store starts empty.

## A dead node and regions, on a calm host

Since the host had disturbed those rows, `6e2ec170` ran five more times in turn with 0.4.0, with `regions` for 8 s. The cores waited for under 0.1 s in each run. Neither is slower.

| | 0.4.0 | now |
|---|---|---|
| flat out with a node dead, thousand a second | 128, 189, 183, 176, 193 | 184, 187, 213, 187, 212 |
| its p99 | 66, 42, 41, 48, 40 | 45, 46, 34, 40, 35 |
| `regions`: p99 | 32.6, 33.0, 32.7, 32.2, 32.3 | 33.2, 32.6, 32.1, 32.5, 32.3 |

## A crowd beside a starved node

Of ten nodes, two of one set are dead and a third has thirty busy loops beside it. Then 1,500 new Go clients send that set 600 proposals a second. Three runs of each build were played side by side, on ten cores each, and 0.4.0's came first.
From 10 s to 30 s after the faults, 49, 42 and 52% of those proposals were in time with 0.4.0. All were in each run of the new build, which lacked only `6e2ec170`.
