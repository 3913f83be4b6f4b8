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
for tool in staticcheck errcheck exhaustive; do
	install -D -t "$VERDICT_CI_SCRATCH/linters" "$(go -C tools tool -n $tool)"
done
PATH=$VERDICT_CI_SCRATCH/linters:$PATH
export excluded=$PWD/tools/errcheck

# A switch lists every value of its type, or has a default. The long enumerations of reflect and Pebble are excused.
for module in $(git ls-files '*go.mod' | xargs dirname | sort); do
	sed "s|^|cd $module \&\& |" <<-'END'
		go mod tidy -diff
		go vet ./...
		staticcheck ./...
		errcheck -ignoretests -exclude "$excluded.txt" ./...
		errcheck -exclude <(cat "$excluded"{,-tests}.txt) ./...
		exhaustive -d -typeignore '^reflect\.|cockroachdb' ./...
	END
done | .ci/together 2
