package local_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/workload"
)

func faults(t *testing.T, list string) (parsed []workload.Fault) {
	if err := json.Unmarshal([]byte("["+list+"]"), &parsed); err != nil {
		t.Fatal(err)
	}
	return parsed
}

// equip lays out three nodes that are never started.
func equip(t *testing.T, list string) (*local.Cluster, *local.Rig, error) {
	cluster, err := local.New(local.Config{Dir: t.TempDir(), Nodes: 3})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(cluster.Close)
	rig, err := local.NewRig(cluster, faults(t, list))
	if err == nil {
		t.Cleanup(rig.Close)
	}
	return cluster, rig, err
}

func TestWhichLinksAFaultCuts(t *testing.T) {
	for list, want := range map[string]string{
		`{"do": "isolate", "nodes": [0, 1]}`:                            "0>2 1>2 2>0 2>1",
		`{"do": "mute", "nodes": [0]}`:                                  "0>1 0>2",
		`{"do": "isolate", "nodes": [0], "to": [2]}`:                    "0>2 2>0",
		`{"do": "isolate", "nodes": [0]}, {"do": "heal", "nodes": [1]}`: "0>2 2>0",
		`{"do": "isolate", "nodes": [0]}, {"do": "delay"}`:              "0>1 0>2 1>0 2>0",
		`{"do": "isolate", "nodes": [0]}, {"do": "heal"}`:               "",
	} {
		state := local.Healthy(3, nil)
		for _, f := range faults(t, list) {
			state = state.After(f)
		}
		var cut []string
		for from, n := range state {
			for to, link := range n.Links {
				if link.Cut {
					cut = append(cut, fmt.Sprintf("%d>%d", from, to))
				}
			}
		}
		if got := strings.Join(cut, " "); got != want {
			t.Errorf("%s cuts %q, want %q", list, got, want)
		}
	}
}

func TestNodesGetOnlyTheEquipmentThatTheirFaultsNeed(t *testing.T) {
	for verb, want := range map[string][2]bool{"kill": {}, "mute": {true, false}, "slow-disk": {false, true}} {
		cluster, _, err := equip(t, `{"do": "`+verb+`", "nodes": [0]}`)
		command := cluster.Nodes[2].Command
		got := [2]bool{slices.Contains(command, "--peer-listen"), slices.Contains(command, local.ServeCommand)}
		if err != nil || got != want {
			t.Errorf("for %s a node runs %q (%v)", verb, command, err)
		}
	}
}

func TestAWrongScheduleIsRefusedBeforeAnythingStarts(t *testing.T) {
	for list, want := range map[string]string{
		`{"do": "explode", "nodes": [0]}`: `no fault is called "explode"`,
		`{"do": "hog", "nodes": [0]}`:     "add --pin",
		`{"do": "kill"}`:                  `say which "nodes"`,
		`{"do": "kill", "nodes": [3]}`:    "there is no node 3",
		`{"do": "loss", "share": 1}`:      `"share" from 0 to below 1`,
		`{"do": "add", "nodes": [4]}`:     "the next new node is number 3",
	} {
		if _, _, err := equip(t, list); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gave %v, want %s", list, err, want)
		}
	}
}

func TestFilesAreCutShortAndRotted(t *testing.T) {
	const list = `{"do": "truncate", "nodes": [0], "share": 0.5}, {"do": "rot", "nodes": [0], "share": 0.75}`
	cluster, rig, err := equip(t, list)
	if err != nil {
		t.Fatal(err)
	}
	dir := cluster.Nodes[0].Data
	if err := os.Mkdir(dir, 0o700); err != nil {
		t.Error(err)
	}
	for _, name := range []string{"1.log", "2.sst"} {
		if err := os.WriteFile(filepath.Join(dir, name), make([]byte, 4), 0o600); err != nil {
			t.Error(err)
		}
	}
	for _, f := range faults(t, list) {
		if err := rig.Apply(t.Context(), f); err != nil {
			t.Fatal(err)
		}
	}
	for name, want := range map[string][]byte{"1.log": {0, 0}, "2.sst": {0, 0, 1, 0}} {
		if got, _ := os.ReadFile(filepath.Join(dir, name)); !bytes.Equal(got, want) {
			t.Errorf("%s holds %v, want %v", name, got, want)
		}
	}
}
