# The long tests of the fault runner. They judge deadlines, in four scenes at once, so no other package shares their cores.
#: lane deadlines
#: least 8
.ci/test-long internal/lab/chaos
