//go:build long

package upgrade

import (
	"testing"

	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
	"github.com/verdict-project/verdict/internal/lab/workload"
)

// rebootBesideACut reboots one node of three while its two sources, of which one is upgraded, cannot reach each other.
// It votes only if each release takes the introductions that the other relays.
func rebootBesideACut(t *testing.T, binary string, upgraded ...int) {
	c := localtest.New(t, local.Config{Binary: binary, Nodes: 3, Groups: 4})
	faults := []workload.Fault{
		{Do: "isolate", Nodes: workload.Nodes{Numbers: []int{1}}, To: []int{2}},
		{Do: "reboot", Nodes: workload.Nodes{Numbers: []int{0}}},
	}
	rig, err := local.NewRig(c, faults)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(rig.Close)
	localtest.StartAll(t, c)
	for _, i := range upgraded {
		localtest.Apply(t, c, "stop", i)
		c.Nodes[i].Command[0] = localtest.Binary(t)
		localtest.StartAll(t, c)
	}
	for _, f := range faults {
		if err := rig.Apply(t.Context(), f); err != nil {
			t.Fatal(err)
		}
	}
	localtest.StartAll(t, c)
}
