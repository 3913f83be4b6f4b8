package access_test

import (
	"bytes"
	"encoding/pem"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/access"
)

// asSecret returns a directory that holds a credential as cert-manager lays it out.
func (o *office) asSecret(issued access.Issued, err error) string {
	o.must(err)
	files := map[string][]byte{"ca.crt": o.read(access.CAFile), access.AccessFile: o.read(access.AccessFile)}
	for block, rest := pem.Decode(o.read(filepath.Base(issued.Path))); block != nil; block, rest = pem.Decode(rest) {
		name := map[bool]string{true: "tls.crt", false: "tls.key"}[block.Type == "CERTIFICATE"]
		files[name] = bytes.TrimSpace(pem.EncodeToMemory(block))
	}
	dir := o.t.TempDir()
	for name, content := range files {
		o.must(os.WriteFile(filepath.Join(dir, name), content, 0o600))
	}
	return dir
}

func TestCertManagersFileNamesWillDoAndProveNoMore(t *testing.T) {
	o, tomorrow := newOffice(t), time.Now().Add(day)
	node, client := o.asSecret(o.IssueNode("b", nil, tomorrow)), o.asSecret(o.IssueClient("alice", access.Rights{}, tomorrow))
	guard, err := access.NewGuard(node, cluster, "b")
	o.must(err)
	if id, err := guard.Identify("", o.holding(access.Issued{Path: filepath.Join(client, "tls.crt")}, nil).chain); err != nil || id.Name != "alice" {
		t.Errorf("alice's tls.crt: %v, %v", id, err)
	}
	// The file's name no longer says whose it is, so the certificate alone must.
	for dir, want := range map[string]string{node: "that of node b", client: "not that of a node"} {
		if _, err := access.NewGuard(dir, cluster, "a"); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("node a started with another's certificate: %v, want %q", err, want)
		}
	}
}
