# Owning a command

## The problem

`once run` and `leader run` each had their own way to stop a command, and [each left processes behind](bugs/runners-left-processes-behind.md) that paid or wrote.

| option | |
|---|---|
| A process group, and a guard that kills it | What `leader run` had. `timeout`, `setsid` and `su` leave the group. |
| A cgroup | An ordinary user has none to give. |
| A namespace of process ids | It needs a namespace of users, which changes what the command may do, and many hosts forbid it. |
| The runner adopts orphans | It finds them all, but only while it lives. |
| A keeper between the two adopts them, and the runner does if that dies | Chosen: `internal/process/job`. |

The keeper is the same binary under another name. It leaves the runner's process group once the command has started, so that a kill of that group spares it.
At first it stayed in the session. A command's exit then orphaned the runner's group anew, and the kernel hung up on three nodes that a test in that group had frozen. So it leaves the session too.
For `leader run` it leaves before the command starts, since `TestRunners` once killed the group in between, on crowded cores. For `once run` it cannot, and that test waits out the moment.
If both are killed at once, [the kernel ends the job](bugs/children-outlived-runner-and-keeper.md). Nothing ends a process that has become another user, as under `sudo`.

A command of `once run` that succeeds may still leave processes, as the manual of 0.4.0 allowed. To end them could stop a payment that has been recorded as made.

## Whose signal was it?

A terminal, or a supervisor, signals the command as well as the runner. The runner must then not pass the signal on, and must not record the command's failure as final. Go does not give a signal's sender.

| option | |
|---|---|
| Give the command its own group, and pass on everything | It loses the terminal, and a supervisor that signals a whole service still doubles it. |
| Wait 200 ms for the runner's copy | The rough patch. It mends the record, by a timer, and not the doubling. |
| The keeper is the witness | `kill $(pidof verdict)` would reach both, and the command would never be told. |
| A shell in the command's group is the witness | Chosen. It has no handlers, so once the signal is pending it cannot answer a question. |

In an image without `/bin/sh` every signal is passed on, and the record rests on the wait.

## An ignored `SIGTERM`

Go's runtime installs its handler for `SIGTERM` before any code of the program runs, and an `exec` resets a handled signal to its default. The runtime keeps what it found, but gives it out only for `SIGINT` and `SIGHUP`: `signal.Ignored` says no, and `signal.Reset` leaves the handler in place.
The parent's mask in `/proc` would be a guess, and there is none after `trap "" TERM; exec verdict`. What is left is a C constructor, which needs cgo, or reading a private variable of the runtime. Neither was built.
