# The systemd unit hid the count of resumes

**Found by** a model-run review of the deployments.

**How it showed.** Under the shipped unit, [the guard against snapshots of memory](resume-passed-for-a-freeze.md) was off even where the hypervisor supports it.

**Cause.** `PrivateDevices` both hides `/dev/vmclock0` and forbids opening it, and the kernel lets only root read it.

**Fix.** The unit makes the device readable, binds it into the private `/dev`, and allows reading it. Each line does nothing if there is no such device.

**What remains.** Containers do not get it by default. Docker refuses to start one whose device is missing, as it is on most machines. A pod would have to be privileged, or have a device plugin.

**Test.** `TestTheUnitLetsTheNodeReadTheCountOfResumes`. The unit passes `systemd-analyze verify`, but has not been run on a machine with that device.

**Cost.** Every user of the machine can read the hypervisor's clock. On a machine that was resumed earlier in its boot, the first start with the new unit counts as a reboot.
