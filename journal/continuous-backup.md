# Continuous backup, and a restore that lets nobody in

The only backup was a full export. All that was decided after its start could be decided again, and nothing kept a client
out of the new cluster while the import ran. The manual just said "import before any client can reach it".

## The folder

The feed already gives every decision, a cursor, and a time up to which it is complete. The question was how to store
that so that `cp` can run at any moment. Only the last option was built.

| option | why not |
|---|---|
| one growing file, with a cursor file beside it | A copy may take the cursor after the data, and then claims what it lacks. A cut file looks like one that is being written. |
| immutable segments, and a manifest | The manifest of a copy is newer than its listing, so sound copies would often look damaged. |
| one immutable segment a second | 31 million files a year. |
| **the same, merged, each with its own cursor and the id of the one before** | A copy that lacks its last segments is not called damaged. It is a sound backup of an earlier time, and states that time. |

A merge joins gzip members without unpacking them, and checks each part as it goes, so that damage never gets a new checksum. It
deletes the parts 10 to 20 minutes later, for the sake of copies under way. Drafts have two fixed names that nearly always exist,
since `cp` fails on a name that has gone. Of 150 runs of `cp -r` beside a backup under load, none failed and all verified.

A restored seal says that whatever is missing under it was never decided. So a seal must follow its decisions into the folder.
The receipt's time and the feed's time come from different clocks, so they are not compared. Instead each new seal starts the watch again, whose first
"complete" is later than its start. While eight callers sealed one prefix after another, the lag stayed under 2 s.

Nothing is dropped from old segments after a retirement. To rewrite them would erase nothing in the copies, which are the point of a backup.

## Whose clock

The folder first stated the feed's time, or its own if that was earlier. With a node's clock ahead, it then claimed the feed's delay: 2 s of decisions in the test.
To begin the watch again every second would need no clock at all, but would repeat up to half of the decisions. So the backup takes the first "complete" of a connection for the moment
at which it connected, and adds only differences. A node lets no jump ahead into those, and 0.05% is taken off for its rate. The watch begins again every five minutes, and after a slow start.
The figures below are from before this change.

## The gate

| option | why not |
|---|---|
| a flag of `serve` | One restart without it opens a node. |
| the restore closes the cluster | The cluster is open between its founding and that command, and a node that has not heard stays open. |
| a slot that nodes read | Every start of every cluster would wait for the control group. |
| **a line of the founding map, which a later version changes** | It must be chosen at `init`. |

A stale map can then only be closed, and the data path pays one atomic load and one comparison. The map also holds the restore's progress, so a
run can go on from another machine with a folder that is read-only, and an offline recovery can wipe that progress.

## Figures

`go test ./test -run '^$' -bench BackupAndRestore -benchtime 1x`: five TLS nodes with a core each, and three cores for the rest, on a shared
AMD EPYC. Names, keys and values are random, and take 67 bytes a slot in the folder.

| run | decisions a second | behind at most | batches under way | restored a minute |
|--:|--:|--:|--:|--:|
| 1 | 76,800 | 1.8 s | 15 | 3.46 million |
| 2 | 72,400 | 2.0 s | 15 | 3.59 million |
| 3 | 62,100 | 2.1 s | 1, as in `verdict import` | 1.16 million |
| 4 | 57,000 | 2.1 s | 15 | 2.76 million |

With no load, and one node frozen or killed at a time, the backup was at most 3.7 s behind. With two frozen it was 6.4 s, since the client gives each 3 s. On four shared cores, a restore of 701,200 slots
and 300 seals was killed, resumed, and lost a node, and ended with the old cluster's digest. The resumed run took 50 s, most of it for the seals.

## Wrong guesses

- *Progress by whole segments is enough.* The first restore that was killed in a trial had loaded a third of its slots, and could skip none:
  all were in one merged segment. Progress now names a place within a segment too.
- *A file's `Write` leaves its argument alone.* Pebble's interface allows otherwise, and its file in memory does so under the race detector. The checksum now comes first.

## Slow calls

The gate already times each call for its metrics, so a quick call pays one comparison more. In HTTP/2 the header map is
used again by the next request, so the two headers are looked up when the request opens. That allocates nothing. Callers
often send their idempotency key as the request's id, so the log cuts it out of that.
