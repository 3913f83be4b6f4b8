# A resumed snapshot of memory passed for a freeze

**Found by:** not recorded. It is a known issue, and **most of it is still open.**

**How it shows.** A machine is resumed from a snapshot of its memory. Its boot id and rollback counter are as they were, so it votes without what it has confirmed since.

**Options.** A process that has lost all its links could count as rebooted. Every ordinary cut would then wait for all seats or an operator, and we do not pay that price.
So only the hypervisor can tell. Linux keeps its generation id (`vmgenid`) for the random pool, and shows it to no program. It does show the newer VMClock device, which has a counter of resumes.

**Fix, in part.** `evidence/generation.go` adds that counter to the boot id. A store looks at it before it confirms each commit, and every second. If it has changed, the store stops, and is judged as after a reboot.

**What is left.** It takes a recent hypervisor and kernel, and [access to the device](the-unit-hid-the-count-of-resumes.md). A read, or a reply that was already on its way, does not wait for a commit.
The guard has met only a file in the device's layout, and no real resume.

**Tests.** `TestAResumeThatTheHypervisorCountsIsAReboot`. `TestKnownIssueANodeResumedWithItsMemoryDecidesAgain` shows the rest.

**Cost.** Three system calls for each commit where the device can be read, and none elsewhere. The first start at which it can be read may count as a reboot.
