# Formatting, vet and staticcheck, also of the files behind the tags "long", "known" and "baddisk".
unformatted=$(gofmt -l .)
if [[ -n $unformatted ]]; then
	echo "run gofmt -w on:" $unformatted
	exit 1
fi
go mod tidy -diff
CGO_ENABLED=0 go build -o /dev/null ./cmd/verdict
go vet -tags long,known,baddisk ./...
"$(go -C tools tool -n staticcheck)" -tags long,known,baddisk ./...
