# The heavy and the long tests of the fault runner. They judge deadlines, in up to four scenes at once, so no other package shares their cores.
#: lane deadlines
#: least 8
go test ./internal/lab/chaos -tags heavy -timeout 15m
.ci/test-long internal/lab/chaos
