# A live leader was deposed beside a healthy majority

**Found by** a model-run review of the design.

**How it showed.** One node had missed the beats, and two others were then cut off. Every renewal got `503` until the lease had run out.

**Cause.** A poll needed a majority of all five to agree, so two against one was an error. A renewal polls before it beats, so the third node never heard another.

**Fix.** Any majority gives a finding, and one that disagrees means that the owner lives.

**Tests.** The planted bug "a majority must agree" in package silence.

**Cost.** Such a poll waits as long again, and 25 ms, for the other keepers.
