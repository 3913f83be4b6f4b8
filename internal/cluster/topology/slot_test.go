package topology_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
)

// If this fails, slots of existing clusters would be decided a second time.
func TestRoutesAreFixedForEver(t *testing.T) {
	five, three := found(t, 200, 5), found(t, 7, 3)
	var got []string
	for _, slot := range []string{"a", "settlement/2027-01-04/batch-17", "größe", strings.Repeat("x", 512)} {
		a, b := five.Locate(slot), three.Locate(slot)
		got = append(got, fmt.Sprintf("{%d %v %d} {%d %v %d}", a.Group, a.Order, a.Size, b.Group, b.Order, b.Size))
	}
	const want = `{155 [4 0 3 2 1] 5} {6 [1 0 2 0 0] 3}
{155 [2 1 3 4 0] 5} {3 [2 1 0 0 0] 3}
{109 [3 0 1 4 2] 5} {5 [2 0 1 0 0] 3}
{96 [3 2 4 0 1] 5} {2 [0 2 1 0 0] 3}`
	if all := strings.Join(got, "\n"); all != want {
		t.Errorf("routes changed to\n%s", all)
	}
}

func TestSlotsOfOneGroupTakeEveryOrderEquallyOften(t *testing.T) {
	m := found(t, 10, 5)
	orders := map[[5]paxos.Seat]int{}
	for i := range 1_200_000 {
		if route := m.Locate(fmt.Sprint("payment/", i)); route.Group == 3 {
			orders[route.Order]++
		}
	}
	if len(orders) != 120 {
		t.Fatalf("%d orders, want all 120", len(orders))
	}
	for order, n := range orders {
		if n < 870 || n > 1130 {
			t.Errorf("order %v has %d slots, want about 1000", order, n)
		}
	}
}

func TestLocateDoesNotAllocate(t *testing.T) {
	m := found(t, 200, 5)
	if n := testing.AllocsPerRun(100, func() { m.Locate("payment/1") }); n != 0 {
		t.Errorf("%v allocations", n)
	}
}

func TestSlotNames(t *testing.T) {
	for name, ok := range map[string]bool{
		"a": true, "a//b": true, "../x y%": true, "größe": true, strings.Repeat("x", 512): true,
		"": false, strings.Repeat("x", 513): false, "a\n": false, "\x00map": false, "a\x7f": false, "a\u0085": false, "\xff": false,
	} {
		if err := topology.CheckName(name); (err == nil) != ok {
			t.Errorf("CheckName(%q) = %v", name, err)
		}
	}
}
