# The packages for Python, Node and Java: their installation and types, the conformance suite
# with the real nginx and HAProxy, and the examples.
missing=()
for package in python3-{h2,pip,venv,wheel} mypy nginx haproxy maven \
	libmaven-{compiler,install,jar,resources}-plugin-java libsurefire-java; do
	[[ $(dpkg-query --show --showformat '${Status}' "$package" 2>/dev/null) == *' installed' ]] || missing+=("$package")
done
command -v javac >/dev/null || missing+=(default-jdk-headless)
command -v npm >/dev/null || missing+=(npm)
if ((${#missing[@]})); then
	apt-get update -qq && apt-get install -y -qq --no-install-recommends "${missing[@]}"
fi

VERDICT_SDKS=$(mktemp -d)
export VERDICT_SDKS
trap 'rm -rf "$VERDICT_SDKS"' EXIT
sdk/install-for-tests "$VERDICT_SDKS"

# Each story starts a cluster and up to a dozen clients.
go test -timeout 20m -parallel $((($(nproc) + 3) / 4)) ./sdk/conformance ./examples
