# The packages for Python, Node and Java: their installation and types, the conformance suite
# with the real nginx and HAProxy, and the examples.
#: lane clusters
#: cores 8
#: needs sdks
. .ci/sdks

# Each story starts a cluster and up to a dozen clients.
go test -tags heavy -timeout 20m -parallel $(($(nproc) < 16 ? ($(nproc) + 1) / 2 : 8)) ./sdk/conformance ./examples
