# The last comparison with etcd

Five nodes of each system run in turn on twelve cores of a virtual machine of 32 (AMD EPYC). They share one disk, and start empty.
The commands below need a checkout of release 0.3.0, since [bench/](../bench/README.md) now compares with PostgreSQL and Valkey. [performance.md](../docs/performance.md) has separate machines.
Verdict's figures were taken for release 0.2.0, before [the fixes of 0.3.0](cost-of-the-fixes.md).

- `peak` is 3,000 new slots a second among 10,000 requests, with rivals, retries and reads.
- `peak-kill` is the same while one node is killed, and later returns. In etcd that node is the leader.
- `flat-random` has 2,048 callers propose random names as fast as they are answered. Its 3 s include few merges of tables.

A wait counts from when the request was due. In the first two tables each figure is the median of three runs, with the range. Every answer was checked: none was wrong, and none was missed.
The tables are from different machines, which differ by up to a third, so compare figures within a table.
[The journal](the-comparison-repeated.md) has every series, and the aims.

## As deployed

    go -C bench run . compare --cpus 0-11 --workloads peak:8s,peak-kill:9s,flat-random:3s

Each node has one core, and the load has seven more. Both systems require mutual TLS. Callers wait 3 s for a node and then try another; over HTTPS they use Go's stock client.
Verdict was built as releases are, with `go build -pgo deploy/release/verdict.pgo`, and given to each command as `--binary verdict=PATH`.

| | etcd 3.7 | Verdict, HTTPS | Verdict, Go client |
|---|---|---|---|
| `peak`, proposal p50, ms | 42 (38–42) | 1.5 (1.5–1.5) | 1.2 (1.2–1.3) |
| `peak`, proposal p99, ms | 3,127 (3,095–3,144) | 2.7 (2.7–2.7) | 2.0 (2.0–2.1) |
| `peak`, read p99, ms | 3,176 (3,123–3,178) | 1.9 (1.8–1.9) | 1.5 (1.5–1.7) |
| `peak-kill`, proposal p99, ms | 3,090, in one run | 23 (23–23) | 4.3 (3.3–4.4) |
| `flat-random`, decisions a second | 5,800 (5,300–6,500) | 72,200 (67,900–82,000) | 110,700 (98,600–111,900) |

**The peak is more than etcd can serve on one core,** so its waits are those of an overload, and its p99 is the callers'
patience. In two runs of `peak-kill` no member said that it led, so there was none to kill. The next two tables have loads that etcd carries.
Beside a dead node, Verdict's figures for HTTPS include a pause of 20 ms that the benchmark's callers then made after a refused connection.

## As deployed, at a sixth of the load

`light` and `light-kill` are copies of `peak` and `peak-kill` with 500 new slots a second:

    sed 's/"rate": 3000/"rate": 500/' workloads/peak.json > /tmp/light.json
    sed 's/"rate": 3000/"rate": 500/' workloads/peak-kill.json > /tmp/light-kill.json
    go -C bench run . compare --cpus 0-11 --workloads /tmp/light.json:8s,/tmp/light-kill.json:9s --dir out/light

| waits in ms | etcd 3.7 | Verdict, HTTPS | Verdict, Go client |
|---|---|---|---|
| `light`, proposal p50 | 3.7 (3.1–7.1) | 1.3 (1.3–1.4) | 1.2 (1.1–1.2) |
| `light`, proposal p99 | 12.8 (11.6–24) | 2.2 (2.1–2.8) | 1.9 (1.8–4.8) |
| `light`, read p99 | 12.9 (9.7–32) | 1.3 (1.2–1.4) | 1.2 (1.1–2.0) |
| `light-kill`, proposal p99 | 3,049 (3,049–3,064) | 22 (22–24) | 10.7 (2.5–11.2) |
| longest time with no decision | 1,218 (1,113–1,551) | 15 (15–15) | 16 (12–17) |

Other tenants took processor time from this machine during two of the three rounds, which may have lengthened the waits of either system.

## With room to spare

    go -C bench run . compare --cpus 0-11 --plain --workloads peak:8s,peak-kill:9s,flat-random:3s --dir out/plain

Without TLS, and with the nodes and the load sharing all twelve cores, etcd carries the peak too. Callers try another node after
1 s, and Verdict's speak HTTP/1.1. The baseline is Verdict's first version.

Other tenants took much processor time during four of six rounds, so **this table has the two quiet rounds,** one from each of two machines.
In [the other four](the-comparison-repeated.md#the-series) the peak's p99 reached 200 ms in etcd, 167 over HTTP and 39 through the Go client.

| | etcd 3.7 | Verdict, HTTP | Verdict, Go client | [baseline](baseline.md), HTTP |
|---|---|---|---|---|
| `peak`, proposal p50, ms | 4.1; 4.0 | 1.5; 1.4 | 1.3; 1.2 | 3.7; 3.4 |
| `peak`, proposal p99, ms | 9.6; 9.5 | 2.4; 2.6 | 2.1; 2.0 | 15.1; 7.0 |
| `peak`, read p99, ms | 11.4; 10.9 | 1.7; 1.7 | 1.6; 1.5 | 4.4; 2.7 |
| `peak-kill`, proposal p99, ms | 2,009; 2,013 | 5.1; 6.1 | 2.7; 3.6 | 7.3; 10.8 |
| longest time with no decision, ms | 1,430; 1,404 | 5.1; 9.2 | 5.8; 5.2 | 4.5; 7.4 |
| `flat-random`, decisions a second | 28,200; 27,900 | 62,800; 54,100 | 141,100; 132,100 | 21,700; 19,900 |

Under the fault etcd's p99 is [one or two of its callers' timeouts](measuring.md#the-retry-policy-decides-etcds-figure), as its election falls.

## Where Verdict falls short

- **On separate machines waits are several times as long,** and [longer again in HTTP/2 or over many connections](../docs/performance.md#on-fifty-machines). Etcd was not run there.
- **A node's death shows over HTTPS.** As deployed the p99 is then eight to ten times the healthy one, and we have not traced why.
- **An HTTP request that is sent to a frozen node** waits for its caller's own timeout. The Go client, the
  [client packages](../sdk/README.md) and [the proxy](../docs/clients.md#the-proxy) hide that.
- **Callers in HTTP/1.1 can outrun a node** with their handshakes: see [what is not always kept](../docs/promises.md#not-always-kept).

Races, two nodes failing, twice capacity and machines of one core were compared only
[on earlier designs](the-main-job-step-by-step.md#the-last-comparison-before-http2).
