# Outside Linux, `watch` moved its cursor past lines that waited in a pipe

**Found by** reading, with [the other outputs](watch-output.md).

**How it showed.** It has not been run there. By the code, a reader that was killed lost what was in the pipe.

**Cause.** Other systems were taken to have no backlog.

**Fix.** On macOS a pipe's size is its backlog. Before `--cursor-file` trusts a pipe on any system, it writes a byte to one of its own, and refuses unless that shows. It refuses a socket outside Linux.
To keep the cursor a pipe's capacity behind would never let `--until-complete` end.

**Test.** `TestASystemThatShowsNoBacklogOfAPipeIsFoundOut`, with a blind gauge on Linux. The code for macOS has only been compiled.

**Cost.** On Windows, `--cursor-file` no longer works with a pipe.
