# Bugs

One short entry for each: how it showed, its cause, the fix, its test, and what the fix cost.

- [A cursor from a fast clock passed for complete](a-cursor-from-a-fast-clock-was-complete.md)
- [A long rule beneath a short one protected nothing](a-long-rule-protected-nothing.md)
- [Rivals duelled on slow disks, across a cut or a long link](rivals-duelled-on-slow-disks.md)
- [A rule's first watermark trusted two clocks](a-first-watermark-trusted-two-clocks.md)
- [A client never asked a starved node, though only that could answer](a-client-never-asked-a-starved-node.md)
- [Busy programs starved a checkpoint, and commits waited for it](busy-programs-starved-a-checkpoint.md)
- [A slow survivor was passed over, and its set stayed overloaded](a-slow-survivor-was-passed-over.md)
- [A node that had been starved kept callers out](a-starved-node-kept-callers-out.md)
- [A hiccup had the losers of races refused](a-hiccup-refused-the-losers.md)
- [A stopped group locked a client out of `once` for every name](a-stopped-group-locked-a-client-out.md)
- [A backlog of appends never ended](a-backlog-of-appends-never-ended.md)
- [A wide sketch bought a small page](a-wide-sketch-bought-a-small-page.md)
- [Each page of a scan read the ended change logs again](each-page-read-the-ended-logs-again.md)
- [A pause of three seconds changed an answer](a-pause-changed-an-answer.md)
- [Full links collapsed the cluster](full-links-collapsed.md)
- [A slow link took its own queue for distance](queue-taken-for-distance.md)
- [A catch-up over a slow link copied everything three or four times](slow-link-copied-again.md)
- [A hand-over stalled groups, and could hide a vote](hand-over-stalled-groups.md)
- [A true word for one disk covered another](vouch-covered-another-disk.md)
- [`accept-loss` waited for ever for a node that had no seat](accepted-loss-waited-for-ever.md)
- [`accept-loss` during a change of members depended on the order of nodes](accepted-loss-depended-on-order.md)
- [`accept-loss` lost what an earlier holder of a seat had](accepted-loss-bypassed-a-holder.md)
- [`accept-loss` passed over a node that was started while it waited](accepted-loss-missed-a-late-node.md)
- [`accept-loss` overlooked the records of a node without a seat](accepted-loss-overlooked-spare-records.md)
- [`accept-loss` overlooked strangers, and the damaged files of a node without a seat](accepted-loss-overlooked-strangers-and-damaged-files.md)
- [`accept-loss` on an old map passed over members that were up](accepted-loss-on-an-old-map.md)
- [`accept-loss` at an old holder waited for ever for its successor](accepted-loss-waited-for-its-own-heir.md)
- [`accept-loss` left a seat with two holders that voted](accepted-loss-left-a-seat-two-holders.md)
- [`accept-loss` left a removed newcomer its vote](accepted-loss-left-a-removed-newcomer-its-vote.md)
- [`accept-loss` and a holder that was taking its seat back waited for each other](accepted-loss-waited-for-a-take-back.md)
- [`accept-loss` on an old map did without a seat's later holder](accepted-loss-missed-a-later-holder.md)
- [`accept-loss` waited for two nodes at one address](accepted-loss-waited-for-two-nodes-at-one-address.md)
- [A loss waits for heirs that have each other's addresses](heirs-at-each-others-addresses.md)
- [A ballot from before `accept-loss` outranked a later winner's](a-ballot-outlived-an-accepted-loss.md)
- [Two losses within four minutes shared their ballots](two-losses-shared-a-generation.md)
- [Two losses within seconds could invert their ballots](losses-ran-ahead-of-the-clock.md)
- [`accept-loss` took a late page for a recent copy](accepted-loss-believed-a-late-page.md)
- [`accept-loss` overlooked a removed node that still ran](accepted-loss-overlooked-a-removed-node.md)
- [A prompt second `accept-loss` left the loss held](a-prompt-second-word-left-a-loss-held.md)
- [A removal could take the last spare copy of a decision with it](a-removal-took-the-last-copy.md)
- [A removal did not wait for a member that had rebooted](a-removal-overlooked-a-rebooted-member.md)
- [A removal ended before a member had heard that the heir votes](a-removal-believed-an-old-page.md)
- [A removal still ended early, in three ways](a-removal-ended-early-in-three-ways.md)
- [A removal took a late report for absence, and a missing replica for a full copy](a-removal-misread-two-reports.md)
- [An heir of 0.1.0 ends a removal early](an-heir-of-0.1.0-ends-a-removal-early.md)
- [A removal waits for an heir that is dead too](a-removal-waits-for-a-dead-heir.md)
- [With TLS a removed node passes nothing on](removed-node-passes-nothing-on-with-tls.md)
- [A removal never ended while a member's disk hung](a-removal-waited-for-a-hung-disk.md)
- [A newcomer counted a hung disk towards its claim](a-claim-counted-a-hung-disk.md)
- [A removal and an add waited for each other](a-removal-and-an-add-waited-for-each-other.md)
- [An add waits for a dead node](add-waits-for-a-dead-node.md)
- [A removal waits for a member that cannot keep up](removal-waits-for-a-slow-member.md)
- [A group that had lost a disk and a removed newcomer gave no advice](no-advice-without-a-removed-newcomer.md)
- [The checker made up stalls during a change of members](calms-during-a-move.md)
- [A timeout asked only the seats that were silent](timeout-asked-only-the-silent.md)
- [`verdict check` exited 0 without searching its bounds](check-exited-0-unsearched.md)
- [The library passed a system whose ending should have failed](endings-were-not-played-in-full.md)
- [`check.Ignore` hid more than its path](ignore-hid-other-fields.md)
- [A revisit and the judge of records passed what they had not read](judges-passed-what-they-had-not-read.md)
- [The checker blamed sound learners](checker-blamed-sound-learners.md)
- [A plain check lacked many of the pairs that it claimed](ladder-lacked-pairs.md)
- [An edited cluster file was believed after the first change of members](edited-cluster-file.md)
- [More than sixteen health checks stalled their connection](health-checks-stalled.md)
- [A turn for parsing was kept, or awaited, too long](turns-for-parsing-were-kept.md)
- [A listing through the proxy failed while one node was frozen](listing-waited-for-a-frozen-node.md)
- [A node in Kubernetes could read every node's key and an administrator's](pods-hold-every-key.md)
- [Two copiers of a pod's keys shared a file](key-copiers-collided.md)
- [The chart asked for an image that cannot run it](chart-asked-for-the-old-image.md)
- [A flood in HTTP/2 was begun before it was slowed](flood-began-unpaced.md)
- [The judge excused breaches](judge-excused-breaches.md)
- [The rig caused some of the misses that it reported](rig-caused-misses.md)
- [A stale address made a map that nobody could read](stale-address-spoils-the-map.md)
- [Removing a new node that never came could hang](removal-never-ends.md)
- [Go's `once` recorded a deadline as a failure](once-records-deadline-as-failure.md)
- [Go's `once` recorded a cancellation's cause as a failure](once-records-a-cause-as-failure.md)
- [`once` recorded a success as a failure](once-records-success-as-failure.md)
- [`once` recorded a wrapped interrupt as a failure](once-records-interruption-as-failure.md)
- [`once` recorded a killed program as a failure](once-recorded-a-killed-program-as-a-failure.md)
- [Python's `take_over=True` ran a finished action again](python-take-over-true.md)
- [Node took anything for a key](key-that-is-no-string.md)
- [A closing Python client said that nothing had run](python-close-during-once.md)
- [Closing a Python client in a signal handler hung](python-close-in-signal-handler.md)
- [A group that waited after reboots did not say why](waiting-after-reboots.md)
- [The status counted replicas that could not vote](status-counted-hung-disks.md)
- [A new node's status had `null` for its replicas](status-had-no-list.md)
- [A node with slow flushes never caught up under load](slow-flushes-starved-a-catch-up.md)
- [A node that woke from a freeze passed for a full copy](frozen-node-passed-for-a-full-copy.md)
- [A replica dropped requests that only it could answer](dropped-prepare.md)
- [Calls were given up early, or ended late](one-deadline.md)
- [Groups without a majority held up the others](hung-groups-took-every-place.md)
- [Silent and drained groups took the places of sound ones](stopped-groups-took-the-places.md)
- [Repeats made an idle disk pass for a stalled one](repeats-stalled-an-idle-disk.md)
- [A busy node sat on waits that were decided](busy-node-sat-on-decided-waits.md)
- [A lossy minority held up a quick majority](lossy-minority-held-up-the-majority.md)
- [A failing link on slow disks costs an answer](failing-links-on-slow-disks.md)
- [Calls are slow where they overload slow links](overloaded-slow-links.md)
- [A restart beside slow disks costs an answer](restart-beside-slow-disks.md)
- [A cut during a partial partition costs an answer](cut-during-a-partial-partition.md)
- [A catch-up slept after its disk had hung](catch-up-slept.md)
- [A copy passed for a current disk](a-copy-was-current.md)
- [A backup that was written over a killed node's files passed for current](restored-in-place.md)
- [A directory that was renamed during a downgrade started as behind](renamed-during-a-downgrade.md)
- [A disk that was emptied during a downgrade is behind again](emptied-during-a-downgrade.md)
- [Empty disks founded a cluster that had run](empty-disks-founded-again.md)
- [Replaced disks passed for current when they came back](replaced-disks-came-back.md)
- [A lasting counter that could not be written gave only a warning](unwritable-counter-only-warned.md)
- [One boot without volumes stopped groups for good](boot-without-volumes.md)
- [An old machine took a link that had just broken](old-machine-took-a-broken-link.md)
- [A dead new holder held up the other seats of its group](dead-new-holder-held-up-other-seats.md)
- [A node of 0.2.0 hid its loss from an upgraded node's catch-up](old-release-hid-a-loss-from-a-catch-up.md)
- [Former holders can form the old group again](former-holders-form-the-old-group.md)
- [An emptied former holder undid a finished move](emptied-former-holder-undid-a-move.md)
- [An old holder that was emptied spoiled what had been copied from it](emptied-old-holder-spoiled-an-inheritance.md)
- [A late page of 0.2.0 counted in a catch-up](late-page-of-the-last-release.md)
- [A start on an empty directory erased the lasting counter](empty-start-erased-the-lasting-counter.md)
- [A resumed snapshot of memory passed for a freeze](resume-passed-for-a-freeze.md)
- [A stranger took a node to 3 GiB](stranger-takes-memory.md)
- [Headers that were completed at once outran the watch on memory](parsers-outran-the-watch.md)
- [Requests outlived their connection and their credential](departed-caller.md)
- [Strangers at the peer port kept nodes out, and took the store's files](strangers-at-the-peer-port.md)
- [One request shut everybody out of nginx](one-request-downs-nginx.md)
- [A stranger spent the room that was kept for a tenant's proposals](stranger-spends-room.md)
- [The shipped balancers decided what a node would refuse](balancers-decide-malformed.md)
- [HAProxy decided the empty value for a request that had a body](haproxy-believed-a-length-of-zero.md)
- [`Linearizable` gave a specification false copies](linearizable-copies-sentinels.md)
- [An ending was searched otherwise than it was replayed](ending-shares-messages.md)
- [Two method values had one key](generic-method-values.md)
- [A violation with an empty message had no trace](empty-message-has-no-trace.md)
- [The stateless search overran its budget](stateless-overruns-budget.md)
- [A handler that never returned hung every search](endless-handler.md)
- [An export lacked decisions, and exited 0](two-exports-one-file.md)
- [`--resume` took up an older export](resume-took-up-an-older-export.md)
- [A store without its logs passed for sound](a-lost-log-passed-for-sound.md)
- [Ten seconds of failed reads condemned five sound stores](failed-reads-condemned-stores.md)
- [A salvage passed over seats that its node had yet to learn of](salvage-passed-over-seats.md)
- [An accepted loss waited for ever for an old holder with damaged files](retired-holder-never-salvaged.md)
- [A salvage skipped records that were readable](salvage-skipped-readable-blocks.md)
- [A salvage took a record from inside a client's value](salvage-took-a-forged-record.md)
- [A salvage lost a whole log with its first word](salvage-lost-a-log-with-its-first-word.md)
- [A salvage of large values took 1.5 GiB](salvage-took-gigabytes.md)
- [A node hung when its store failed, or its disk hung](failed-store-hung.md)
- [A node died with the reader of its log](log-reader-killed-nodes.md)
- [One imported time broke every export](imported-time-broke-exports.md)
- [A full disk stayed full of what the node no longer needed](full-disk-never-freed.md)
- [With TLS a removed node never learned that it was](removed-node-is-never-told.md)
- [`verdict node map` gave an old map with exit 0](stale-map-passes-for-current.md)
- [Turning TLS on or off told a winner's retry that it lost](retry-across-tls.md)
- [A key that won without TLS passed for an identity's](plain-key-passed-for-an-identitys.md)
- [An import hid a conflict between a plain key and an identity's](import-hid-a-conflict-of-keys.md)
- [A resumed import hid the conflicts of its first part](resumed-import-hid-conflicts.md)
- [An import never got past a slot whose winner cannot be told](import-stopped-at-an-unknown-winner.md)
- [An import took a time for the mark of a plain key](import-took-a-time-for-a-mark.md)
- [A silent name server kept the links between nodes down](silent-name-server.md)
- [A change of homes was in no audit log](audit-log-misses-a-change.md)
- [A tenant over its rate stalled its neighbour behind a load balancer](flooder-stalls-neighbour.md)
- [A caller without a valid credential set off the storm rule](stranger-makes-a-storm.md)
- [One host's handshakes kept all others out](one-hosts-handshakes.md)
- [A crowd came back at one node, and was late](crowd-after-an-outage.md)
- [A woken node did other work while it owed answers](backlog-shared-the-processor.md)
- [The backlog of a freeze is cleared with little to spare](backlog-has-little-margin.md)
- [A new node is late as it starts under the peak](new-node-is-late.md)
- [A node that was stopped lost the map that it had just learned](stop-lost-the-newest-map.md)
- [Text was taken for base64 in the older batch](text-taken-for-base64.md)
- [Java returned part of a value](part-of-a-value.md)
- [One stale endpoint gave two winners](two-clusters-one-client.md)
- [A slow endpoint left the choice to a stranger](silence-chose-the-stranger.md)
- [A new client waited for ever for a node that had been replaced](client-waited-for-a-replaced-node.md)
- [A left-over cluster's map chose it for a client](left-over-map-chose-the-cluster.md)
- ["No route to host" left the choice to a stranger](no-route-counted-as-a-refusal.md)
- [A frozen pod's hook never ended](chart-was-unpinned.md)
- [One listing from a stranger stopped a Go client](foreign-listing-stopped-a-client.md)
- [An import exited 0, and the cluster had none of it](import-went-nowhere.md)
- [A batch ignored its `Idempotency-Key`](batch-ignored-its-key.md)
- [An imported time that looked like a mark broke every export](imported-mark-broke-exports.md)
- [An import doubled an identity, and a winner's retry lost](import-doubled-an-identity.md)
- [A web server's page passed for a decision](foreign-200.md)
- [The first endpoint that was back chose the cluster](first-endpoint-back-chose.md)
- [A proxy's own `404` said that nothing was proposed](proxy-rejection-hid-a-win.md)
- [The packages stayed with an endpoint that had become a web server](packages-stayed-with-a-web-server.md)
- [A nested `Once` passed for a recorded failure](nested-once-passed-for-a-failure.md)
- [HAProxy refused every slot when one group had stopped](haproxy-refused-sound-groups.md)
- [Behind HAProxy, fifty waits held up every proposal](waits-took-every-stream.md)
- [Behind nginx, two frozen nodes kept out the Go client](nginx-waited-for-two-frozen-nodes.md)
- [Behind nginx, one frozen node stopped all of a package's calls](one-lost-request-stopped-all-calls.md)
- [nginx keeps its connections to a frozen node](nginx-keeps-a-frozen-connection.md)
- [Waits made a storm of handshakes in HAProxy](waits-made-a-storm-of-handshakes.md)
- [`verdict propose` exited 0 without a win](propose-exit-codes.md)
- [Behind a balancer, clients stayed with a node that was cut off](pinned-behind-a-balancer.md)
- [Behind nginx, one bad node used up a package's retries](balancer-spent-the-retries.md)
- [Behind nginx, a package's retries stayed spent](spent-retries-stayed-spent.md)
- [After an outage a package stayed with a node that was still cut off](connection-outlived-an-outage.md)
- [One frozen node cost a package's call three seconds](hedge-came-too-late.md)
- [Behind nginx, a Go client was slow to leave a bad node](go-was-slow-to-leave-a-bad-node.md)
- [nginx prefers the nodes that are cut off](nginx-prefers-cut-off-nodes.md)
- [HAProxy stays behind after a restart of the nodes](haproxy-stays-behind.md)
- [The hedges of a large batch fill a slow uplink](hedges-fill-an-uplink.md)
- [Python's `once` had two spellings for one name](python-once-had-two-spellings.md)
- [Python's `once` recorded a cancellation as a failure](python-once-recorded-a-cancellation.md)
- [A batch stayed with a node that refused its calls](batch-stays.md)
- [Go never repeated a posted call](posted-call-never-retried.md)
- [A Java call outlived its timeout](java-call-never-ends.md)
- [A Java client grew for as long as a node was silent](java-grew-beside-a-silent-node.md)
- [Python resolved no name once the main thread had ended](python-threads-outlive-main.md)
- [A large batch was given up while its answer arrived](large-batch-never-ends.md)
- [The proxy kept the old authority](proxy-keeps-old-authority.md)
- [Clients believed a node whose certificate was revoked](clients-believed-a-revoked-node.md)
- [A replica could give a withdrawn decision after `settle`](withdrawn-decision-after-settle.md)
- [A machine that was stood in for gives a withdrawn decision](stood-in-machine-gives-a-withdrawn-decision.md)
- [An empty disk vouched for a machine that was stood in for](an-empty-disk-vouched-for-a-stood-in-machine.md)
- [`settle` overlooked a member that held the slot by an older map](settle-overlooked-a-former-holder.md)
- [Going back to an earlier rollback counter marked sound disks as behind](a-counter-directory-used-again.md)
- [A counter that had been out of sight marked sound disks as behind](a-counter-out-of-sight.md)
- [An old disk that had run 0.1.0 passed at its upgrade](old-disk-passed-after-a-downgrade.md)
- [Two sets of records could be made to have one digest](colliding-digests.md)
- [Flags were added to a page with no new protocol number (no bug)](page-flags-without-a-protocol-number.md)
- [A disk that hung while idle counted as a voter](idle-disk-counted.md)
- [`wait-to-stop` let a node go that it could not see](wait-to-stop-believed-silence.md)
- [No pod was ready, though sound groups decided](no-pod-ready-beside-sound-groups.md)
- [The status named no cure for groups that stopped in a replacement](status-named-no-cure.md)
- [A learner reported a group that decided as stopped](learner-reported-a-stopped-group.md)
- [The critical alert ended when a group's last replica died](no-alert-for-a-silent-group.md)
- [A node started with an edited founding file](edited-founding-file.md)
- [`--can-stop` said yes by an old map](can-stop-by-an-old-map.md)
- [Each seal or retirement held memory in every replica](orders-held-memory-in-every-replica.md)
- [A downgrade forgot the sponsors](a-downgrade-forgot-the-sponsors.md)
- [A node's own drain stopped a group that a restart would not](self-drain-stopped-a-group.md)
- [A drain that had ended made other nodes park](a-finished-drain-made-others-park.md)
- [Closed stores were known only to neighbours](closed-stores-were-known-only-to-neighbours.md)
- [Large values kept lossy nodes from being passed over](large-values-hid-lossy-nodes.md)
- [A burst of batches puts HAProxy behind](batches-put-haproxy-behind.md)
- [A majority of old holders answered nothing](old-holders-were-never-asked.md)
- [Under steady load a copy began again and again](copy-never-ended.md)
- [After each stall of its links a copy began again elsewhere](copy-changed-its-source.md)
- [A copy dropped pages, and sent one large record again and again](copy-repeated-large-records.md)
- [A catch-up stays with a source whose reads are slow](catch-up-stays-with-a-slow-source.md)
- [A removed newcomer was counted by its last page](removed-heir-counted.md)
- [A newcomer that was removed after its claim counted as dead](removed-newcomer-counted-as-dead.md)
- [`--trust-disk` did not cover a seat that was changing hands](trust-missed-a-hand-over.md)
- [A node that loses its disk twice may be put out by its own claim (no bug)](put-out-by-its-own-claim.md)
- [A data race in a command's choice of endpoint](race-in-choosing-an-endpoint.md)
- [One large frame broke a slow link](slow-frame-broke-its-link.md)
- [A damaged length left a link up but deaf](false-length-left-a-link-deaf.md)

Found in release 0.2.0:

- [A count that was wrong or stale permitted a deletion](a-count-permitted-a-deletion.md)
- [A retention rule took a month and an id for a date](a-month-and-an-id-passed-for-a-date.md)
- [With 10,000 groups, each checkpoint made a node close its clients' connections](checkpoint-of-many-groups-cut-clients.md)
- [A listing named a watermark that hid nothing, and a rule blamed a sound majority](two-misleading-words-on-dates.md)
- [A full node that was away during a retirement never erased it](full-node-missed-a-retirement.md)
- [Two hundred retention rules stalled a healthy cluster](many-rules-stalled-the-cluster.md)
- [One half-connected node kept a rule from retiring anything in some groups](half-cut-steward-stopped-retention.md)
- [A retention step that was cut short was never finished](half-done-retention-step.md)
- [`watch` replaced a cursor file that was a link](watch-replaced-a-link.md)
- [`retention set` waited 30 s in a half-upgraded cluster](retention-set-waited-for-an-upgrade.md)
- [`node lost` refused a machine that had just lost its power](lost-refused-a-machine-that-had-just-died.md)
- [A reader that changed nodes for each page was never told `complete`](pages-were-never-complete.md)
- [Outside Linux, `watch` moved its cursor past lines that waited in a pipe](watch-pipes-outside-linux.md)
- [An edited founding file of 0.2.0 was believed on an empty disk](old-founding-file-on-an-empty-disk.md)
- [`--seal-later` could not take back an earlier recovery's seals](seal-later-came-too-late.md)
- [A paused node carried out the orders of callers that had left](order-of-a-caller-that-had-left.md)
- [The seal of a retention step that never retired was in no export or backup](step-that-only-sealed.md)
- [An export missed the seal of a step that had just been cut short](export-missed-a-fresh-step.md)
- [An export that ended inside a date dropped a seal](export-inside-a-date-dropped-a-seal.md)
- [An export went on without a step that some group had not confirmed](export-went-on-without-a-step.md)
- [One replica's retirement hid a step from exports and backups](one-replica-hid-a-step.md)
- [During an upgrade, an export through an old node gained a wider retirement](old-node-exported-a-wider-retirement.md)
- [A watch of a longer prefix was not told of half-retired names](watch-missed-half-retired-names.md)
- [Imports, restores and recoveries dropped what a half-done step of 0.2.0 had kept](tools-took-a-loose-step-for-all-groups.md)
- [A stale disk or a silent group brought retired decisions back](silence-passed-for-a-missed-step.md)
- [Under a longer prefix, half-retired names passed for never decided](half-retired-under-a-longer-prefix.md)
- [A recovery forgot that its cluster had run without TLS](recovery-forgot-plain-text.md)
- [A later seal hid half-retired names](later-seal-hid-half-retired-names.md)
- [The import of one part of a half-done step shut out the others](one-part-shut-out-the-others.md)
- [A seal passed for a loose step, and exports retired names that were kept](a-seal-passed-for-a-loose-step.md)
- [A restore revived slots that were retired under a half-done step](backup-missed-a-retirement-under-a-step.md)
- [The export of one hour could not be resumed after a retirement](resume-failed-after-a-retirement.md)
- [An export was refused for a seal whose names under it were all retired](export-refused-for-retired-names.md)
- [An import that raced the opening left a log without its bridges](import-raced-the-opening.md)
- [A replay hid a shipment from the feed, and an erasure blanked live names](a-replay-hid-a-shipment.md)
- [A rule that was resumed changed its notation](a-resumed-rule-changed-its-notation.md)
- [A slip in an access file granted every slot](access-file-was-half-obeyed.md)
- [Audit lines vanished on a full disk](audit-lines-vanished.md)
- [A backup lacked a seal that was being counted](backup-lacked-a-seal-under-way.md)
- [A backup stated too late a time after its machine was suspended](backup-time-after-a-suspension.md)
- [A running backup vouched for a folder that had lost segments](backup-vouched-for-a-gutted-folder.md)
- [A backup's folder was judged by its segments' numbers](backup-went-by-segment-numbers.md)
- [A blocked standard error stopped a backup and a watch](blocked-log-stopped-commands.md)
- [One request's body got later requests refused](body-spoiled-the-next-request.md)
- [Bursts within the rate limit lost their connection](bursts-were-taken-for-a-flood.md)
- [The chart's sidecars believed a revoked node](chart-gave-sidecars-no-revocations.md)
- [Clients ignored a revocation that was indented](clients-ignored-a-revocation.md)
- [`?dry_run=true` removed a node](commands-ignored-arguments.md)
- [The documented copy spread a cut segment](copy-spread-a-cut-segment.md)
- [A slot decided part of a value behind HAProxy](cut-value-behind-haproxy.md)
- [Behind HAProxy, the waits of departed callers stayed](departed-waits-behind-haproxy.md)
- [Values that were reported as erased stayed on disks](erased-values-stayed-on-disks.md)
- [An export of a cluster that was not upgraded yet disowned every winner](export-disowned-old-winners.md)
- [An export replaced a link, a pipe or a device](export-replaced-a-link.md)
- [An export with gaps replaced a whole one](export-with-gaps-replaced-a-whole-one.md)
- [The feed repeated one page for ever, and a stopped group held back the others](feed-did-not-get-on.md)
- [A hung disk hung watchers and leaked threads, and waiting seals silenced nodes](questions-without-bounds.md)
- [Watchers that caught up remembered names without a budget](watchers-remembered-without-a-budget.md)
- [An open feed went on with a node that was revoked](feed-believed-a-revoked-node.md)
- [A watch from now skipped decisions, or gave all the old ones](from-now.md)
- [A batch of the Go client gave up among retired slots](go-batch-gave-up-among-retired-slots.md)
- [A Go client with few connections stayed with two frozen nodes](go-client-with-few-connections-stays-with-frozen-nodes.md)
- [Waits of the Go client were repeated without a pause](go-waits-that-are-shed-spin.md)
- [A watch of the Go client took every descriptor in an outage](go-watch-takes-every-descriptor.md)
- [An identity inherited the win of an old key that begins with its name](identity-inherited-an-old-win.md)
- [A new disk did not know that its cluster had run without TLS](new-disk-forgot-plain-text.md)
- [An import or a restore forgot that the old cluster had run without TLS](moved-cluster-forgot-plain-text.md)
- [An import advised a `--skip` that lost decisions](import-advised-a-skip.md)
- [An import replaced half a UTF-16 character](import-replaced-half-a-character.md)
- [An import without a header sealed and retired too much](import-without-a-header-sealed-and-retired.md)
- [Checking a large batch stopped the renewals of `once`](large-batch-stopped-renewals.md)
- [Large headers ended other callers' calls behind HAProxy](large-headers-ended-a-shared-connection.md)
- [Late, lone and waiting orders undid later ones](late-orders-undid-later-ones.md)
- [Listings evaded the rate limit](listings-evaded-the-rate-limit.md)
- [One long key made every backup unrestorable](long-key-stopped-restores.md)
- [`node lost` ended nodes that were voting](lost-took-nodes-that-voted.md)
- [The Node package crashed its process](node-package-crashes-its-process.md)
- [A Node program could not exit beside a dead machine](node-program-could-not-exit.md)
- [A catch-up believed old pages, and a slot had two winners](old-pages-gave-two-winners.md)
- [`once list` left out open runs](once-list-misses-an-open-run.md)
- [A live owner of `once` lost its claim to its own program's other work](once-renewals-wait-for-other-work.md)
- [Large values held up a Go client's renewals and pings](renewals-behind-large-values.md)
- [A crowd of Go clients never connected again after a restart](go-crowd-never-reconnected.md)
- [Batches at the proxy kept out the renewals of `once`](proxy-batches-kept-out-renewals.md)
- [The proxy gave up a paced batch of sealed slots](proxy-gave-up-a-batch-of-sealed-slots.md)
- [`once list --open` hid a run that was taken over](once-list-hid-a-run-that-was-taken-over.md)
- [`once` said "sealed" after a run that had paid](once-says-sealed-after-a-run-that-paid.md)
- [One node without a new token ended listings and watches](one-node-ended-listings-and-watches.md)
- [A paced batch entered a closed cluster](paced-batch-entered-a-closed-cluster.md)
- [Feeds between polls took a node to 3 GiB](polled-feeds-took-uncounted-memory.md)
- [The proxy ignored `Verdict-Identity`](proxy-ignored-the-meant-identity.md)
- [The proxy was unready at random beside a stopped group](proxy-was-unready-beside-a-stopped-group.md)
- [A Python worker hung if it got an ancestor's process id](python-hangs-when-a-process-id-comes-again.md)
- [Some rejections named no cluster](rejections-named-no-cluster.md)
- [A revoked administrator's import was carried out](revoked-administrator-still-imported.md)
- [A revoked certificate came back with another fingerprint](revoked-fingerprint-came-back.md)
- [A revoked intermediate was passed over](revoked-intermediate-was-passed-over.md)
- [`recover plan` advised leaving out the only disks with data](plan-advised-dropping-the-only-data.md)
- [An abandoned plan defeated `--seal-later`](abandoned-plan-kept-its-seals.md)
- [Step 8 of the upgrade from 0.1.0 founded the cluster again](upgrade-founded-the-cluster-again.md)
- [Callers of the old cluster reached a recovered one](old-callers-reached-a-recovered-cluster.md)
- [A recovery's bridges displaced records that an export held](bridges-displaced-exported-records.md)
- [A recovered cluster exported the wrong seals](recovered-cluster-exported-the-wrong-seals.md)
- [A second recovery forgot the first one's `--seal-later`](second-recovery-forgot-seal-later.md)
- [A plan misread what an earlier one had left](plan-met-what-an-earlier-one-left.md)
- [A restore bridged gaps that its next run would have filled](restore-bridged-too-early.md)
- [A log whose last slot was retired before the opening was not bridged](retired-end-left-a-log-unbridged.md)
- [A log whose last slot was retired before the backup or the survey was not bridged](retired-end-was-unknown-to-the-tools.md)
- [Nodes of 0.2.0 answered the new import with a bare `400`](watermarks-failed-at-old-nodes.md)
- [After a recovery, sealed slots read as undecided](recovery-left-seals-half-done.md)
- [Slots under a half-done seal read as undecided until the cluster was opened](half-done-seal-read-as-undecided.md)
- [A proxy let callers of the old cluster into a recovered one](proxy-let-old-callers-in.md)
- [The Go client could not list a recovered cluster](listings-named-no-cluster.md)
- [Reads waited in turn for a recovery's bridges](reads-waited-in-turn-for-bridges.md)
- [An import skipped a retirement, and applied its seal](skipped-retirement-left-its-seal.md)
- [A recovery revived a slot that the books showed as retired](recovery-revived-a-retired-slot.md)
- [A machine that was put back took its plan again, and counted as current](plan-taken-twice.md)
- [`bootstrap` founded a cluster again once its record was lost](bootstrap-without-its-record.md)
- [A salvage lost a decision whose vote was damaged](salvage-of-a-damaged-vote.md)
- [The store trusted paths](the-store-trusted-paths.md)
- [An emptied manifest or identity file went unnoticed](emptied-files-went-unnoticed.md)
- [A commit hid that the progress file had been emptied](a-commit-hid-an-emptied-file.md)
- [A loss of power made sound disks count as copies](a-loss-of-power-made-sound-disks-copies.md)
- [The scrub read the kernel's cache](the-scrub-read-the-cache.md)
- [The scrub lost a store that it could have mended](the-scrub-lost-a-mendable-store.md)
- [A half-done merge ate the reserve](a-merge-ate-the-reserve.md)
- [An audit log in the data directory kept a new disk out](the-audit-log-kept-a-new-disk-out.md)
- [A file system without a size counted as full](no-size-counted-as-full.md)
- [Reads that failed at random condemned sound stores](flaky-reads-condemned-stores.md)
- [A disk that was replaced under a running node became a copy](a-replaced-disk-was-a-copy.md)
- [A `chmod` of the logs made every disk a copy](a-chmod-condemned-the-disks.md)
- [Restored logs passed for a `chmod`](restored-logs-passed-for-a-chmod.md)
- [Logs that were restored without their times passed for the originals](logs-restored-without-their-times.md)
- [A disk that was replaced while it was full became a copy](a-full-disk-that-was-replaced.md)
- [A data directory that was deleted whole was not saved](a-deleted-directory-was-not-saved.md)
- [A full node needed room to make room](room-to-make-room.md)
- [One burst caused a checkpoint every second](checkpoints-every-second.md)
- [A stop, a link or a full disk defeated the save of a deleted store](saves-that-gave-up.md)
- [A start passed over a store that was saved where a deleted link led](start-passed-over-the-last-resort.md)
- [A save on a small disk waited for ever](save-waited-on-a-small-disk.md)
- [The systemd unit hid the count of resumes](the-unit-hid-the-count-of-resumes.md)
- [A spare kept retired values in its damaged files](a-spare-kept-its-damaged-files.md)
- [A watch and a listing stayed with a node that was cut off](watch-and-list-stay-with-a-cut-off-node.md)
- [`verdict watch` skipped decisions in sockets, after torn lines, and with an emptied cursor file](watch-output.md)
- [A `recover apply` that was killed twice forgot that it had begun](killed-apply-lost-its-note.md)
- [The planner looped for ever](planner-never-ended.md)
- [The map got eight versions a second, and no seat moved](map-changed-for-ever.md)
- [A zone held a majority in the middle of a plan](zone-majority-midway.md)
- [Healing left a zone a majority for good](makeshift-plan-stayed.md)
- [A free spare was never used](dead-spare-still-covered.md)
- [Thousands of retries held the event loop, and an owner lost its claim](retries-held-the-event-loop.md)
- [The packages took one node's `401` as final](one-401-was-final.md)
- [Waits that began together held up a proposal in Node and Python](waits-held-up-proposals-in-node.md)
- [The Go client blamed nodes for its own lag](go-blamed-nodes-for-its-own-lag.md)
- [A quiet Go client was slow to leave a failed node in an overload](quiet-client-stayed-with-a-failed-node.md)
- [Quiet Go clients multiplied their calls in an outage](quiet-clients-multiplied-their-calls.md)
- [That fix took two gaps to find a group that had returned](a-trial-only-dialled.md)
- [Behind a balancer, one node's `401` was final](one-401-behind-a-balancer-was-final.md)
- [One shed wait made the Go client move all the others](a-shed-wait-moved-all-the-others.md)
- [An action that held Python's global lock stopped its renewals](pythons-global-lock-stops-renewals.md)
- [A fork in a Python action hung](a-fork-in-a-python-action-hung.md)
- [A Python owner lost its claim as it chased its deputy](python-owner-chased-its-deputy.md)
- [A graceful stop killed a Python owner's deputy](graceful-stop-killed-the-deputy.md)
- [A Python client replaced its dead deputy too late](dead-deputy-was-replaced-too-late.md)
- [Some Python owners had no deputy](python-owners-without-a-deputy.md)
- [A Python deputy's first renewal came too late](deputys-first-renewal-was-late.md)
- [Each Python client started two children](each-python-client-started-two-children.md)
- [A Node owner without a free descriptor lost its claim](owner-without-descriptors.md)
- [Large results of `once` kept out the renewals of other runs](large-results-kept-out-renewals.md)
- [A burst of large results was not recorded](a-burst-of-results-was-not-recorded.md)
- [Small results got the renewals of other runs refused](small-results-got-renewals-refused.md)
- [Renewals starved the results that would have ended them](renewals-starved-results.md)
- [Ends that went out of turn flooded a slow link](small-ends-flooded-a-slow-link.md)
- [A burst of `once` calls put HAProxy behind, and a live owner lost its claim](a-burst-of-once-calls-downed-haproxy.md)
- [That fix capped a distant client's batches](ramp-capped-a-distant-client.md)
- [Without that cap, a long burst put HAProxy behind again](a-long-burst-downed-haproxy-again.md)
- [Batches for stopped groups delayed those for sound ones](refused-batches-delayed-sound-ones.md)
- [Clients refused some valid forms of an empty `revoked`](empty-revoked-was-refused.md)
- [A value in small pieces was still cut behind HAProxy](cut-value-in-small-pieces.md)
- [A renewal dropped the certificates' shared names](renewal-dropped-names.md)
- [A deleted identity's certificate came back with its name](deleted-identity-came-back.md)
- [A read that offered an upgrade got `502` behind HAProxy](upgrade-header-behind-haproxy.md)

- [The race detector crashed now and then in tests on a fake clock](race-detector-crashes-in-a-bubble.md)
- [An identity's batches kept its renewals unread](batches-paused-the-renewals.md)
- [A flood without a credential got a turn for each connection](strangers-took-the-turns.md)
- [In gRPC a cursor that was too long passed for an overload](long-cursor-passed-for-overload.md)
- [Ctrl-C on a pipeline could decide half a value](ctrl-c-decided-half-a-value.md)
- [An empty cursor passed for the beginning of a feed from now](empty-cursor-passed-for-now.md)
- [A backup lost sight of a step that a later one replaced](backup-lost-sight-of-a-step.md)
- [An import bridged logs of `once` before the restore had ended](import-bridged-a-closed-cluster.md)
- [The decisions of a conflict were printed cut short](conflict-was-printed-cut.md)
- [A backup did not wait for the seal of a rule without a prefix](backup-ignored-a-rule-without-prefix.md)
- [A lossy link passed for sound while it was stalled](a-lossy-link-passed-for-sound.md)
- [A listing changed its context under its own questions](a-listing-raced-for-its-context.md)
- [A simulated run depended on the garbage collector](weak-pointers-in-the-simulator.md)
- [Saving deleted tables needed room for all of them twice](saving-tables-needed-twice-their-room.md)
- [gRPC dropped a key in its metadata](keys-dropped-in-silence.md)
- [`backup s3://...` wrote a local folder](url-taken-for-a-folder.md)
- [`retire --before` term 99000 retired term 100000](byte-order-retired-later-numbers.md)
- [The chart lost its majority if a pod was replaced while a zone was down](pod-stayed-pending-beside-a-dead-zone.md)
- [A proposal that had waited for a rival was refused](parked-proposal-lost-its-record.md)
- [Slow reads outlasted a catch-up](slow-reads-outlasted-a-catch-up.md)
- [Shed waits of the Go client went back to the full node](shed-waits-went-back-to-the-full-node.md)
- [Errors quoted the tokens of runs and terms](errors-quoted-tokens.md)
- [Withdrawals and results were given up in a long outage](withdrawals-were-given-up.md)
- [A suspended leader still held its term](a-suspended-leader-held-its-term.md)
- [A Go client's handshakes starved its own renewals](handshakes-starved-renewals.md)
- [Three proposers were proved safe with two](three-proposers-were-proved-with-two.md)
- [The verifier rejected a summary that a wrong guess had left](the-verifier-rejected-a-stale-summary.md)
- [The model blamed sound code under two mixes of flags](the-model-blamed-sound-code.md)
- [An empty listing began a second backup over the first](empty-listing-began-a-second-backup.md)
- [Any refusal of S3 passed for a missing or an existing file](any-answer-of-s3-was-final.md)
- [A backup stopped for good where it could not delete](backup-needed-to-delete.md)
- [A later share rewrote a lost table, and hid the loss](share-rewrote-a-lost-table.md)
- [A backup took another public key in silence](backup-took-another-key.md)
- [The manual's rsync ruined the copy of a new backup](two-backups-had-one-name.md)
- [`--accept-damage` dropped sound data, and could not be interrupted](accept-damage-dropped-sound-data.md)
- [A trim without the entries that it kept killed a chain](trim-outran-its-chain.md)
- [An import took doubled text, and half a pipe](import-took-doubled-text-and-dead-pipes.md)
- [`retire --slot` cut a chain or an election](one-retired-slot-cut-a-chain.md)
- [A withdrawn claim of `once` won later](withdrawn-claim-won-later.md)
- [An interrupted restore that later met damage needed a new cluster](interrupted-restore-met-damage.md)
- [A listing lacked a voided holder at the end of a page](page-ended-at-a-voided-holder.md)
- [The feed lacked a holder that a seal had voided](feed-lacked-a-voided-holder.md)
- [A run that was open at an export could not be ended after `import --identity`](imported-run-could-not-be-ended.md)
- [One trim made every backup unrestorable](a-trim-made-backups-unrestorable.md)
- [An import called a holder that a seal had voided a conflict](import-called-a-voided-holder-a-conflict.md)
- [The marker of one batch killed an imported chain](one-batchs-marker-killed-a-chain.md)
- [An election repeated its terms after an import](import-repeated-terms.md)
- [A restore or an import brought back a part of a claim](restore-had-a-part-of-a-claim.md)
- [A loser whose rival an import lacked got 410, and later another answer](loser-without-its-rival.md)
- [A withdrawn claim that was in flight bound its request, or deposed an owner](withdrawn-claim-left-traces.md)
- [Doubled text passed for an export of 0.1.0](doubled-text-passed-for-an-old-export.md)
- [A withdrawal bound a name to the empty request](withdrawal-bound-the-empty-request.md)
- [With clocks that differed, `once` took over from live owners](skewed-clocks-took-over-live-owners.md)
- [A live run was taken over just after its beat](dropped-beat-hastened-a-takeover.md)
- [One caller's beats kept dead leaders in office](flood-of-beats-kept-dead-leaders.md)
- [An owner without rights blocked a takeover](revoked-owner-blocked-a-takeover.md)
- [A live leader was deposed beside a healthy majority](healthy-majority-deposed-a-leader.md)
- [A term that was over was held again after restarts](ended-term-was-held-again.md)
- [A repeated campaign won beside a rival](repeated-campaign-won-beside-a-rival.md)
- [A node read in a tight loop after a waiter of `once` hung up](once-spun-after-a-waiter-hung-up.md)
- [After an import, an owner that was taken over replaced a name's result](deposed-owner-replaced-an-imported-result.md)
- [A node outside its group could never read a chain](distant-node-never-read-a-chain.md)
- [A retired chain answered a retry after its `410`](retired-chain-answered-a-retry.md)
- [Without TLS, a chain told a winner to append again](chain-told-its-winner-to-append-again.md)
- [Taking a snapshot suspended the stamps](a-snapshot-suspended-the-stamps.md)
- [The scrub condemned sound stores](the-scrub-condemned-sound-stores.md)
- [A bad disk kept retired values in the feed, and stalled backups](a-bad-disk-kept-retired-values-in-the-feed.md)
- [A link that dropped large packets stopped a rebooted cluster](a-stuck-link-counted-as-up.md)
- [An old node rejoined, and backups through it lost claims](an-old-node-rejoined.md)
- [Healing and regrouping filled the disks of sound nodes](moves-filled-sound-disks.md)
- [Retirements held up a refill, and missed a former holder](retirements-held-up-copies-and-missed-former-holders.md)
- [A catch-up never outran a busy group](a-catch-up-never-outran-its-group.md)
- [A hung disk kept every read in memory](a-hung-disk-kept-every-read.md)
- [Two changes of members never ended](changes-of-members-that-never-ended.md)
- [A witness with a hung or full disk lost its proof at a restart](a-witness-lost-its-proof-at-a-restart.md)
- [Seals, and the retirements in listings, outgrew a message](seals-and-listed-retirements-outgrew-a-message.md)
- [Replicas whose clocks differed copied what they had](clocks-that-differed-made-replicas-copy.md)
- [A watcher that was slower than the cluster was never told `complete`](a-slow-watcher-was-never-complete.md)
- [Markers outgrew a message](markers-outgrew-a-message.md)
- [A restore and a backup gave up at a 429 that they had caused](tools-took-429-for-final.md)
- [One frozen node or hung disk made a restore crawl](restore-crawled-beside-a-bad-node.md)
- [A backup stalled once its link slowed](backup-stalled-once-its-link-slowed.md)
- [A restore that went on in shares waited for ever](share-took-an-old-mark-for-its-first.md)
- [A repeated import asked for leave to delete](repeated-import-asked-to-delete.md)
- [An imported trim replaced another chain of that name](imported-trim-rewound-a-chain.md)
- [An imported release freed another caller's run](imported-release-freed-another-run.md)
- [Nodes that had stepped aside kept calls waiting for a silent one](asides-kept-calls-at-a-silent-node.md)
- [What a node remembered of chains kept whole requests and chunks in memory](hints-of-chains-kept-whole-chunks.md)
- [A trim ignored its body](a-trim-ignored-its-body.md)
- [A withdrawn right still claimed a name, and ended no wait](a-withdrawn-right-claimed-a-name.md)
- [Claims and waiters passed the rate limit](claims-and-waiters-passed-the-rate-limit.md)
- [Recipes showed their secrets in the slow log, and stored bytes uncounted](recipes-escaped-the-log-and-the-metric.md)
- [HAProxy's guards knew only `PUT`](haproxy-guarded-only-puts.md)
- [A seal beside a rule made a kept chain unreadable](a-seal-beside-a-rule-hid-a-chain.md)
- [The runners left processes behind](runners-left-processes-behind.md)
- [A job that was stopped with its runner failed for good](a-stopped-job-failed-for-good.md)
- [`once run` cut its output, and was tied to its reader](once-run-was-tied-to-its-reader.md)
- [A command that never started stayed in progress](a-command-that-never-started-stayed-in-progress.md)
- [An example paid twice, and other commands misled a script](commands-were-unsafe-to-copy.md)
- [The middleware replayed what its handler had not answered](middleware-replayed-what-was-not-answered.md)
- [A key changed how a handler ran](a-key-changed-how-a-handler-ran.md)
- [Appends competed with their own hedges on slow disks](appends-competed-with-their-hedges.md)
- [Stray parts of an export lost a later run's output](stray-parts-lost-an-output.md)
- [Proofs left out runs and renewals, and did not say so](proofs-left-out-runs-and-renewals.md)
- [A plain check missed three kinds of bug](the-ladder-missed-three-kinds.md)
- [CI passed tests that had not run](ci-passed-what-had-not-run.md)
- [The Go client's chains, claims and `once` lacked what proposals have](go-requests-had-a-path-of-their-own.md)
- [A balancer's 404 ended terms, dropped results and left claims open](a-balancers-404-was-final.md)
- [A read that was shed undid a seal's count](a-shed-read-undid-a-seals-count.md)
- [A spent budget of hedges hid a silent node](a-spent-budget-hid-a-silent-node.md)
- [A restore outran a refill](a-restore-outran-a-refill.md)
- [A Java client stood still for ever](a-java-client-stood-still.md)
- [Idle watches kept out a client's appends and claims](idle-watches-kept-out-appends.md)
- [The packages believed a revoked node while they waited](waits-believed-a-revoked-node.md)
- [Python renewed a term that nobody was given](python-renewed-an-orphaned-term.md)
- [Slow campaigns burnt terms and never led](slow-campaigns-burnt-terms.md)
- [Node lost results while its event loop was busy](nodes-busy-loop-lost-results.md)
- [Small files pushed a scan off the change log](small-files-pushed-a-scan-off-the-log.md)
- [A short-lived change log outran a scan](a-short-lived-log-outran-a-scan.md)
- [In a long log of `once`, a spent token claimed again](long-log-forgot-a-spent-token.md)
- [`import --identity` passed over chains and claims](identity-skipped-chains-and-claims.md)
- [A note passed for a large output](a-note-passed-for-a-large-output.md)
- [A runner left its claim in doubt after a short outage](a-runner-left-its-claim-in-doubt.md)
- [Nodes on steadily slow links were never suspected](steadily-slow-links-were-never-suspected.md)
- [The middleware lost the end of a response](middleware-lost-the-end-of-a-response.md)
- [A seal's listing lacked holders](a-seals-listing-lacked-holders.md)
- [Rival claims had no winner](rival-claims-had-no-winner.md)
- [A race left names that no claim could take](a-race-left-names-that-no-claim-could-take.md)
- [A claim's fate was under its last name](a-claims-fate-was-under-its-last-name.md)
- [Claims that waited for a slow disk kept out those of sound groups](slow-claims-kept-out-others.md)
- [A sealed election called a live term over, and then held it again](sealed-term-came-back.md)
- [A node whose access file lagged took over live runs](lagging-access-file-took-over-live-runs.md)
- [A node that started with its clock beyond 2157 hung once that was corrected](node-started-with-a-clock-beyond-2157.md)
- [Listings and the feed did not say what a trim had deleted](trim-was-hidden-from-listings.md)
- [A call of `once` had no deadline of its own](once-had-no-deadline.md)
- [The end of a run needed groups that held none of its slots](end-needed-unrelated-groups.md)
- [During an upgrade, a withdrawn token won at an old node](withdrawn-token-won-at-an-old-node.md)
- [The runners' witness swallowed signals](a-witness-swallowed-signals.md)
- [The mended middleware erred in three new ways](the-mended-middleware-erred-anew.md)
- [A body that came late was refused for good](a-late-body-was-refused-for-good.md)
- [The Go middleware replayed a payout that its deadline had cut short](go-replayed-a-payout-that-its-deadline-cut.md)
- [A late copy of a campaign won a term for nobody](a-late-campaign-won-a-term-for-nobody.md)
- [The proxy won a term for nobody after it had answered `200`](the-proxy-won-a-term-after-200.md)
- [A close dropped a result that was on its way](a-close-dropped-a-result-on-its-way.md)
- [A Python client's debts ended with their event loop](pythons-debts-ended-with-their-loop.md)
- [A slow campaign led beside the next leader](a-slow-campaign-led-beside-the-next-leader.md)
- [The proxy stranded a name of `once` after it had answered `202`](the-proxy-stranded-a-name-after-202.md)
- [A producer that failed decided half a value](a-failed-producer-decided-half-a-value.md)
- [A command's children outlived a runner that was killed with its keeper](children-outlived-runner-and-keeper.md)
- [During a service's upgrade, an old instance refused a repeated upload](an-old-instance-refused-a-repeated-upload.md)
- [Express stored an outer timeout's answer, and stopped a pipe at a hang-up](express-stored-an-outer-timeout.md)
- [`/proc` hid a leader's command from its runner](proc-hid-a-leaders-command.md)
- [A recovery kept a trim that had outrun its chain](recovery-kept-a-stale-trim.md)
- [An import mixed two histories of a log of `once`](import-mixed-two-logs-of-once.md)
- [A `403` for an absent file blocked a sound backup](a-403-for-an-absent-file.md)
- [`--accept-damage` dropped a segment for one bit of its header](a-lost-header-cost-its-segment.md)
- [Renewals waited behind a ping](renewals-waited-behind-a-ping.md)
- [An interruption dropped Python's result](an-interruption-dropped-pythons-result.md)
- [A fork held its parent's term](a-fork-held-its-parents-term.md)
- [A coroutine passed for a lost result](a-coroutine-passed-for-a-lost-result.md)
- [A cut of half a lease ended terms](a-cut-of-half-a-lease-ended-terms.md)
- [A restore that went on read a note for each earlier load](a-restore-read-all-its-notes.md)
- [A stopped group locks a client out of `once`](a-stopped-group-locked-a-client-out.md)
- [The feed never became complete on a slow link](the-feed-never-ended-on-a-slow-link.md)
- [A starved survivor made its set late](a-starved-survivor-made-its-set-late.md)
- [New claims waited behind the backlog of a surge](new-claims-waited-behind-a-surge.md)
- [Calls of many steps stayed overloaded on slow nodes](calls-of-many-steps-stayed-overloaded.md)
- [A crowd's repeats buried the survivors of a freeze](a-crowds-repeats-buried-the-survivors.md)
- [Appends to many chains stayed overloaded](appends-to-many-chains-stayed-overloaded.md)
- [Results piled up in a surge of `once`](results-piled-up-in-a-surge.md)
- [The beats of calls without a run buried the nodes](beats-of-waiting-calls-buried-the-nodes.md)
- [A run's end was dropped if it came just before the withdrawal of a takeover](an-end-came-before-the-withdrawal-of-a-takeover.md)
- [Void claims were listed as in progress](void-claims-were-listed-as-in-progress.md)
- [Campaigns kept a cluster down after a freeze](campaigns-kept-a-cluster-down-after-a-freeze.md)
