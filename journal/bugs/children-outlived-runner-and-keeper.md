# A command's children outlived a runner that was killed with its keeper

**Found by** a model-run test of the runners.

**How it showed.** `SIGKILL` for both processes, as `kill -9 $(pidof verdict)` sends it, ended the command and none of its children. Those could pay beside the next run.

**Cause.** Only [the keeper and the runner](../owning-a-command.md) ended the tree. The kernel's signal at a parent's death is not inherited.

**Fix.** The kernel sends a signal of one's choice to a pipe's owner as the other end closes, and that owner may be a process or a group. The keeper holds one such pipe, set to `SIGKILL`, for each group that the job has made and for each of its other processes. It looks for new ones every 50 ms, or up to once a second if the job has many threads.
A third process would only have made it take three kills. Tracing the job would cover every child from its birth, but breaks `sudo` and debuggers.

**Test.** `TestNothingOutlivesARunnerThatIsKilledWithItsKeeper`.

**Cost.** The looks take at most half a percent of a core for a job of up to some hundred threads. If only the keeper is killed, the children get `SIGKILL` without a `SIGTERM` first.

## What remains

The command of `once run` shares its caller's process group, which must be spared. So a process there that began after the last look has no pipe, and nor has one that has just left its group. Nor has any beyond the 400th.
