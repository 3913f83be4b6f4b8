# The documented copy spread a cut segment

**Found by:** a model-run test of the operator's tools.

**How it showed.** A segment was cut short. `backup status` exited 0, and the documented `rsync` then overwrote the sound far copy.

**Cause.** No header gave a segment's length, and that `rsync` replaced files which should never change.

**Fix.** The header has the length, which `status` compares. The documented command has `--ignore-existing`.

**Test.** `TestTheStatusShowsASegmentThatWasCut`.

**Cost.** One more field, which 0.2.0 ignores. In the segments of 0.2.0, only `verify` finds a cut.
