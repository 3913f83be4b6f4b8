# `verdict propose` exited 0 without a win

**Found by** the review of 0.1.0.

**How it showed.** A value of `-h` showed the help and exited 0, which means "won". A winner whose output failed exited
1, or died of `SIGPIPE`, without its key.

**Cause.** Help is a success to the flag parser, and the key was printed only for an unknown outcome.

**Fix.** A command whose 0 is an answer exits 2 after its help, unless `--help` is its only argument. A win that cannot
be printed exits 4 with the key, also after `SIGPIPE`, `SIGHUP`, or a signal while the output is blocked. Only a `--key`
of the caller's own outlasts `SIGKILL`.

**Test.** `cmd/verdict/testdata/script/exit-zero.txtar`.

**Cost.** `verdict read -h` exits 2. A script that may read a slot named `--help` must still write `--` first.
