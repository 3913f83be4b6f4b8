package test

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
)

func TestANodeOutlivesTheReaderOfItsLog(t *testing.T) {
	t.Parallel()
	c := startClusterOf(t, local.Config{Nodes: 3, Groups: 2})
	c.do("kill", 0)
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	reader.Close()
	defer writer.Close()
	node := exec.Command(c.Nodes[0].Command[0], c.Nodes[0].Command[1:]...)
	node.Env, node.Stderr = append(os.Environ(), c.Nodes[0].Env...), writer
	if err := node.Start(); err != nil {
		t.Fatal(err)
	}
	defer node.Wait()
	defer node.Process.Kill()
	c.expect(0, proposal("slot", "v"), http.StatusCreated, "v") // it has logged that it serves
}

func TestCertsThatRunAtOnceEachLeaveTheirIdentity(t *testing.T) {
	t.Parallel()
	binary, dir := localtest.Binary(t), t.TempDir()
	run := func(args ...string) []byte {
		command := exec.Command(binary, args...)
		command.Dir = dir
		out, err := command.Output()
		if err != nil {
			t.Errorf("%v: %v", args, err)
		}
		return out
	}
	if err := os.WriteFile(filepath.Join(dir, "cluster.yaml"), run("init", "a=a:7400", "b=b:7400", "c=c:7400"), 0o600); err != nil {
		t.Fatal(err)
	}
	const clients = 12
	var all sync.WaitGroup
	for i := range clients {
		all.Go(func() {
			run("certs", "--cluster", "cluster.yaml", "--dir", "certs", "--client", fmt.Sprint("client-", i), "--read", "a/")
		})
	}
	all.Wait()
	rights, _ := os.ReadFile(filepath.Join(dir, "certs", "access.yaml"))
	if got := strings.Count(string(rights), "client-"); got != clients {
		t.Errorf("%d of %d identities are left:\n%s", got, clients, rights)
	}
}
