package upgrade

import (
	"context"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/heavy"
)

// recoverStep returns a step of "verdict recover" as it is run on a node's machine.
func (c *cluster) recoverStep(ctx context.Context, name rune, args ...string) *exec.Cmd {
	n := string(name)
	cmd := exec.CommandContext(ctx, c.binary, append([]string{"recover"}, args...)...)
	cmd.Args = append(cmd.Args, n+"="+n+"/data", "--rollback-counter-dir", n+"/counter", "--sync-rollback-counter")
	cmd.Dir, cmd.Env, cmd.Stderr = c.dir, append(os.Environ(), "XDG_STATE_HOME="+c.path(n+"/state")), c.t.Output()
	return cmd
}

// recover follows docs/backup.md, and kills each node's apply later and later until one ends.
func (c *cluster) recover() {
	plan := []string{"recover", "plan"}
	for _, name := range c.Members {
		survey, err := c.recoverStep(c.t.Context(), name, "survey").Output()
		c.check(err)
		plan = append(plan, string(name)+".survey", "--address", string(name)+"="+c.address(name))
		c.check(os.WriteFile(c.path(string(name)+".survey"), survey, 0o600))
	}
	c.run(plan...)
	for _, name := range c.Members {
		for life, killed := 10*time.Millisecond, true; killed; life += life / 2 {
			ctx, cancel := context.WithTimeout(c.t.Context(), life)
			err := c.recoverStep(ctx, name, "apply", "recovery/plan.json").Run()
			if killed = err != nil && ctx.Err() != nil; !killed {
				c.check(err)
			}
			cancel()
		}
	}
	c.check(os.Rename(c.path("recovery/cluster.yaml"), c.path("cluster.yaml")))
	if c.TLS {
		c.check(os.Rename(c.path("certs"), c.path("old-certs")))
		c.run("certs", "--like", "old-certs")
	}
}

func TestTheRecordedDataOfEveryReleaseIsRecoveredWhole(t *testing.T) {
	heavy.Skip(t)
	t.Parallel()
	fixtures, _ := filepath.Glob("testdata/*/*.zip")
	if len(fixtures) == 0 {
		t.Fatal("nothing is recorded")
	}
	for _, fixture := range fixtures {
		t.Run(strings.TrimPrefix(fixture, "testdata/"), func(t *testing.T) {
			t.Parallel()
			c := unpack(t, fixture)
			c.check(os.RemoveAll(c.path("c/data")))
			c.check(os.Mkdir(c.path("c/data"), 0o700))
			c.check(os.MkdirAll(c.path("d/data"), 0o700)) // a new node may never have started
			c.recover()
			c.start(c.Members)
			c.awaitReady(c.Members)
			if !c.TLS { // a token names the cluster
				c.run("open")
			}
			// Rivals go first, or a winner's retry would decide a lost slot again and hide the loss.
			for _, winners := range []bool{false, true} {
				for _, want := range c.Answers {
					if winners == (want.Status == http.StatusCreated) {
						c.expect('c', want)
					}
				}
			}
			c.decide(c.Answers[0].Identity, "recovered/", 3)
		})
	}
}
