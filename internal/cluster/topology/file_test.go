package topology_test

import (
	"reflect"
	"strings"
	"testing"

	"github.com/verdict-project/verdict/internal/cluster/topology"
)

func TestNodesAsTyped(t *testing.T) {
	for text, peer := range map[string]string{"a=10.0.0.1:7400": "10.0.0.1:7401", "db-1=[::1]:80@eu.west": "[::1]:81", "null=host:9": "host:10"} {
		if n, err := topology.ParseNode(text); err != nil || n.String() != text || n.PeerAddress() != peer {
			t.Errorf("%s: %v with peers on %s, %v", text, n, n.PeerAddress(), err)
		}
	}
	for _, text := range []string{"", "a", "=h:1", "a=h", "a=:1", "a=0.0.0.0:1", "a=h:0", "a=h:65535", "a=h:http", "a=h:1@", "a=h:1@x y", "a/b=h:1", "a=http://h:1"} {
		if _, err := topology.ParseNode(text); err == nil {
			t.Errorf("%q was accepted", text)
		}
	}
}

func TestNodesMayNotCollide(t *testing.T) {
	for third, want := range map[string]string{"c=127.0.0.1:7403": "overlap", "c=localhost:7399": "overlap", "n1=other:1": "two nodes are named n1"} {
		n, _ := topology.ParseNode(third)
		if _, _, err := topology.New(append(machines(2), n), 1); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: %v, want %q", third, err, want)
		}
	}
}

func TestFileReadsBack(t *testing.T) {
	m := found(t, 200, 3, 3, 2)
	if back, err := topology.Parse(m.Marshal()); err != nil || !reflect.DeepEqual(back, m) {
		t.Errorf("read back %+v, %v", back, err)
	}
}

func edit(m *topology.Map, from, to string) (*topology.Map, error) {
	return topology.Parse([]byte(strings.Replace(string(m.Marshal()), from, to, 1)))
}

func TestFingerprintCoversSeatsButNotAddresses(t *testing.T) {
	m := found(t, 2, 5)
	moved, _ := edit(m, "127.0.0.1:7400", "elsewhere:7400")
	swapped, _ := topology.ParseForRouting([]byte(strings.Replace(string(m.Marshal()), `"n1", "n2"`, `"n2", "n1"`, 1))) // past the checksum
	if moved.Fingerprint() != m.Fingerprint() {
		t.Error("a new address changed the fingerprint")
	}
	if swapped.Fingerprint() == m.Fingerprint() || found(t, 2, 5).Fingerprint() == m.Fingerprint() {
		t.Error("another placement or cluster has the same fingerprint")
	}
}

func TestBadFilesAreExplained(t *testing.T) {
	m := found(t, 2, 5)
	for _, c := range [][3]string{
		{"format: 6", "format: 7\nnew: field", "upgrade verdict"},
		{"format: 6", "", "lacks the line"},
		{"groups: 2", "gruops: 2", "gruops"},
		{"groups: 2", "groups: 3", "cut short"},
		{`cluster: "`, `cluster: "x`, "32 hex digits"},
		{"version: 0", "version: 1", "fingerprint"},
		{"id: 2", "id: 1", "ids must rise"},
		{"  1: [", "  2: [", "group 1 has 0 seats"},
		{`"n1", "n2"`, `"n1", "n1"`, "two seats"},
		{"id: 5", "id: 6", "fewer nodes than that"},
		{`"n1", "n2"`, `"n1", "n2>n2"`, "back in time"},
		{`"n1", "n2"`, `"n1", "x"`, "not among the nodes"},
		{`"n1", "n2"`, `"n1", "n2/1"`, "a version up to 0"},
	} {
		if _, err := edit(m, c[0], c[1]); err == nil || !strings.Contains(err.Error(), c[2]) {
			t.Errorf("%q -> %q: %v, want %q", c[0], c[1], err, c[2])
		}
	}
}

func TestNoTruncatedFileIsAccepted(t *testing.T) {
	whole := found(t, 3, 5).Marshal()
	for n := range len(whole) - len("\n") {
		if _, err := topology.Parse(whole[:n]); err == nil {
			t.Fatalf("accepted\n%s", whole[:n])
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(found(f, 2, 2, 2, 1).Marshal())
	f.Fuzz(func(t *testing.T, data []byte) {
		m, err := topology.Parse(data)
		if err != nil {
			return
		}
		back, err := topology.Parse(m.Marshal())
		if err != nil || !reflect.DeepEqual(back.Nodes, m.Nodes) || !reflect.DeepEqual(back.Groups, m.Groups) {
			t.Errorf("does not read back: %v", err)
		}
	})
}
