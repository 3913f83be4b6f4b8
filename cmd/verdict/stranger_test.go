package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
)

func TestCommandsMustBeToldTheirClusterAndKeepToIt(t *testing.T) {
	heavy.Skip(t)
	t.Parallel()
	ours, stranger := localtest.Start(t, local.Config{Nodes: 3, Groups: 4}), localtest.Start(t, local.Config{Nodes: 3, Groups: 4})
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
	commands := [][]string{{"propose", "s", "v"}, {"read", "s"}, {"list", "s"}, {"import", file}, {"export"},
		{"inspect", "s"}, {"node", "map"}, {"home", "list"}}
	for _, args := range append(commands, []string{"status"}) {
		if said := run(2, stranger.Nodes[0].Addr, args...); !strings.Contains(said, "VERDICT_CLUSTER") || !strings.Contains(said, "--cluster-id") {
			t.Errorf("with no id, verdict %v says %s", args, said)
		}
		if said := run(1, strings.Join(stranger.Endpoints(), ","), append(args, "--cluster-id", ours.ID())...); !strings.Contains(said, "wrong cluster") {
			t.Errorf("at another cluster, verdict %v says %s", args, said)
		}
	}
	for _, args := range commands {
		run(0, both, append(args, "--cluster-id", ours.ID())...)
	}
	run(1, stranger.Nodes[0].Addr, "import", file, "--cluster-id", ours.ID())
	run(2, both, "read", "s", "--cluster-id", "production")
	if listed := run(0, stranger.Nodes[0].Addr, "list", "", "--cluster-id", stranger.ID()); listed != "" {
		t.Errorf("the stranger has decided %s", listed)
	}
}
