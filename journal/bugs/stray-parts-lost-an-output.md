# Stray parts of an export lost a later run's output

**Found by** a model-run test of the operator's tools.

**How it showed.** An export had a part of a large output of `once run`, but not its claim. After the import the job ran again as run 1, its parts lost to the strays, and its output was recorded as lost.

**Cause.** Parts were named by the fencing number, which an import or a restore can give again.

**Fix.** They are named by the output's hash. Those of 0.4.0 are still read.

**Test.** The script `once-run`. **Cost.** The command line of 0.4.0 cannot read a new output of over 65,000 bytes.
