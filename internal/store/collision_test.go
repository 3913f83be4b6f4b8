package store_test

import (
	"fmt"
	"testing"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/store"
	"github.com/verdict-project/verdict/internal/store/iblt"
)

// craftedKeys has the key of each of 256 decisions, such that the even ones have the digest of the odd ones.
// Wagner's algorithm found them in a few seconds, among 32,768 keys for each.
var craftedKeys = [256]int{
	17706, 9885, 17387, 527, 1277, 2732, 13532, 92, 10121, 13547, 26383, 4675, 11101, 11881, 30620, 4, 9022, 24457, 21431,
	3225, 12530, 20657, 32670, 1443, 18398, 16555, 29842, 3486, 2937, 19825, 30969, 131, 6942, 24288, 30249, 6735, 22934,
	23341, 4232, 1763, 364, 12024, 9574, 849, 20292, 15266, 3777, 83, 29342, 22409, 6487, 185, 24176, 954, 25855, 2566,
	8447, 17442, 21609, 3875, 7589, 14616, 14881, 15, 23236, 2343, 22621, 5434, 19840, 11399, 16391, 1107, 27909, 15530,
	4369, 5888, 3760, 10254, 14468, 715, 1808, 14074, 18777, 3850, 12805, 11269, 20871, 1488, 29248, 11437, 11349, 4048,
	1085, 23129, 1814, 24, 27972, 5056, 26081, 4941, 30150, 9524, 21211, 1196, 19538, 14409, 29791, 3353, 28673, 19667,
	12846, 637, 23630, 92, 3396, 1550, 5150, 6239, 20356, 397, 15307, 19133, 7713, 6800, 16149, 14024, 6382, 80, 22561,
	1559, 3941, 1018, 19047, 11500, 7614, 1596, 16707, 17994, 10060, 1760, 5693, 17186, 14133, 572, 21417, 13614, 21909,
	3242, 26528, 16110, 2803, 978, 29675, 10993, 12858, 3292, 22221, 6996, 20582, 250, 1590, 6017, 3934, 3812, 1139, 1442,
	28016, 699, 1064, 10180, 11537, 2796, 5586, 2181, 5572, 302, 8215, 18610, 14619, 4472, 13899, 12381, 31195, 1634, 31779,
	16982, 24823, 6480, 25396, 9975, 21149, 47, 7880, 6235, 13511, 773, 8570, 15225, 24697, 666, 6516, 19560, 8293, 5351,
	27022, 22329, 6647, 720, 28943, 17284, 2194, 4807, 15453, 8014, 32211, 837, 16585, 15021, 24248, 5575, 22987, 22167,
	29293, 167, 17070, 1665, 25725, 1134, 26527, 18082, 2058, 2306, 27257, 21670, 15026, 6785, 19866, 13413, 14393, 692,
	8086, 2966, 2889, 6387, 25064, 22483, 13136, 2062, 3549, 10639, 24963, 1394, 32510, 10552, 22102, 2,
}

// craftedSets returns two sets of 128 decisions that have one digest.
func craftedSets(t *testing.T) (sets [2][]replica.Entry) {
	var digests [2]iblt.Digest
	for i, key := range craftedKeys {
		// They were crafted in format 4, whose bytes a record keeps: decided, the key, the value "v" and the time 1.
		encoded := wire.NewReader(append(wire.AppendString([]byte{1}, fmt.Sprint(key)), 1, 'v', 1))
		e := replica.Entry{Slot: fmt.Sprint("crafted/", i), Record: paxos.ReadRecord(&encoded)}
		sets[i%2], digests[i%2] = append(sets[i%2], e), digests[i%2].Plus(iblt.Hash(e.Slot, e.Record.Append(nil)))
	}
	if digests[0] != digests[1] {
		t.Fatal("the crafted sets do not share a digest")
	}
	return sets
}

func (n *node) expectHeld(entries []replica.Entry) {
	n.t.Helper()
	for _, e := range entries {
		if n.record(0, e.Slot) != e.Record {
			n.t.Fatalf("a copy came to its end without %s", e.Slot)
		}
	}
}

func TestACopyLeavesNothingOutThoughTwoSetsOfRecordsShareADigest(t *testing.T) {
	sets := craftedSets(t)
	for name, prepare := range map[string]func(*node){
		"as written":      func(*node) {},
		"after a restart": func(n *node) { n.crash().open() },
		"in data of 0.1.0": func(n *node) {
			must(n.t, n.CloseAsFormat4(false))
			n.crash().open()
		},
	} {
		t.Run(name, func(t *testing.T) {
			source, n := newNode(t), newNode(t)
			source.decide(0, 1100)
			cursor, _ := n.pull(source, "")
			for i, n := range []*node{source, n} {
				n.merge(0, sets[i]...)
				prepare(n)
			}
			if n.pullPage(source, "", true).End || n.pullPage(source, cursor, true).End {
				t.Error("a probe found nothing to copy")
			}
			if _, sent := n.pull(source, ""); sent != len(sets[0]) {
				t.Errorf("%d missed records took %d entries", len(sets[0]), sent)
			}
			n.expectHeld(sets[0])
		})
	}
}

// To make sketches cancel takes too long for a test, so the caller sends the sums of another store with its own check.
func TestACopyLeavesNothingOutThoughTwoSetsOfRecordsShareASketch(t *testing.T) {
	for _, shown := range []int{0, 5} { // how many records the sketches show the caller to lack
		source, twin, n := newNode(t), newNode(t), newNode(t)
		source.decide(0, 100+shown)
		twin.decide(0, 100)
		n.decide(50, 150)
		var page replica.Changes
		for pages := 0; !page.End; pages++ {
			sums, own := twin.Group(0).RipeSummary(page.Next, false), n.Group(0).RipeSummary(page.Next, false)
			var err error
			page, err = source.Group(0).Changes(page.Next, sums[:len(sums)-iblt.CheckBytes]+own[len(own)-iblt.CheckBytes:], false)
			must(t, err)
			if n.merge(0, page.Entries...); pages == enoughPages {
				t.Fatal("the copy does not end")
			}
		}
		n.expectDecided(0, 150)
	}
}

func TestACursorIsNotHonouredByAnotherHistoryWithTheSameDigest(t *testing.T) {
	sets := craftedSets(t)
	for _, history := range []string{"a rollback", "a rollback to before a restart", "another disk"} {
		t.Run(history, func(t *testing.T) {
			source, n := newNode(t), newNode(t)
			source.decide(0, 10)
			backup := source.backup()
			if history == "a rollback to before a restart" {
				source.crash().open()
			}
			source.merge(0, sets[0]...)
			cursor, _ := n.pull(source, "")
			if source.swap(backup).open(); history == "another disk" {
				source = newNode(t)
				source.decide(0, 10)
			}
			source.merge(0, sets[1]...)
			if n.pullPage(source, cursor, true).End {
				t.Error("a probe found nothing to copy")
			}
			source.decide(10, 500) // more than a sketch tells
			n.pull(source, n.pullPage(source, cursor, true).Next)
			n.expectHeld(sets[1])
		})
	}
}

func TestACursorOutlastsRestartsOfItsSourceUnchanged(t *testing.T) {
	source, n := newNode(t), newNode(t)
	source.decide(0, 1000)
	cursor, _ := n.pull(source, "")
	cursor = n.pullPage(source, cursor, true).Next
	for range 3 {
		if source.crash().open(); n.pullPage(source, cursor, true).Next != cursor {
			t.Fatal("a restart of the source changed the cursor")
		}
	}
	source.decide(1000, 1500)
	if _, sent := n.pull(source, cursor); sent != 500 {
		t.Errorf("500 missed records took %d entries", sent)
	}
}

// A set hash that is wrong loses nothing, but confirms no comparison ever again.
func TestTheSetHashIsThatOfTheRecordsWhateverWasStored(t *testing.T) {
	source, twin := newNode(t), newNode(t)
	source.Shrink()
	expectLevel := func(when string) {
		t.Helper()
		if !twin.pullPage(source, "", true).End || !source.pullPage(twin, "", true).End {
			t.Fatalf("%s, equal stores seem to differ", when)
		}
	}
	for i := range 24 { // a small group stores its records' hashes, and a larger one their set hash
		entries := []replica.Entry{{Slot: decision(10*i + 10).Slot, Record: paxos.Record{Promised: paxos.Ballot{Round: 1}}}}
		for j := range 10 {
			entries = append(entries, decision(10*i+j))
		}
		source.merge(0, entries...)
		twin.merge(0, entries...)
		for range 2 {
			source.crash().open().Shrink()
			expectLevel(fmt.Sprint("after commit ", i))
		}
	}
	for _, n := range []*node{source, twin} {
		must(t, n.Group(0).Discard())
		n.decide(100, 103)
	}
	source.crash().open()
	expectLevel("after a discard")
}

func TestASummaryWithoutItsCheckIsNotBelieved(t *testing.T) {
	source, n, sets := newNode(t), newNode(t), craftedSets(t)
	source.merge(0, sets[0]...)
	n.merge(0, sets[1]...)
	summary := n.Group(0).Summary("", false)
	page, err := source.Group(0).Changes("", summary[:len(summary)-1-iblt.CheckBytes], false)
	if must(t, err); len(page.Entries) < len(sets[0]) {
		t.Errorf("the caller lacks %d decisions, and is sent %d", len(sets[0]), len(page.Entries))
	}
}

// Headers of format 4 hold such cursors.
func TestACursorWithoutAnOriginIsNotBelieved(t *testing.T) {
	source, n := newNode(t), newNode(t)
	source.decide(0, 700)
	cursor, _ := n.pull(source, "")
	cursor = store.WithoutOrigin(cursor)
	if !n.pullPage(source, cursor, true).End {
		t.Error("a replica that has every record would copy them again")
	}
	empty := newNode(t)
	empty.pull(source, cursor)
	empty.expectDecided(0, 700)
}
