# A runner left its claim in doubt after a short outage

**Found by** a model-run test of the clients.

**How it showed.** Three nodes froze for 12 s. Runners exited 4 and said to call again, and their claims won after the thaw. Those jobs never ran.

**Cause.** The runner gave its claim 5 s and its withdrawal 5 s.

**Fix.** While a claim is in doubt, or a run is unrecorded, it goes on until it is stopped, or for `--timeout`. At first that was 30 s by default, which only moved the bug to longer outages.
If it gives up, it says that the name may need a takeover. A process that has exited can withdraw nothing, so that much remains.
To leave a process behind for that was not built: the caller has asked for an end, and a container or a service would end that process too.

**Test.** The script `once-run-outage`, and `TestARunnerOutlastsALongOutage`. **Cost.** A runner that owes something stays for as long as the outage, and says so after 30 s.
