# One boot without volumes stopped groups for good

**Found by** a model-run test of the core.

**How it showed.** Three of five machines started once on empty directories, and then rebooted on their whole disks. No empty one had voted, yet only a recovery was left.

**Cause.** An empty disk claimed its seat at once, though it could not catch up. The other two stored the claims, and the real disks took themselves for behind.

**Fix.** A disk that counts for nothing still claims, but its messages name nobody in its seat until pages show enough whole disks for a catch-up (`replica/reticence.go`).
A founder shows its claim once it has its permit. And a rebooted replica that sees enough whole disks asks for it: without that, one cut link at the empty disk stopped the group.

To delay the claim itself had been tried. The empty disk then speaks in the real one's incarnation, which breaks a lemma. To drop its messages would be plainly safe, but then no `503` could name the lost disks.

**Tests.** The stories `empty_disks_that_cannot_catch_up_fence_nobody` and `a_rebooted_replica_asks_for_a_withheld_claim`, `TestAMajorityThatBootedOnceWithoutItsVolumesGoesOnAfterAReboot`, and `verdict check --reticent`.

**Cost.** One more round of probes before an empty or old disk votes, and before a group forms. One test of the header for each message sent. One optional field in a page.
