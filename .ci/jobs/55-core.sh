# The heavy tests of the core and of the other packages that only compute, which are mostly searches.
#: lane computing
#: needs rsync
.ci/heavy computing -timeout 50m
