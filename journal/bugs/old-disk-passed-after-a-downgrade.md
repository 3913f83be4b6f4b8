# An old disk that had run 0.1.0 passed at its upgrade

**Found by** a tester of the fixes for the counters.

**How it showed.** Three disks were put back block for block, and each was started a few times on 0.1.0, alone. After the upgrade all was well, and a rival won 20 of 20 decided slots.

**Cause.** The lineage before a downgrade counted as the store's own, so only the counts of flushes were compared with the lasting counter. 0.1.0 had added enough.

**Fix.** That exception is gone. The store [now knows the very commit](a-counter-out-of-sight.md) at which the downgrade began.

**Test.** `TestALastingCounterFromBeforeADowngradeExposesOnlyAnOldCopy`.

**Cost.** A disk that was restored during a downgrade, and caught up there, is always behind once more.
So is a sound disk that went back to 0.1.0 from an unreleased build before `1c6bd2f`, as another tester showed, since those did not store that commit. Start such a disk on this release before you go back.
