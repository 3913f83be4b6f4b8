# What was mended for 0.2.0

The changelog got a line for each fix, and grew to 7,200 words. Steps that an upgrade needs, such as `verdict bootstrap` and a writable
lasting counter, were buried among them, and some lines told of designs that had since been deleted. It now gives the steps first, and the
fixes by kind. The full list is here, in the words of its day. Many of these bugs were in no release.

## Fixed, where an answer could have been wrong or a decision lost

- A machine that returns after a spare has voted under its node's name always learns that it is behind: after reboots, as a new holder, with `vouch` or `--trust-disk`, and if its seat has left and come back.
  Each could give a slot two winners. Of two machines that run under one name at once, one now gives way and logs an error.
- A catch-up after reboots also copies a node that runs on a copied or old directory, and the old holder of a seat whose new holder does. Either may have the last copy of a decision.
- No pause can change an answer: a catch-up among disks that may have been rolled back waits for every seat, however long it is out of reach.
- Two rollbacks while a third seat changes hands no longer lose the decisions made just before the new holder's claim.
- A new holder that cannot reach the old one no longer counts a member whose disk hangs or is full towards its claim, which stopped the group. It now listens for half a second before it claims.
- A new holder whose disk is full or hangs is named, and any such node can be removed or replaced during another change.
- A salvage reads a log whose first bytes are damaged, also if the tables and the counters are lost.
- A group that lacks a disk and a removed new node says what to do. It said that the others were catching up.
- A salvage takes no record from inside a client's value, which it could after damage to a table or a log.
- A backup that is written over the files of a killed node counts as a copy, also after `chown`. So do a snapshot of LVM, and Btrfs on a new device.
- An edited cluster file is refused after a change of members too, whatever its checksum. It could send decided slots to other groups, or spread to every node.
- A data directory that was restored from a backup, or cloned, no longer votes before it has caught up, even with its rollback counter. Nor does a volume that was restored as a new device.
- A disk that a node has since replaced is behind when it comes back after a reboot: at the same `--data` too, and after a start without any volume.
- A node that cannot write its lasting counter does not start, and stops if that happens later. **Before the upgrade,** if a node has been warning of that, set `XDG_STATE_HOME` to a writable directory that lasts.
- Data in a lower layer of overlayfs, as in an image, counts as a copy at its first start. It passed for current then, and for a copy at the next.
- The [store](../docs/architecture.md#the-store) no longer uses Pebble, except to convert old data. A decision writes its value to the log once, and not twice.
- A running node writes its counters again if they are deleted, as by logind.
- Empty disks never found a cluster. Five new machines could found one a second time, and decide its slots again. **A new cluster now needs [`verdict bootstrap`](../docs/deploy.md#3-found-the-cluster), once:** add it to scripts that make clusters.
  A cluster that has run needs nothing, but run the command once to get its record. `verdict dev`, the compose file and the chart do it for you.
- Spaces and tabs around an `Idempotency-Key` are dropped in HTTP/2, as in HTTP/1.1. A winner that asked again in the other protocol was told that it had lost.
  To repeat a proposal that won in HTTP/2 with such a key before the upgrade, give the exact `key` in `/v2/batch`.
- Behind the shipped nginx and HAProxy, a `PUT` whose length is in doubt is refused.
- Through the shipped HAProxy, an HTTP/2 `PUT` that states a length of 0 and has a body, or never ends, no longer decides the empty value.
- An export to a file is complete or fails, whatever runs beside it, and `--resume` never takes up an older export than the last. Runs of `verdict certs` in one directory take turns.
- A batch's `Idempotency-Key` is the key of those of its proposals that have none. The header was ignored, and a winner's retry lost.
- An import that is resumed as it advises no longer exits 0 after a conflict. An import prints a slot whose winner cannot be told as a conflict, where it exited 4 for ever,
  and refuses a time in the years 6429 to 6708 without `"plain_key": true`.
- An import never guesses the owner of a key, takes no part of an export for the whole, and lets the first of several lines for one slot win.
- A copy under steady load no longer begins again for ever, even if its links stall now and then, and old holders that are a group's only majority answer calls.
- `verdict node wait-to-stop` waits for a node that the asked node cannot see.
- `verdict import` no longer takes the word of a server that is no node, or of a node without a majority.
- A log that is missing or cut short is damage, also after a reboot, and a clean stop leaves no decision only in a log.
- A disk that fails all reads no longer has its store set aside, and a salvage that met errors goes on until it has read the files.
- A salvage reads every whole block of a table, also if its index or footer is damaged.
- With TLS a removed node learns that it was removed. On an empty disk it could wait for months, and then found the cluster again.
- After TLS is turned on or off, or an import across that, a winner's retry is no longer told that it lost. It gets `201`, or `503` where that could be another identity's win.
- A key like `billing:7` that wins without TLS is no longer taken for that of the identity `billing` once TLS is on.
- A node that goes back to a `--rollback-counter-dir` which it used before no longer takes its disk for an old copy.
  Nor does one whose counter was out of sight during a downgrade, or whose state directory was not mounted for many starts.
- A removal waits for a member whose answers are late, and for one whose replica has yet to start.
- Records that are crafted to share a digest or a sketch no longer make a copy leave decisions out, between nodes that are both upgraded.

## Fixed, in the clients

- A package's waits no longer keep its proposals from being sent, where a balancer limits the streams of a connection.
- Node and Java read each key from the kernel. Two Node processes from one startup snapshot could draw the same key, and both be told that they won.
- The packages take [certificates as other authorities issue them](../sdk/README.md#settings), such as `tls.crt` with `tls.key`, and follow their renewal and revocation without a restart.
- The packages use every address of a name. Java takes a name with an underscore or a last dot.
- A package's batch is [paced under a rate limit](../sdk/README.md#batches), completes however large it is, and no longer fills a slow link with its hedges.
- Any number of Python clients work under gevent, and a forked worker need not be able to read its client's files. `AsyncClient` works after a fork, and on a new event loop.
- `once` records a failure [only if the action declares one](../docs/once.md#what-counts-as-a-failure), in all four languages. A payment whose reply was cut was recorded as failed for ever.
  An action can also declare that nothing happened. To return nothing is the empty result.
- [After a restore](../docs/once.md#seals-retirements-and-restores) that kept only some of a name's slots, `once` goes on from the last. It could run again, and return another request's result.
- Python and Node refuse a key or a fencing number of the wrong type. A Python client may be closed in a signal handler.
- No client takes an answer that is cut short, or that does not name its cluster. Java could return part of a value, and the packages a web server's page.
- The packages no longer take a proxy's own `404` or `302` to mean that nothing was proposed.
- A client [always knows its cluster](../docs/clients.md#naming-the-cluster), so an address that has passed to another cluster gives no second winner. New tokens name their cluster.
- A node draws the key of a proposal that has none from the kernel, so copies of one snapshot draw different keys.
- The Go client and the proxy go on when a certificate that they have renewed is revoked, and leave a node whose certificate is.
- `revoked` in `access.yaml` also takes SHA-256 fingerprints, for a certificate that shares its serial number with another.
- Nodes, Go and the commands take [certificates of other authorities](../docs/security.md#your-own-authority) as those write them, files with a byte order mark, and host names with a trailing dot or several addresses.
  No command uses `HTTP_PROXY`, and no error about YAML names a Go type.
- Go has `ProposeMany`, `ReadMany` and `FromSettings`. A gRPC request that is too large gets `INVALID_ARGUMENT`, and not the code of overload.
- `verdict propose` no longer exits 0 for a value of `-h`, and tells a winner its key if it cannot print.
- Behind a balancer, every client leaves a node that is cut off, and Go repeats a posted call that met a frozen node.
- A listing through the proxy no longer gets `503` because one node is frozen. Nor does the Go client's fail because one endpoint is no node.
- Behind nginx, a node that is cut off no longer uses up a package's budget for retries, which made calls take over 3 s. Nor does that budget stay spent while two are.
- A package leaves a node that stays cut off after a long outage within 4 s, and not 16. The shipped HAProxy in TCP mode closes such connections by itself.
- A package hedges a call to a frozen node within about half a second, also if answers were slow a few seconds ago, or after an outage.
- Behind nginx, a new Go client or command no longer loses 2 s at each node that is cut off, nor an idle one at a node that has frozen.
- Python's `once` refuses a name that prints otherwise than it compares, such as a member of a `(str, Enum)`. It could run an action twice. Give the text under which your runs were claimed: with Python 3.11 or later that was the printed one.
- The packages ask another endpoint when one rejects a call without naming a cluster, as a web server does that has taken a node's address.
- An error of Go's `Once` no longer passes for the `FailedError`, `ErrMismatch` or `ErrDenied` of a call that the action made.
- The shipped HAProxy serves the sound groups when one that has stopped leaves no node ready. Nor do fifty waits hold up a package's proposals there. Take the new `haproxy.cfg`.
- Behind nginx, one frozen node no longer stops all the calls of a package for 3 to 10 s.
- The shipped balancers no longer fall behind for up to a minute after an outage or a burst of waits, since they need no handshake for each open request. Take the new files.
- A batch leaves a node that refuses its calls, and is not given up while its answer is arriving.
- A Java client no longer takes more threads and descriptors for as long as a node is silent.
- A Java call ends by its timeout whatever is thrown meanwhile. Python resolves names after the main thread has ended.
- The proxy and Go's `FromEnvironment` follow a change of authority without a restart.

## Fixed, for security

- The addresses of an IPv6 /64 share one turn for their TLS handshakes, so one host can no longer keep every other network out.
- Input that TLS or HTTP has buffered no longer escapes the watch on memory. A caller without a credential could take a node to 3 GiB. Headers count before they are parsed.
- A connection without a credential may send any number of gRPC health checks at once. Sixteen run at a time.
- A handshake that is writing, or has been closed, keeps no other from being parsed.
- In the Helm chart a node's pod holds no other node's key, and no administrator's.
- A flood in HTTP/2 is paced before its requests begin, at its identity's rate and 250 more a second. Forbidden calls, batches and other routes count too.
- A request ends with its connection or its credential. Those of a caller who had left could keep a node closing every connection.
- Silent connections to the peer port no longer keep nodes from connecting, nor take the descriptors that the store needs. Nor can huge certificates there take a node past 1 GiB.
- Clients, the proxy and the command line refuse a node whose certificate is revoked, if an `access.yaml` beside their `ca.pem` lists it.
- One malformed request no longer makes the shipped nginx refuse everybody for 10 s.
- Neither strangers nor other identities' waits take the memory that is kept for an identity's proposals.
- The open links of a removed node are closed. It could go on proposing as anybody until it restarted. Reads that wait there are refused.
- A change of members or homes is in the audit log even if the same one was asked of that node before.
- A tenant over its rate no longer delays those who share a load balancer with it. Behind HAProxy that needs the new `haproxy.cfg`.
- Addresses take turns at TLS handshakes, and in a storm of them a node lets in more clients as far as it has processor time to spare. A hello now waits up to 10 s, where it was closed after 3. It holds up the accepting of others for 3 s at most, as before.
- Only connections that have shown a valid credential can set off the rule against storms of handshakes.

## Fixed, where a group stalled or a node hung

- A rollback or lasting counter that comes back after any number of starts without it no longer marks a sound disk as behind.
- A node whose disk is too full for a start first deletes the unfinished tables that a crash has left.
- Calls for a group whose majority has hung disks are refused at once, and no longer take the places of other groups' calls.
- Large values that fill the links between nodes get `429`, and no longer collapse the cluster or hold up small calls.
- A catch-up over a slow link copies each record once, and not three or four times.
- A copy no longer sends a large record again for each time that it was written, nor drops a page because its node has a backlog of writes.
- A request has one deadline, at a node and at the proxy, which begins when it reaches the machine. A call that has a majority is not given up before it, and a slow upload does not count.
- A reboot during a change of members no longer stops groups, and nor do hand-overs that overlap.
- `verdict check --move --progress` no longer reports stalls of its own making with `--crossing`.
- A round that times out asks every seat again, so it hears of a seat's new holder, or of its own decision.
- A stale address in one node's cluster file no longer makes a map that nobody can read.
- Removing a new node that never came no longer hangs in the middle of another change.
- A group that waits for a missing node after reboots says so, and names each cure: in the `503` of any node, `/readyz`, the status, and the alert `VerdictWaitingAfterReboot`.
- A new node that is removed after it has claimed seats no longer counts as dead once it runs again, and `--trust-disk` covers a seat that is changing hands.
- A disk that hangs, fails or fills while its node is idle is noticed within 3 s, and a node whose reads hang fails `/readyz`.
- `verdict status`, `--can-stop`, `wait-to-stop`, `/readyz` and the gauges no longer count a replica whose disk has hung or is full, or whose store is closed. Seats that are only changing hands no longer lead to advice to recover.
- A catch-up no longer sleeps for twice as long as its disk had hung.
- A replica whose reads are slow no longer drops requests for its vote while its group has no majority without it.
- A replica that begins to vote is asked again at once for what it had dropped.
- A store that fails while commits are stalled is opened again, or the node exits. `SIGTERM` ends a node within 15 s, even on a hung disk.
- A node or a proxy outlives the reader of its log.
- A node whose flushes take over 75 ms catches up under load. It could copy one seat again and again, and never vote.
- `verdict status` no longer says that all is well while a node has yet to copy what it missed in a freeze. Spare records and damaged files are deleted only on the strength of copies that are newer than they are.
- A node whose disk is full removes damaged files that hold the last copy of nothing, and the records of seats that it has handed over.
- An import refuses a time after the year 9999, and one that is stored already no longer breaks exports and listings.
- With under 512 MiB free a node runs one compaction at a time, so that several do not fill the disk between them.
- A name server that is slow or silent no longer keeps the links between nodes down.
- A large value on a very slow link no longer has that link taken for dead. A frame with a damaged length does not pass for such a value.
- A node that is stopped first stores a cluster map that it has just learned, and waits up to 2 s for that.
- In the first seconds after an outage, a node with a crowd of HTTP/1.1 callers at its port refuses some of their calls with `503`, where thousands took over 2 s.
- A node that wakes from a freeze spends less on callers that have gone, on compactions and on background repair, while it owes answers.

## Fixed, in the checker and the judge

- `verdict check` no longer exits 0 if it is stopped between two searches, and progress meets every other feature on its ladder.
- Three ways to a false "safe" are closed: in `check.Linearizable`, in endings, and with method values of generic types. A specification may no longer
  change what lies behind a pointer, and `check.Resume` is gone.
- No search reports a violation that it has not replayed from the text of its trace, and every message has a trace.
- A timeout ends the stateless search promptly, and any search whose handler never returns.
- `verdict chaos` no longer excuses slow disks, slow reads, lost packets, damaged files, the proxy or its own stalls. A run whose recorder stalled, ran out of files or left requests unsent exits 4.
- `verdict chaos --pin` gives a joining node a core of its own, and a run no longer restarts a node that it has replaced.
