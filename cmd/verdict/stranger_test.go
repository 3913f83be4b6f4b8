package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
)

func TestNoCommandUsesEndpointsThatDisagreeUnlessTheClusterIsPinned(t *testing.T) {
	t.Parallel()
	ours, stranger := localtest.Start(t, local.Config{Nodes: 3, Groups: 4}), localtest.Start(t, local.Config{Nodes: 3, Groups: 4})
	m, err := topology.Load(ours.File)
	if err != nil {
		t.Fatal(err)
	}
	run := func(want int, endpoints string, args ...string) string {
		t.Helper()
		command := exec.Command(localtest.Binary(t), append(args, "--endpoints", endpoints, "--timeout", patience.String())...)
		output, _ := command.CombinedOutput()
		if code := command.ProcessState.ExitCode(); code != want {
			t.Errorf("verdict %v exits %d, and not %d: %s", args, code, want, output)
		}
		return string(output)
	}
	file := filepath.Join(t.TempDir(), "decisions")
	if err := os.WriteFile(file, []byte(`{"slot":"imported","value":"v","key":"k"}`+"\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	both := stranger.Nodes[0].Addr + "," + ours.Nodes[0].Addr
	commands := [][]string{{"propose", "s", "v"}, {"read", "s"}, {"list", "s"}, {"import", file}, {"export"}}
	for _, args := range commands {
		if said := run(1, both, args...); !strings.Contains(said, "leads to the wrong cluster") {
			t.Errorf("verdict %v says %s", args, said)
		}
	}
	for _, args := range commands {
		run(0, both, append(args, "--cluster-id", m.Cluster.String())...)
	}
	run(1, stranger.Nodes[0].Addr, "import", file, "--cluster-id", m.Cluster.String())
	run(2, both, "read", "s", "--cluster-id", "production")
	if listed := run(0, stranger.Nodes[0].Addr, "list", ""); listed != "" {
		t.Errorf("the stranger has decided %s", listed)
	}
}
