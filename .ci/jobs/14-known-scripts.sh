# The scripts of docs/known-issues.md, which are expected to fail: see test/open/run. They need root, loop devices and FUSE.
#: lane deadlines
#: least 12
#: needs prometheus strace ip faults
#: only-in-all
test/open/run -j 3
