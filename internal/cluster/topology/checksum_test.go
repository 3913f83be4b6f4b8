package topology_test

import (
	"bytes"
	"regexp"
	"strings"
	"testing"

	"github.com/verdict-project/verdict/internal/cluster/topology"
)

// later returns a map with something of everything: a removed node, a hand-over, a learner, zones and a home rule.
func later(t *testing.T) *topology.Map {
	m, _ := carryOut(t, found(t, 2, 3, 3), topology.Change{Remove: "n6"})
	m = begin(t, m, topology.Change{SetsHome: true, Home: topology.HomeRule{Prefix: "eu/", Zone: "z0"}})
	m = advance(t, begin(t, m, topology.Change{Remove: "n1", Add: newNode("new", "z2")}))
	return begin(t, m, topology.Change{Remove: "n4", Add: newNode("next", "z1")})
}

func TestALaterFileIsRefusedIfMoreThanItsAddressesWasEdited(t *testing.T) {
	m := later(t)
	file := string(m.Marshal())
	for what, text := range map[string]string{
		"fewer groups":     strings.Replace(regexp.MustCompile(`(?m)^  1: .*\n`).ReplaceAllString(file, ""), "groups: 2", "groups: 1", 1),
		"a later version":  strings.Replace(file, "version: ", "version: 1", 1),
		"other seats":      regexp.MustCompile(`  0: \[("[^"]*"), ("[^"]*")`).ReplaceAllString(file, "  0: [$2, $1"),
		"a hand-over done": strings.ReplaceAll(file, `"n1>`, `"`),
		"nobody leaving":   strings.Replace(file, ", leaving: true", "", 1),
		"another removed":  strings.Replace(file, `["n6"]`, `["n7"]`, 1),
		"no checksum":      strings.Replace(file, m.ChecksumLine(), "", 1),
		"another name":     strings.ReplaceAll(file, `"n2`, `"m2`),
		"another zone":     strings.Replace(file, `"z1"`, `"z2"`, 1),
		"no learners":      regexp.MustCompile(`(?m)^(learners:|  \d+: \{).*\n`).ReplaceAllString(file, ""),
		"no group rehomed": regexp.MustCompile(`(?s)rehomed:.*`).ReplaceAllString(file, ""),
		"another home":     strings.Replace(file, `"eu/"`, `"us/"`, 1),
	} {
		if _, err := topology.Parse([]byte(text)); err == nil || !strings.Contains(err.Error(), "has been edited") {
			t.Errorf("%s: %v", what, err)
		}
	}
	moved := strings.ReplaceAll(strings.Replace(file, "new:7400", "elsewhere:7400", 1), "\n", "\r\n")
	if _, err := topology.Parse([]byte(moved)); err != nil {
		t.Errorf("with a new address, from an editor on Windows: %v", err)
	}
}

func TestAFoundingFileIsRefusedIfMoreThanItsAddressesWasEdited(t *testing.T) {
	m := found(t, 2, 3, 3)
	for old, edited := range map[string]string{"nodes:": "heal_after: \"off\"\nnodes:", `"z1"`: `"z0"`, `"n2"`: `"m2"`, m.ChecksumLine(): ""} {
		if _, err := topology.Parse([]byte(strings.ReplaceAll(string(m.Marshal()), old, edited))); err == nil || !strings.Contains(err.Error(), "has been edited") {
			t.Errorf("with %q for %q: %v", edited, old, err)
		}
	}
}

func TestAFileOfFormat1IsRaisedAndCheckedByItsCommentIfItHasOne(t *testing.T) {
	m, _ := carryOut(t, found(t, 2, 3, 3), topology.Change{Remove: "n6"})
	m.Level = 2
	for comment, valid := range map[string]bool{"": true, "# " + strings.ReplaceAll(m.ChecksumLine(), `"`, ""): true, "# checksum: 00": false} {
		old := strings.NewReplacer("format: 2", "format: 1", m.ChecksumLine(), comment).Replace(string(m.Marshal()))
		if read, err := topology.Parse([]byte(old)); (err == nil) != valid || valid && !bytes.Equal(read.Marshal(), m.Marshal()) {
			t.Errorf("with %q: %v, %v", comment, read, err)
		}
	}
}

func TestOnlyAClientReadsALaterLevelAndNoMapLowersIt(t *testing.T) {
	m := later(t)
	file := []byte(strings.NewReplacer("format: 6", "format: 7\nsealed: [a/]", "{id: 2,", "{id: 2, spare: true,").Replace(string(m.Marshal())))
	if _, err := m.ParseVersion(file); err == nil || !strings.Contains(err.Error(), "upgrade verdict") {
		t.Errorf("a node gets %v", err)
	}
	raised, err := topology.ParseForRouting(file)
	if err != nil || raised.Locate("eu/1") != m.Locate("eu/1") || !raised.SamePlacement(m) {
		t.Fatalf("a client gets %v, %v", raised, err)
	}
	if up, down := m.CheckLater(raised), raised.CheckLater(m); up != nil || down == nil {
		t.Errorf("raising the level gives %v, and lowering it %v", up, down)
	}
}

// Every release must arrive at the checksum that any other has printed.
func TestTheChecksumNeverChanges(t *testing.T) {
	const file = `format: 1
cluster: "000102030405060708090a0b0c0d0e0f"
version: 3
fingerprint: "0123456789abcdef"
# checksum: 918c35304ba5dc07
nodes:
  - {id: 1, name: "a", address: "a:7400", zone: "x", leaving: true}
  - {id: 2, name: "b", address: "b:7400", zone: "y"}
  - {id: 4, name: "d", address: "d:7400"}
  - {id: 5, name: "e", address: "e:7400"}
removed: ["c"]
homes:
  - {prefix: "eu/", zone: "y"}
homes_since: 3
groups: 1
placement:
  0: ["a>e/3", "b", "d/1"]
`
	if _, err := topology.Parse([]byte(file)); err != nil {
		t.Error(err)
	}
}

// n1 has moved, and its address has passed to a new node. The file knows neither, but knows that n2 has moved.
func TestAnAddressThatHasPassedToAnotherNodeIsNotTakenFromAStaleFile(t *testing.T) {
	first := found(t, 2, 5)
	stale, _ := edit(first, first.Nodes[1].Address, "second:7400")
	moved, _ := edit(first, first.Nodes[0].Address, "first:7400")
	decided := begin(t, moved, topology.Change{Add: topology.Node{Name: "new", Address: first.Nodes[0].Address}})
	m, err := stale.ParseVersion(decided.Marshal())
	if err != nil {
		t.Fatal(err)
	}
	if _, err := topology.Parse(m.Marshal()); err != nil || m.Nodes[0].Address != "first:7400" || m.Nodes[1].Address != "second:7400" {
		t.Errorf("%v: %v", m.Nodes, err)
	}

	// Release 0.1.0 stored and decided such maps. The right file makes them readable.
	spoilt := bytes.Replace(decided.Marshal(), []byte("first:7400"), []byte(first.Nodes[0].Address), 1)
	if _, err := moved.ParseVersion(spoilt); err != nil {
		t.Error(err)
	}
}
