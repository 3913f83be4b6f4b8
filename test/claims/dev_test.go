//go:build long

package claims

import (
	"os/exec"
	"testing"
)

// firstSteps are those of the README. They use the default ports, so they get a network of their own.
const firstSteps = `
ip link set lo up
run() {
	"$0" dev >dev.log 2>&1 & dev=$!
	until grep -q Ready dev.log; do kill -0 $dev || exit; sleep 0.1; done
	"$@"
	kill -INT $dev; wait $dev; echo "dev $?"
	curl -s 127.0.0.1:7408/readyz || echo gone
}
first() {
	curl -s -w ' %{http_code}\n' -X PUT -d alice 127.0.0.1:7400/v1/slots/batch/42/owner
	curl -s -w ' %{http_code}\n' -X PUT -d bob 127.0.0.1:7402/v1/slots/batch/42/owner
	curl -s 127.0.0.1:7408/metrics | grep -c '^# TYPE verdict_requests_total counter'
}
again() { "$0" propose batch/42/owner carol 2>/dev/null; echo " $?"; }
run first
rm dev.log
run again
`

func TestTheFirstStepsOfTheREADMEWorkAndTheirDataStays(t *testing.T) {
	needs(t, "unshare", "-rn", "sh", "-c", "ip link set lo up && curl --version")
	t.Parallel()
	steps := exec.Command("timeout", "2m", "unshare", "-rn", "bash", "-c", firstSteps, verdict)
	steps.Dir = t.TempDir()
	const want = "alice 201\nalice 200\n1\ndev 0\ngone\nalice 3\ndev 0\ngone\n"
	if got, err := steps.Output(); err != nil || string(got) != want {
		t.Errorf("they print %q (%v), want %q", got, err, want)
	}
}
