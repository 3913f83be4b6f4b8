# What a developer runs. Without a browser, the tests of web pages would be skipped.
if ! command -v chromium >/dev/null; then
	apt-get update -qq && apt-get install -y -qq chromium
fi
go test -timeout 15m ./...
