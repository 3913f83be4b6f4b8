package chaos

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/history"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/workload"
)

// tell writes the state log of five nodes from lines such as "10 kill 0 1". Each
// fault takes a second. "ready" is a node's own word, and "host stall" the machine's.
func tell(lines ...string) map[int]history.Reach {
	return tellOf(local.Healthy(5, []workload.Fault{{Do: "replace", To: []int{5}}}), []int{0, 1, 2, 3, 4, 5}, lines...)
}

func tellOf(healthy local.State, holders []int, lines ...string) map[int]history.Reach {
	var now time.Duration
	c := newStateLog(healthy, func() time.Duration { return now })
	for _, line := range lines {
		words := strings.Fields(line)
		now, _ = time.ParseDuration(words[0] + "s")
		f := workload.Fault{Do: words[1]}
		for _, word := range words[2:] {
			node, _ := strconv.Atoi(word)
			f.Nodes.Numbers = append(f.Nodes.Numbers, node)
		}
		switch _, version := c.current(); f.Do {
		case "ready":
			c.recovered(f.Nodes.Numbers[0], version)
		case "hostStall":
			c.hostStall(history.Span{From: now, To: now + time.Second})
		default:
			c.begin(f)
			now += time.Second
			c.end()
		}
	}
	return c.reach(100*time.Second, holders)
}

// longest gives, as pairs of seconds, those spans that lie inside no other.
func longest(spans []history.Span) (ends []int) {
	for _, s := range history.Outermost(spans) {
		ends = append(ends, int(s.From.Seconds()), int(s.To.Seconds()))
	}
	return ends
}

func TestWhenAnswersAreOwed(t *testing.T) {
	for _, story := range []struct {
		name             string
		node             int
		faults           []string
		served, stranded []int
	}{
		{"two down cost nothing", 0, []string{"10 kill 3 4"}, []int{0, 100}, nil},
		{"three down, and one back", 0, []string{"10 kill 2 3 4", "20 start 2"}, []int{0, 10, 21, 100}, []int{11, 20}},
		{"a frozen node owes nothing", 0, []string{"10 pause 0", "20 resume 0"}, []int{0, 10, 21, 100}, []int{11, 20}},
		{"the small side of a cut", 0, []string{"10 isolate 0 1", "20 heal"}, []int{0, 10, 21, 100}, []int{11, 20}},
		{"the large side of a cut", 2, []string{"10 isolate 0 1"}, []int{0, 100}, nil},
		{"the Go client finds the large side", history.AnyNode, []string{"10 isolate 0 1"}, []int{0, 100}, nil},
		{"a mute node owes nothing, but may learn", 0, []string{"10 mute 0"}, []int{0, 10}, nil},
		{"a minority that changes is two", 0, []string{"10 kill 2 3 4", "20 kill 1", "30 start 2"}, []int{0, 10}, []int{11, 30, 21, 100}},
		{"another majority starts its own clock", 0, []string{"10 kill 3 4", "20 start 3", "30 kill 2"}, []int{0, 30, 21, 100}, nil},
		{"an empty disk counts once it is ready", 0, []string{"10 kill 2 3 4", "11 wipe 2", "20 start 2", "40 ready 2"}, []int{0, 10, 40, 100}, []int{11, 20}},
		{"a node that catches up still passes requests on", 0, []string{"10 reboot 0", "20 start 0"}, []int{0, 10, 21, 100}, []int{11, 20}},
		{"one that rebooted does without a fifth that is down", 0, []string{"10 kill 4", "12 reboot 3", "20 start 3", "30 kill 2"}, []int{0, 30, 28, 100}, nil},
		{"two wait until it is back", 0, []string{"10 kill 4", "12 reboot 2 3", "20 start 2 3", "30 start 4"}, []int{0, 12, 31, 100}, []int{13, 20}},
		{"on an empty disk too", 0, []string{"10 kill 4", "11 wipe 4", "12 reboot 2 3", "20 start 2 3", "30 start 4"}, []int{0, 12, 31, 100}, []int{13, 20}},
		{"or until one has been vouched for", 0, []string{"10 kill 4", "12 reboot 2 3", "20 start 2 3", "30 ready 2"}, []int{0, 12, 30, 100}, []int{13, 20}},
		{"and they wait for one whose disk hangs", 0, []string{"10 stall-disk 4", "12 reboot 2 3", "20 start 2 3", "30 mend-disk 4"}, []int{0, 12, 31, 100}, nil},
		{"stalled disks do not vote", 0, []string{"10 stall-disk 0 1 2", "20 mend-disk 0"}, []int{0, 10, 21, 100}, nil},
		{"a seat that is changing hands may not vote", 0, []string{"10 kill 3 4", "20 add 5", "30 start 4"}, []int{0, 20, 31, 100}, nil},
		{"a removed node is not missed", 0, []string{"10 add 5", "11 settle", "12 remove 4", "13 settle", "20 kill 2 3 4"}, []int{0, 20, 14, 100}, nil},
		{"a stall of the recorder excuses nothing", 0, []string{"50 hostStall"}, []int{0, 100}, nil},
	} {
		t.Run(story.name, func(t *testing.T) {
			reach := tell(story.faults...)[story.node]
			if got := longest(reach.Served); !slices.Equal(got, story.served) {
				t.Errorf("served %v, want %v", got, story.served)
			}
			if got := longest(reach.Stranded); !slices.Equal(got, story.stranded) {
				t.Errorf("stranded %v, want %v", got, story.stranded)
			}
		})
	}
}

func TestAMuteNodeIsUnheardAndThoseWhoHearNobodyAreStranded(t *testing.T) {
	if got := longest(tell("10 mute 0", "20 heal")[0].Unheard); !slices.Equal(got, []int{11, 20}) {
		t.Errorf("unheard %v", got)
	}
	if reach := tell("10 mute 2 3 4", "20 heal")[0]; !slices.Equal(longest(reach.Stranded), []int{11, 20}) || len(reach.Unheard) > 0 {
		t.Errorf("%+v", reach)
	}
}

func TestInALargeClusterOnlyAGroupsOwnHoldersCount(t *testing.T) {
	holders := []int{0, 4, 8, 12, 16}
	reach := tellOf(local.Healthy(20, nil), holders, "10 isolate 0 1 2 3", "20 heal", "30 kill 5 6 7 9", "40 kill 4 8 12")
	for _, story := range []struct {
		who              string
		node             int
		served, stranded []int
	}{
		{"the Go client", history.AnyNode, []int{0, 40}, nil},
		{"a node that holds no seat", 19, []int{0, 40}, nil},
		{"one that is cut off beside a holder", 1, []int{0, 10, 21, 40}, []int{11, 20}},
	} {
		r := reach[story.node]
		if served, stranded := longest(r.Served), longest(r.Stranded); !slices.Equal(served, story.served) || !slices.Equal(stranded, story.stranded) {
			t.Errorf("%s: served %v and stranded %v, want %v and %v", story.who, served, stranded, story.served, story.stranded)
		}
	}
}
