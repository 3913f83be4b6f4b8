# The race detector, on the packages that the job "race" leaves out.
# The test with the most look-ups gets a process of its own.
#: lane computing
#: needs gcc
apart=TestAPowerLossAtAnySync
.ci/together 2 <<-END
	.ci/race $(go list ./... | grep -E -f .ci/computing | xargs) -skip $apart
	.ci/race ./internal/store -run $apart
END
