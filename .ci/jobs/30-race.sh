# The race detector slows code tenfold, so tests that are heavy on the processor
# shrink under -short. It needs a C compiler, which the product does not.
if ! command -v gcc >/dev/null; then
	apt-get update -qq && apt-get install -y -qq gcc libc6-dev
fi
export CGO_ENABLED=1

# Under the detector Pebble records a stack for each look-up, and Go does that for one goroutine
# at a time. So the test with the most look-ups gets a process of its own.
apart=TestAPowerLossAtAnySync
.ci/together 2 <<-END
	go test -race -short -timeout 20m ./... -skip $apart
	go test -race -short -timeout 20m ./internal/service/store -run $apart
END
