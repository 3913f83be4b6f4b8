# Formatting, types and linters for the Go of every module, with its tests and the files behind tags.
#: lane computing
#: needs modules
unformatted=$(gofmt -l .)
if [[ -n $unformatted ]]; then
	echo "run gofmt -w on: $unformatted"
	exit 1
fi
CGO_ENABLED=0 go build -o /dev/null ./cmd/verdict

export GOFLAGS="$GOFLAGS -tags=long,known,baddisk"
staticcheck=$(go -C tools tool -n staticcheck)
for module in $(git ls-files '*go.mod' | xargs dirname); do
	for command in 'go mod tidy -diff' 'go vet ./...' "$staticcheck ./..."; do
		echo "cd $module && $command"
	done
done | .ci/together 2
