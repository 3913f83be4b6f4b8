# A runner left its claim in doubt after a short outage

**Found by** a model-run test of the clients.

**How it showed.** Three nodes froze for 12 s. Runners exited 4 and said to call again, and their claims won after the thaw. Those jobs never ran.

**Cause.** The runner gave its claim 5 s and its withdrawal 5 s.

**Fix.** While a claim is in doubt it goes on for 30 s, or for `--timeout`. After a longer outage it says that the name may need a takeover. A process that has exited can withdraw nothing, so that much remains.

**Test.** The script `once-run-outage`. **Cost.** In an outage a runner exits later.
