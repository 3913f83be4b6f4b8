# The runners left processes behind

**Found by** a model-run test of the commands.

**How it showed.** A leader's worker under `timeout` outlived its term, and wrote beside the next leader's. After `once run` was killed, a script's child and a job that had dropped root went on to pay. A leader that read from the terminal was stopped, and kept its term for ever.

**Cause.** `leader run` knew its command's processes only by their group, and `once run` relied on the signal at a parent's death, which reaches one process and is cleared by a change of user.

**Fix.** Both run their command under [a keeper](../owning-a-command.md), which adopts every orphan.

**Test.** `TestRunners`, whose worker leaves its group and its session. **Cost.** A second process for each run, about 20 ms to start it, and a shell.
