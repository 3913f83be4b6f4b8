# A true word for one disk covered another

**Found by:** not recorded.

**How it showed.** A seat's old holder was put back to a snapshot, and its new holder copied that disk. With the only other holder of 20 decisions
down, the `503` asked whether the new holder's disk was current. It was, so the operator vouched, and rivals won the slots.

**Cause.** A new holder counts as the disk that it has inherited, so a `vouch` there was a word for both. Nothing named the second disk.

**Fix.** The word acts on such a seat only if `--also` names the old holder. The `503` names both disks, and gives that command.

**Test.** `TestAVouchForANewHolderIsNoWordForTheOldOne`.

**Cost.** One more flag, which is needed even if only the new holder has rebooted. `POST /v1/nodes/{node}/vouch` takes it as `also`.
