# Sending the packages' calls to their slots' nodes

## The problem

The packages for Python, Node and Java sent each call to the endpoint with the fewest calls in flight. At fifty nodes, 98% of their proposals were then passed on to the slot's home.
On fifty machines at the target's rate, HTTP/2 calls to any node had a p50 of 49 ms and a p99 of 273. The Go client, which goes to the home, had 12 and 78.

## The options

| | |
|---|---|
| A header in each answer names the better node. | Most slots are asked about once, so the hint comes too late. |
| A table from the buckets of one hash to nodes | One hash gives only the group. A replica that is not the home still passes a proposal on. The home comes from a second hash, and neither may change. |
| Each package parses the cluster's map. | The map's format, the shuffle and the home rules would be written three more times. |
| **A node hands out two lists, and a package has only the two hashes.** | One list has each group's nodes, and the other the 120 rankings of five seats. A third names the nodes to avoid. |

Only the last was built (`server/placement.go`, and a file in each package). XXH64 and FNV-1a are written out in each language, since no standard library has them. In Python they take 11 µs for a name of 34 bytes.

- **A package connects to nothing new.** `/readyz` says which node a connection leads to. Behind a balancer that adds `X-Forwarded-For` or the like it does not, and neither does a node of 0.3.0. The gain therefore needs all nodes among the endpoints.
- **Stand-ins need no rule of their own.** They follow the calls, and the package takes the first node in the ranking that the nodes do not avoid.
- **The table is polled,** once in 64 calls and at most once a second, so answers need no new header. Unless the map has changed, the reply has only the nodes to avoid.
- **A node with over twice the others' calls in flight, and 8 more, is passed over.** Otherwise a frozen home would take all its calls until a hedge was answered, and use up the budget of hedges.
- **Home rules are left out.** With any rule the node gives no rankings, and a proposal goes to a near replica.
- **Batches still go whole to any node.** Split by home, a part of 1,000 calls would become fifty requests, and a request costs a package 20 to 30 times what a call in a batch does.

## What it gained

Fifty nodes with TLS and one client shared twelve cores of a busy machine, on loopback, with data in memory. Every node was an endpoint. The old and the new package took six turns each on one cluster:
a second at 700 proposals a second, and a second with 64 callers. Each cell is before and after. Waits are over all turns, and the rest are medians. Every answer was right.

| | hops for a call | p50, ms | p99, ms | nodes' µs for a call | calls a second |
|---|---|---|---|---|---|
| Python, asyncio | 0.98, 0 | 3.1, 2.5 | 5.7, 5.2 | 5,380, 5,190 | 2,010, 2,450 |
| Node | 0.98, 0 | 2.9, 2.6 | 8.7, **11.9** | 5,960, 5,550 | 2,700, 3,100 |
| Java | 0.98, 0 | 2.6, 2.4 | 11.5, 8.2 | 5,240, **5,960** | 5,710, 6,120 |

The hop is gone, but on loopback a hop is cheap. The nodes' time is nearly all that of fifty quiet processes waking, and its differences here are within the noise, as are those of the p99.
**It has not been measured on fifty machines,** where the hop cost so much.

`BenchmarkPlacement` starts a cluster for each run, and so is noisier. These are its three runs in turn at twenty nodes and 1,000 calls a second. Python still surveyed all nodes for each call.

| | p50, ms: before | after | nodes' µs: before | after | calls a second: before | after |
|---|---|---|---|---|---|---|
| Python, asyncio | 4.1, 3.6, 3.8 | 4.1, 3.7, 3.4 | 4,240, 4,090, 4,100 | 4,000, 4,010, 3,940 | 2,680, 2,530, 2,480 | 2,110, 2,160, 2,640 |
| Node | 5.1, 3.4, 3.4 | 3.0, 2.9, 3.1 | 4,500, 4,300, 4,300 | 4,020, 3,920, 3,890 | 2,620, 3,500, 3,260 | 3,680, 4,040, 3,780 |
| Java | 4.5, 4.1, 2.9 | 3.0, 3.1, 4.0 | 4,200, 4,100, 3,900 | 3,660, 3,760, 3,320 | 3,040, 4,010, 3,640 | 4,780, 4,310, 4,080 |

At fifty nodes it showed no gain beyond its noise. The p50 of Node went from 3.3 and 4.3 ms to 2.8 and 5.4, and Java's from 3.6 and 3.5 to 2.9 and 6.3.
Python's, as it is now, went from 3.2, 4.2 and 5.5 to 7.1, 4.2 and 3.2.

## What failed

- **Placing alone made a busy Python client slower,** by about a tenth. Besides the hashes, its calls probably share fewer writes: the node that had just answered several calls used to get the next several.
  But each call also looked after every connection, which a placed call does not need. That is now done every 20 ms. Python's gain in calls a second above is of both changes together.
- **At five nodes it gained nothing** in Python, the only one tried. The p50 was 3.0 ms against 2.5 and 2.6, and the nodes' time was the same. So calls are placed only among six nodes or more.
