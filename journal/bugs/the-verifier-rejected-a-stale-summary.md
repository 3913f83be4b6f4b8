# The verifier rejected a summary that a wrong guess had left

**Found by** a model-run test of the checker, in one of 5,400 random programs. It had been seen once before, and could not be repeated then.

**How it showed.** On a safe table of 28 rules, the merging search ended in "the verifier rejects the search's result".

**Cause.** An exit drops a root to which a silent step leads from another root. A step that sends only noise is silent, and this one lies beyond the exit, so the view did not list its message.
Once that guess proved wrong, the next attempt kept the view's summary, with the root missing, and no guess was left to blame.

**Fix.** A summary lists the noise that its exits relied on, and is made again if that guess was wrong. To drop all summaries at any wrong guess of noise mends it too, but repeats their work.

**Test.** `TestAWrongGuessOfNoiseBeyondAnExitOnlyCostsTime`. **Cost.** 24 bytes for each view.
