# What a developer runs. The tests of web pages, alerts and examples would be
# skipped without these programs.
for need in chromium:chromium prometheus:prometheus python3:python3 node:nodejs; do
	if ! command -v "${need%:*}" >/dev/null; then
		apt-get update -qq && apt-get install -y -qq --no-install-recommends "${need#*:}"
	fi
done
go test -timeout 15m ./...
