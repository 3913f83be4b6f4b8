package conformance

import (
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
	startCluster(t, local.Config{Nodes: 3}).runProgram(t, "python", forking)
}
