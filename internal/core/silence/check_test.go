package silence

import (
	"slices"
	"testing"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/checktest"
	"github.com/verdict-project/verdict/internal/lab/heavy"
)

func TestNoScheduleHastensASilenceOrDelaysItForEver(t *testing.T) {
	type budgets = map[string]int
	for _, s := range []*check.System{
		system("plain", budgets{"tick": 2, "beat": 1, "poll": 1}, "silent", "live"),
		system("restart", budgets{"tick": 2, "beat": 1, "poll": 1, "restart": 1}, "silent", "live"),
		system("moving", budgets{"tick": 2, "beat": 2, "poll": 1}, "silent", "live"),
		system("flood", budgets{"tick": 2, "beat": 1, "poll": 1, "flood": 2}, "silent", "live"),
		system("others", budgets{"tick": 2, "beat": 1, "poll": 1, "others": 1}, "silent", "live"),
		system("watches", budgets{"tick": 1, "beat": 1, "poll": 2, "watch": 1}, "silent", "live"),
		system("delay", budgets{"tick": 2, "poll": 2, "flood": 2, "restart": 1}, "silent", "live"),
	} {
		t.Run(s.Name, func(t *testing.T) {
			if s.Name != "plain" { // the smallest
				heavy.SkipSearch(t)
			}
			t.Parallel()
			t.Log(checktest.Safe(t, s))
		})
	}
}

func TestTheSearchFindsEachPlantedBug(t *testing.T) {
	heavy.SkipSearch(t)
	const early = "silent within its lease"
	for _, bug := range [][6]string{
		{"a keeper counts from the zero of its clock", "memory.go", "aged: now, since: now,", "", "restart", early + "|delays"},
		{"one keeper's word is enough", "silence.go", "len(p.silences)-paxos.Majority(p.Keepers)]", "len(p.silences)-1]", "restart", early},
		{"a majority must agree", "silence.go", "return len(p.silences) >= paxos.Majority(p.Keepers)", "return p.Settled()", "restart", "no finding"},
		{"reports of different moments are put together", "silence.go", "] - took", "]", "plain", early},
		{"a forgotten heartbeat never beat", "memory.go", "m.since, m.aged = m.aged, now", "m.aged = now", "flood", early},
		{"a dropped beat never came", "memory.go", "h.since = h.beats[0].at", "", "others", early},
		{"a beat passes over an old watch", "memory.go", "m.watches.young[id], m.watches.old[id]}", "m.watches.young[id]}", "watches", early},
		{"nothing is watched", "memory.go", "m.watches.put(id, watches, entryBytes+len(id))", "", "delay", "delays a silence"},
		{"any keeper can hold a silence up", "silence.go", "len(p.silences)-paxos.Majority(p.Keepers)]", "0]", "delay", "is not found"},
	} {
		t.Run(bug[0], func(t *testing.T) {
			t.Parallel()
			heavy.Plant(t, bug[1], bug[2], bug[3], "TestNoSchedule/"+bug[4], bug[5])
		})
	}
}

func TestANumberIsSilentFromTheLastBeatThatHadIt(t *testing.T) {
	m := NewMemory(1, 1<<20, 1<<20)
	m.Beat("a", Numbers{{1, 3}}, 2)
	const last = 2 + 10*maxBeats
	for at := Time(3); at <= last; at++ {
		m.Beat("a", NumbersOf([]Range{{4, 4}, {1, 1}, {3, 4}}), at)
	}
	for number, want := range map[uint64]Time{1: last, 2: 2, 3: last, 4: last, 5: 1} {
		if got := m.Ask("a", number, 1000); got != (Report{Time(1000).Since(want), want > 1}) {
			t.Errorf("%d has %+v, and was last heard at %d", number, got, want)
		}
	}
}

func TestNumbersThatBeatOneByOneAreNotSilent(t *testing.T) {
	m := NewMemory(0, 1<<20, 1<<20)
	for number := range uint64(2 * maxBeats) {
		m.Beat("a", Numbers{{number, number}}, Time(1000+number))
	}
	if got := m.Ask("a", 0, 1200); got.Silent > 200 {
		t.Errorf("the first has %+v", got)
	}
}

func TestAMemoryKeepsToItsRoom(t *testing.T) {
	const room = 10_000
	m := NewMemory(0, room, room)
	for i := range uint64(1000) {
		m.Beat(string(rune(i)), Numbers{{1, 1}}, Time(i))
		m.Beat("busy", Numbers{{i, i}}, Time(i))
		m.Ask("busy", i, Time(i))
		held := 0
		for _, histories := range []map[string]history{m.histories.young, m.histories.old} {
			for _, h := range histories {
				held += h.bytes()
			}
		}
		if watches := len(m.watches.young["busy"]) + len(m.watches.old["busy"]); held > 3*room/2 || watches*entryBytes > 3*room/2 {
			t.Fatalf("after %d beats, it holds %d bytes and %d watches", i, held, watches)
		}
	}
}

func TestAClaimAgesFromItsFirstSightingWhateverOthersAreMade(t *testing.T) {
	s := NewSightings(16 * sightingBytes)
	s.Tell(Key{1}, 10)
	s.Tell(Key{2}, 10)
	ages := []Duration{s.Ask(Key{1}, 20), s.Ask(Key{3}, 20)}
	for i := range byte(100) {
		s.Tell(Key{0, i}, 25)
	}
	for claim := range byte(3) {
		ages = append(ages, s.Ask(Key{claim + 1}, 30))
	}
	if want := []Duration{10, 0, 20, 0, 10}; !slices.Equal(ages, want) {
		t.Errorf("the ages are %v, want %v", ages, want)
	}
}
