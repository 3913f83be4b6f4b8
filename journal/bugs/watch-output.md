# `verdict watch` skipped decisions in sockets, after torn lines, and with an emptied cursor file

**Found by** model-run tests of the feed and of the clients. The emptied file was a lead from reading.

**How it showed.** A Node program, whose "pipe" is a Unix socket, was killed while busy: the next run skipped 500 of 500 decisions.
After 15 kills with values of 10 kB, the reader of a pipe lacked 12 of 4,239. With an empty cursor file, `--from-now` began anew and said nothing.

**Cause.** Any output but a pipe counted as read. Any output but a readable file counted as ending in a whole line. An empty file counted as none.

**Fix.** The backlog of a socket or a terminal is its send queue. A reader that leaves empties that queue, so after a hang-up nothing more counts as read.
A run that goes on from a cursor file prints its first line twice, unless it can see how the output ends. The first cursor is saved before any
decision is printed, so a missing file means that no line was torn. `--from-now` refuses a file without a cursor, and a link to nothing.

Beginning with an empty line was rejected: it breaks every reader that parses each line, even if nothing was ever killed.

**Not mended.** The writer cannot see what waits at the far end of a TCP connection or of a pseudo-terminal. [Pipes outside Linux](watch-pipes-outside-linux.md) came later.

**Tests.** `TestWatchSavesNoCursorPastLinesThatWereLeftInASocket`, `TestWatchGivesEveryDecisionWholeAfterATornLine`,
`TestWatchFromTheBeginningSavesItsPlaceBeforeItPrints`, `TestWatchFromNowRefusesACursorFileThatHasLostItsCursor`.

**Cost.** One repeated line for each run into a pipe, and one sync before a first run prints.

## What no writer can see

The far kernel acknowledges bytes in TCP as they arrive, and sends nothing when its program reads a few of them. So take two runs in which `watch` prints a line and is killed an hour later, with its reader.
In one the reader has read the line, and in the other it has not. `watch` has seen the same in both, and so has saved the same cursor. A pseudo-terminal shows its writer no more.

That cursor is right in both only if it is before the line. This holds for each of the last lines, as many as the far buffer may hold, and its size is unknown. So only a cursor that never moves is safe,
and every run would print the whole prefix. To refuse such outputs would break `--cursor-file` at a terminal. Only the reader can say what it has, by keeping the cursor itself.

**So those outputs are now refused after all.** The command promises to skip nothing, and whoever watches at a terminal loses little without a cursor file, while a job behind `ssh -t` or inetd lost decisions.
`TestWatchKeepsNoCursorForAnOutputThatHidesUnreadLines` replaces the expected failure.
