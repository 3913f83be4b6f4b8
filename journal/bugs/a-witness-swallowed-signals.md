# The runners' witness swallowed signals

**Found by** a model-run test of the fixes, which had brought it in.

**How it showed.** Ctrl-C never reached `once run NAME -- timeout 60 ./pay`. A SIGTERM for a runner and its children never reached any command.

**Cause.** The witness had died of the signal, so the command was taken to have had it. But `timeout` leaves the group, and the witness was one of those children.

**Fix.** The signal is passed on if the command has left the group. The witness is a grandchild.

**Test.** `TestRunners`. **Cost.** A command that has left the group gets a signal for its whole service twice.
