# What a developer runs. The tests of web pages and alerts would be
# skipped without these programs.
for need in chromium:chromium prometheus:prometheus; do
	if ! command -v "${need%:*}" >/dev/null; then
		apt-get update -qq && apt-get install -y -qq --no-install-recommends "${need#*:}"
	fi
done
go test -timeout 15m ./...
