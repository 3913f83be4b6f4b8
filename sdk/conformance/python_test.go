package conformance

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/verdict-project/verdict/internal/lab/local"
)

// Servers such as gunicorn load an application, which may have used its client, and then fork.
const forking = `
import os, verdict
with verdict.Client() as client:
    assert client.propose("before", "v").won
    if not os.fork():
        os._exit(0 if client.propose("child", "v").won else 1)
    assert os.wait()[1] == 0
    assert not client.propose("child", "v").won
`

func TestAPythonClientWorksOnBothSidesOfAFork(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	python := exec.Command("timeout", "60", filepath.Join(installed(t), "python/bin/python"), "-c", forking)
	python.Env = append(os.Environ(), endpoints(c.Endpoints()...), "VERDICT_CA="+c.file("ca.pem"), c.credential(certificate))
	if output, err := python.CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, output)
	}
}
