# A job that was stopped with its runner failed for good

**Found by** a model-run test of the commands.

**How it showed.** A supervisor sent SIGTERM to the process group. The job had paid, and exited 1. In 10 of 61 runs that was recorded as a final failure. One Ctrl-C also reached a job twice, SIGUSR1 and SIGUSR2 never did, and an ignored SIGINT was no longer ignored.

**Cause.** The runner saw its command's end before its own copy of the signal. It could not tell a signal for the group from one for itself.

**Fix.** [A witness](../owning-a-command.md#whose-signal-was-it) in the group dies of such a signal. None of 254 runs was then recorded.

**Test.** `TestRunners`. **Cost.** A signal is passed on 50 ms later, and a failure is recorded 100 ms later.
