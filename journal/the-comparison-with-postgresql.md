# The comparison with PostgreSQL

**Problem.** Verdict had been compared only with etcd, which decides a fifteenth as much on one core. That says little about how fast Verdict could be.
A trial put five other systems behind one driver: five nodes of one core, mutual TLS, and three flushes of five. Its runs were few and short, on a busy machine.

| in the trial | best rate, as a multiple of that of `b3510931` | kept in `bench/` |
|---|---|---|
| PostgreSQL 18.6, batched, five shards | 1.1 to 1.2 | yes, as the reference |
| the same, one primary | 0.9 | yes |
| the same, one statement a call | under 0.1 | yes, since that is what applications do |
| Valkey 9.1, batched, five shards | 1.5 | yes, though its fail-over can lose confirmed writes |
| Dragonboat 4 with Pebble | 1.1 to 1.2 | no: it is a library, and the server was our own |
| MongoDB 8.3 | 0.5 | no |
| NATS 2.15 | 0.4 | no |

**Choice.** That driver replaced the comparison with etcd, whose adapter had 380 lines and most of the module's dependencies.
With it went the running of whole workloads in turn; `verdict bench --binary` still runs one on any binary.

## What makes it fair

- **Waiting calls share a round trip,** as in Verdict's client. That is worth over tenfold to PostgreSQL.
- **Pools are small.** The sizes for `peak` are the trial's. Under a paced load, one or two connections gave the shortest waits there. They have not been tuned again at 30,000 a second or more; `--conns` tries others.
- **PostgreSQL's log files are made before the load,** as on a server that has run for a while. Sequential scans are off, or a plan for the empty table is kept.
- **Its standbys look for a lost primary every 100 ms.** With the default of 5 s, a primary that was down for half a second answered nothing for five.
- **Valkey's `WAITAOF` covers only a connection's own writes.** A `SET NX` that loses writes nothing, so it is followed by a write that does.
- **The timed load has no rivals,** except in `kill`, since one lost race makes a whole batch of PostgreSQL read its winners.

## Forcing the gap between batches

On fifty machines a node's batches were 2 ms apart. On loopback a node fills its core with smaller ones, so a saving does not show in its processor time.
`verdict bench --gap 2ms` forces that gap through an environment variable, since a flag of `serve` would invite its use in service.
It is refused beside `--binary`, since an older binary would ignore it without a word. To measure an older commit, apply this change to it.
