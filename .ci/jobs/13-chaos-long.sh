# The heavy and the long tests of the fault runner. They judge deadlines, so no other package shares their cores.
#: lane deadlines
#: least 8
go test ./internal/lab/chaos -tags heavy -timeout 15m

# Each of these scenes wants a machine. Side by side on a busy host, the nodes are starved: see journal/stalls-in-ci.md.
scenes=TestNoPromiseIsBrokenByANodesOwnDisk
go test ./internal/lab/chaos -tags long -timeout 15m -parallel 1 -run $scenes
.ci/test-long internal/lab/chaos -skip $scenes
