# `--trust-disk` did not cover a seat that was changing hands

**Found by:** not recorded.

**How it showed.** Both holders of a seat rebooted just after the claim, with a third node away. Every node ran with `--trust-disk`, and the group waited for a `vouch`.

**Cause.** The flag was one `vouch` at the start. A retired holder heeds none, and an heir heeds one only after it has copied a majority.

**Fix.** The replica keeps the word (`Config.Trusted`). A retired holder's page says that it is trusted, the heir stores that with what it inherits, and a trusted heir vouches for both
once a majority has flushed its claim. The old holder cannot simply call itself current: no majority has the claim that it made after its reboot, and that could hide a later, lesser one.
Our first try kept the old holder's word in memory, and the checker showed a group that stalled when that node then went away.

**Tests.** `TestATrustedDiskNeedsNoVouchWhileItsSeatChangesHands`, `TestANewHoldersTrustIsNoWordForTheOldOne`. The checker has `--trusted`, and finds `heir-ignores-trust`.

**Cost.** One flag in a page, which 0.1.0 drops as malformed. Only a retired holder sets it. An heir that has [passed over a newcomer](removed-newcomer-counted-as-dead.md) takes no standing word.
