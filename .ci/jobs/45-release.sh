# Builds a release for every system, and runs the Helm chart's pods as processes, which takes root.
# It is a module of its own, which the job "lint" does not reach.
# cores: 8
cd deploy/release
go mod tidy -diff
go vet .
"$(go -C ../../tools tool -n staticcheck)" .
go test -timeout 20m .
