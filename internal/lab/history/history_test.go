package history_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	. "github.com/verdict-project/verdict/internal/lab/history"
)

var origin = time.Now()

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

// record reads one slot's history. A line is "START END NODE KEY=VALUE OUTCOME
// ANSWER", with "read" or "wait" (for 3 s) in place of a proposal, and "-" for
// no answer.
func record(t *testing.T, lines []string) *History {
	t.Helper()
	outcomes := map[string]Outcome{
		"silence": NoAnswer, "503": Refused, "429": Shed, "201": Won, "200": Decided, "404": Undecided, "500": Garbled, "unsent": Unsent,
		"sealed": Sealed, "retired": Retired,
	}
	h := New(origin)
	for _, line := range lines {
		var start, end float64
		var what, outcome, answer string
		r := Request{Slot: "s"}
		if _, err := fmt.Sscan(line, &start, &end, &r.Node, &what, &outcome, &answer); err != nil {
			t.Fatalf("%q: %v", line, err)
		}
		key, value, propose := strings.Cut(what, "=")
		r.Propose, r.Key, r.Value = propose, key, []byte(value)
		r.Start, r.End = origin.Add(seconds(start)), origin.Add(seconds(end))
		r.Outcome, r.Answer = outcomes[outcome], []byte(answer)
		if what == "wait" {
			r.Wait = 3 * time.Second
		}
		h.Add(r)
	}
	return h
}

type story struct {
	name   string
	broken Promise
	lines  []string
}

func tell(t *testing.T, reach map[int]Reach, stories []story) {
	for _, s := range stories {
		t.Run(s.name, func(t *testing.T) {
			var want []Promise
			if s.broken != "" {
				want = append(want, s.broken)
			}
			if got := record(t, s.lines).Check(reach).Broken(); !slices.Equal(got, want) {
				t.Errorf("broken: %q, want %q", got, want)
			}
		})
	}
}

func TestSafety(t *testing.T) {
	tell(t, nil, []story{
		{"a race with one winner", "", []string{"0 2 0 a=x 201 x", "0 1 1 b=y 200 x", "3 4 2 read 200 x", "5 6 3 a=x 201 x"}},
		{"two values", OneDecision, []string{"0 1 0 a=x 201 x", "2 3 1 b=y 201 y"}},
		{"a read of the loser's value", OneDecision, []string{"0 1 0 a=x 201 x", "0 1 1 b=y 503 -", "2 3 1 read 200 y"}},
		{"an invented value", Proposed, []string{"0 1 0 a=x 200 z"}},
		{"a value for a slot that nobody proposed on", Proposed, []string{"0 1 0 read 200 z"}},
		{"two winners with one value", OneWinner, []string{"0 1 0 a=x 201 x", "0 1 1 b=x 201 x"}},
		{"two winners without keys", OneWinner, []string{"0 1 0 =x 201 x", "2 3 1 =x 201 x"}},
		{"no winner", OneWinner, []string{"0 1 0 a=x 200 x", "0 1 1 b=x 200 x"}},
		{"the winner's retry loses", OneWinner, []string{"0 1 0 a=x 201 x", "2 3 1 a=x 200 x"}},
		{"a retry after silence is told that it lost to itself", OneWinner, []string{"0 1 0 a=x silence -", "2 3 1 a=x 200 x"}},
		{"the winner's key wins with another value", OneWinner, []string{"0 1 0 a=x 201 x", "2 3 1 a=y 201 x"}},
		{"the winner's key loses with another value", "", []string{"0 1 0 a=x 201 x", "2 3 1 a=y 200 x"}},
		{"undecided after the winner was told", Linearizable, []string{"0 1 0 a=x 201 x", "2 3 1 read 404 -"}},
		{"undecided after a reader was told", Linearizable, []string{"0 9 0 a=x 201 x", "1 2 1 read 200 x", "3 4 2 read 404 -"}},
		{"undecided while the winner waits", "", []string{"0 2 0 a=x 201 x", "1 3 1 read 404 -"}},
		{"a refused proposal wins much later", "", []string{"0 1 0 a=x 503 -", "2 3 1 read 404 -", "98 99 1 b=y 200 x"}},
		{"a value is told before it is proposed", Linearizable, []string{"0 1 0 read 200 x", "2 3 1 a=x 201 x"}},
		{"the winner came after a loser had left", Linearizable, []string{"0 1 0 a=x 200 x", "2 3 1 b=x 201 x"}},
		{"an internal error", WellFormed, []string{"0 1 0 a=x 500 -"}},
		{"a proposal is told undecided", WellFormed, []string{"0 1 0 a=x 404 -"}},
	})
}

func TestAReadCannotWin(t *testing.T) {
	if got := record(t, []string{"0 1 0 a=x 201 x", "2 3 0 read 201 x"}).Check(nil).Broken(); !slices.Contains(got, WellFormed) {
		t.Errorf("broken: %q", got)
	}
}

// A plain search would try every subset of these racers.
func TestACrowdIsJudgedWithoutRunningOutOfPatience(t *testing.T) {
	lines := []string{"0.5 9 0 read 404 -"}
	for i := range 100 {
		lines = append(lines, fmt.Sprintf("0 1 0 open%d=v%d silence -", i, i%50), fmt.Sprintf("0 8 0 loser%d=v37 200 v37", i))
	}
	tell(t, nil, []story{{"a hundred open and a hundred lost", "", lines}})
}

func TestTiming(t *testing.T) {
	// A majority is back at 10 s, and gone again at 30 s. Node 1 is cut off from
	// 40 s to 50 s, mute until 55 s, and frozen from 60 s on.
	served, awake := []Span{{seconds(10), seconds(30)}}, []Span{{0, seconds(60)}}
	tell(t, map[int]Reach{
		AnyNode: {Served: served},
		1:       {Served: served, Awake: awake, Stranded: []Span{{seconds(40), seconds(50)}}, Unheard: []Span{{seconds(40), seconds(55)}}},
	}, []story{
		{"pending through an outage, and answered in time", "", []string{"1 16.9 -1 a=x 201 x"}},
		{"pending through an outage, and answered late", Progress, []string{"1 17.1 -1 a=x 201 x"}},
		{"never answered, though the majority stayed long enough", Progress, []string{"1 45 -1 a=x silence -"}},
		{"refused while the majority settles", "", []string{"14 14.9 1 a=x 503 -"}},
		{"pending while the majority settles, and then refused", Progress, []string{"14.9 16 1 a=x 503 -"}},
		{"refused by a settled majority", Progress, []string{"15.1 15.2 1 a=x 503 -"}},
		{"shed by a settled majority", Progress, []string{"15.1 15.2 1 a=x 429 -"}},
		{"slow under a settled majority", Progress, []string{"20 22.1 -1 a=x 201 x"}},
		{"overtaken by the next outage", "", []string{"29 35 -1 a=x 201 x", "29.5 31 1 a=x 503 -"}},
		{"a read waits as long as it asked to", "", []string{"20 24.9 1 wait 404 -"}},
		{"a minority refuses in time", "", []string{"41 42.9 1 a=x 503 -"}},
		{"a minority refuses late", Prompt, []string{"41 43.1 1 a=x 503 -"}},
		{"a frozen node is late", "", []string{"59 70 1 a=x 503 -"}},
		{"a minority decides", NoGuess, []string{"41 42 1 a=x 201 x"}},
		{"a minority says undecided", NoGuess, []string{"41 42 1 read 404 -"}},
		{"a mute node says undecided", NoGuess, []string{"51 52 1 read 404 -"}},
		{"a mute node tells what it has heard", "", []string{"51 52 0 a=x 201 x", "53 54 1 read 200 x"}},
		{"the load backs up at a node that owes answers", Progress, []string{"20 20 1 a=x unsent -"}},
		{"the load backs up at a minority", "", []string{"41 41 1 a=x unsent -"}},
		{"a minority tells what it knew", "", []string{"20 21 1 a=x 201 x", "41 42 1 read 200 x"}},
	})
}

func TestMissedDeadlinesAreToldOnceAndInBursts(t *testing.T) {
	reach := map[int]Reach{1: {Served: []Span{{0, seconds(30)}}, Awake: []Span{{0, seconds(60)}}}}
	h := record(t, []string{
		"1 2 1 a=x 503 -", "10 10.5 1 a=x 429 -", "10.5 10.75 1 a=x 429 -", "11 12 1 a=x 201 x", "15 15.5 1 a=x 429 -", "40 43 1 a=x 503 -",
	})
	early := []Burst{
		{Span{seconds(10), seconds(10.5)}, Progress, 1, Shed, 2, seconds(0.5)},
		{Span{seconds(15), seconds(15)}, Progress, 1, Shed, 1, seconds(0.5)},
	}
	if got := h.Missed(reach, seconds(20)); !slices.Equal(got, early) {
		t.Errorf("by 20 s: %v, want %v", got, early)
	}
	late := []Burst{{Span{seconds(40), seconds(40)}, Prompt, 1, Refused, 1, seconds(3)}}
	if got := h.Missed(reach, seconds(60)); !slices.Equal(got, late) {
		t.Errorf("by 60 s: %v, want %v", got, late)
	}
}

func TestABreachTellsTheSlotsStory(t *testing.T) {
	found := record(t, []string{"0 1 0 a=x 201 x", "2 3 4 read 404 -"}).Check(nil)[Linearizable]
	b := found.Earliest[0]
	culprit, rest, _ := strings.Cut(b.What, "\n")
	if b.Slot != "s" || b.At != seconds(3) || !strings.Contains(culprit, "node 4") || !strings.Contains(rest, "won") {
		t.Errorf("the breach is %+v", b)
	}
}

func TestWaitsAreSummedUpByWhenProposalsBegan(t *testing.T) {
	got := record(t, []string{"0 3 0 a=x 201 x", "1 2 0 b=y 200 x", "1 9 0 read 200 x", "6 7 0 c=z 503 -"}).Waits(seconds(10), 2)
	want := []Interval{{Answered: 2, Median: seconds(3), P99: seconds(3), P999: seconds(3), Longest: seconds(3)}, {Unanswered: 1}}
	if !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
