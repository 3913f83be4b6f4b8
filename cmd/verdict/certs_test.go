package main

import (
	"crypto/tls"
	"fmt"
	"io"
	"os"
	"slices"
	"testing"

	"github.com/verdict-project/verdict/internal/cluster/topology"
)

func TestLaterCertificatesKeepTheNamesThatCallersUse(t *testing.T) {
	t.Chdir(t.TempDir())
	var nodes []topology.Node
	for i, name := range []string{"a", "b", "c", "d"} {
		nodes = append(nodes, topology.Node{ID: uint32(i + 1), Name: name, Address: name + ".test:7400"})
	}
	layout, _, err := topology.New(nodes, 4)
	if err == nil {
		err = os.WriteFile("cluster.yaml", layout.Marshal(), 0o600)
	}
	if err != nil {
		t.Fatal(err)
	}
	certs := func(dir string, want []string, args ...string) {
		t.Helper()
		command := newCertsCommand()
		command.SetArgs(append(args, "--dir", dir))
		command.SetOut(io.Discard)
		command.SetErr(io.Discard)
		if err := command.ExecuteContext(t.Context()); err != nil {
			t.Fatal(err)
		}
		pair, err := tls.LoadX509KeyPair(dir+"/node-d.pem", dir+"/node-d.pem")
		if err != nil {
			t.Fatal(err)
		}
		if got := pair.Leaf; !slices.Equal(got.DNSNames, want) || fmt.Sprint(got.IPAddresses) != "[127.0.0.9]" {
			t.Errorf("after %q the last node is %v and %v", args, got.DNSNames, got.IPAddresses)
		}
	}
	names := []string{"d.test", "shared.test"}
	certs("certs", names, "--host", "shared.test", "--host", "127.0.0.9")
	certs("certs", names, "--renew")
	if err := os.Remove("certs/node-d.pem"); err != nil { // as if it had just been added
		t.Fatal(err)
	}
	certs("certs", names)
	certs("recovered", names, "--like", "certs")
	certs("certs", append(names, "too.test"), "--renew", "--host", "too.test")
}
