# The race detector slows code tenfold, so tests that are heavy on the processor
# shrink under -short. It needs a C compiler, which the product does not.
if ! command -v gcc >/dev/null; then
	apt-get update -qq && apt-get install -y -qq gcc libc6-dev
fi
CGO_ENABLED=1 go test -race -short -timeout 20m ./...
