package main

import (
	"bufio"
	"context"
	"encoding/json"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
)

func TestAWatchOutlastsTheNodeThatItAsks(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, local.Config{Nodes: 3, Groups: 4})
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	watch := exec.CommandContext(ctx, localtest.Binary(t), "status", "--watch", "--json", "--cluster-id", cluster.ID(), "--endpoints", strings.Join(cluster.Endpoints(), ","))
	out, _ := watch.StdoutPipe()
	if err := watch.Start(); err != nil {
		t.Fatal(err)
	}
	views := json.NewDecoder(out)
	await := func(health admin.Health) (view admin.Overview) {
		for view.Health != health {
			if err := views.Decode(&view); err != nil {
				t.Fatalf("the watch ended before it said %s: %v", health, err)
			}
		}
		return view
	}

	asked := await(admin.Full).SeenFrom
	for i, n := range cluster.Nodes {
		if n.Name == asked {
			localtest.Apply(t, cluster, "kill", i)
		}
	}
	await(admin.Fragile)
	if err := watch.Process.Signal(os.Interrupt); err != nil {
		t.Error(err)
	}
	if err := watch.Wait(); err != nil {
		t.Errorf("after Ctrl-C: %v", err)
	}
}

// To the node that is asked, the others might as well be deciding beyond a partition.
func TestWaitToStopWaitsForANodeThatIsOutOfTheAskedNodesReach(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, local.Config{Nodes: 3, Groups: 4})
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	localtest.Apply(t, cluster, "kill", 1, 2)
	wait := exec.CommandContext(ctx, localtest.Binary(t), "node", "wait-to-stop", cluster.Nodes[1].Name, "--cluster-id", cluster.ID(), "--endpoints", cluster.Endpoints()[0])
	said, _ := wait.StderrPipe()
	if err := wait.Start(); err != nil {
		t.Fatal(err)
	}
	if line, _ := bufio.NewReader(said).ReadString('\n'); !strings.HasPrefix(line, "Waiting:") {
		t.Errorf("it did not wait, and said %q", line)
	}
	localtest.Apply(t, cluster, "start", 1, 2)
	if err := wait.Wait(); err != nil {
		t.Errorf("with all nodes up: %v", err)
	}
}
