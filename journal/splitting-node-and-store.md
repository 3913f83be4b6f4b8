# Splitting the node and the store

**The problem.** `node` had 7,894 lines and `store` 6,336, each with four concerns. The data path, the large store and the moves of
seats are all to be rebuilt in them. Any function could reach any other, so none could be rebuilt alone.

**How it was cut.** The type checker listed every name that a proposed part used from another. For the first plan (calls, host, members, and status in `admin`) that gave
over 300 names, in both directions between every two parts.

| option | what the list showed |
|---|---|
| status and advice in `admin` | They read some 30 private names of a group, mostly under its lock. They stay in `host`. |
| the map's whole life in `members` | `host` follows the map, and the end of a change asks `host`: a cycle. So `gossip` lies below `host`, and `members` above. |
| the outbox in `node` | Every part writes to it, so each would need an interface on the hot path. It lies at the bottom, in `mesh`. |

What still leads upwards is `host.Calls` with three methods, and two functions: who answers, and how a map is decided.

In the store, `evidence` has one pure `judge(facts)`, and opens no database. `failstop` is the file system as Pebble sees it, and `tables` treats its tables as plain files.

**What went wrong.** Both cuts were made by script, so that they could be made again on a newer commit. One rename also changed the string `LINEAGE-`, which names files on disk.
Reading the diff found that, and a comparison of all string literals before and after found no other. One call was lost, which removes old notes. No test failed, and staticcheck found the unused function.
The simulator found a third slip at its first seed: the judge took the boot id from another copy of the options than the counter did.

**The second cut of `host`.** It had grown to 5,773 lines, and kept 4,150. `copying` took 1,460, and calls back through three interfaces, none of them on a decision's path.
A group holds its `copying.Group` by value, so a proposal reads the same memory as before. `diagnosis` took 480. It needs no callback into a group, since it is handed a view of one that is locked already.
Retry timing stayed, since it runs for every request. So did the ingestion of a table, which shares its locks with the flusher and the look-ups.
