package trace_test

import (
	"errors"
	"regexp"
	"strings"
	"testing"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/internal/toy"
	"github.com/verdict-project/verdict/check/trace"
)

// rambling is a run of toy.Locks(false) that takes the long way round.
func rambling() *check.Violation {
	ask := func(id int) check.Step { return check.Step{Node: id, Action: "ask"} }
	lock := func(id int) check.Step { return check.Step{From: id, Message: toy.LockRequest} }
	granted := func(id int) check.Step { return check.Step{Node: id, Message: "granted"} }
	crash := check.Step{Action: "crash"}
	return &check.Violation{Property: "exclusion", Steps: []check.Step{
		crash, ask(1), ask(2), ask(1), lock(1), lock(2), granted(1), lock(1), granted(1), crash, ask(2), lock(2), lock(1), granted(2), ask(1),
	}}
}

func lockTrace(t testing.TB) *trace.Trace {
	t.Helper()
	found, err := trace.New(toy.Locks(false), rambling())
	if err != nil {
		t.Fatal(err)
	}
	return found
}

func TestAViolationBecomesAShortStory(t *testing.T) {
	got := regexp.MustCompile(`\b[0-9a-f]{8}\b`).ReplaceAllString(lockTrace(t).String(), "hash")
	want := `trace, version 1
system:  lock service
broken:  exclusion
because: two clients hold the lock

  1. ann: ask  [hash]
       | sends to server: lock </script>
  2. server <- ann: lock </script>  [hash]
       | sends to ann: granted
  3. server: crash  [hash]
  4. ann <- server: granted  [hash]
       | holds the lock
  5. bob: ask  [hash]
       | sends to server: lock </script>
  6. server <- bob: lock </script>  [hash]
       | sends to bob: granted
  7. bob <- server: granted  [hash]
       | holds the lock
end hash
`
	if got != want {
		t.Errorf("got:\n%s\nwant:\n%s", got, want)
	}
}

func TestReplayRepeatsTheViolation(t *testing.T) {
	read, err := trace.Parse(strings.NewReader(lockTrace(t).String()))
	if err != nil {
		t.Fatal(err)
	}
	result, err := read.Replay(toy.Locks(false))
	if want := "The violation happened again, at step 7.\n  exclusion: two clients hold the lock"; err != nil || result.String() != want {
		t.Errorf("got %v, %v; want %s", result, err, want)
	}
}

func TestReplayOnFixedCodeNamesWhereItDiverges(t *testing.T) {
	result, err := lockTrace(t).Replay(toy.Locks(true))
	want := `The violation is gone: these 7 steps no longer break "exclusion".
The code first behaves differently at step 3:
  server: crash
Step 7 can no longer happen:
  bob <- server: granted`
	if err != nil || result.Violation != nil || result.String() != want {
		t.Errorf("got %v, %v; want %s", result, err, want)
	}
}

func TestReplayOnAnotherSystemIsAnError(t *testing.T) {
	other := toy.Locks(false)
	other.Nodes[2] = "eve"
	if _, err := lockTrace(t).Replay(other); err == nil || !strings.Contains(err.Error(), "not among server, ann, eve") {
		t.Errorf("got %v", err)
	}
}

// fickle sends to whichever of its two peers comes first in a map.
type fickle struct{ check.Node }

func (f *fickle) Act(env *check.Env, _ string) {
	for to := range map[int]bool{0: true, 2: true} {
		env.Send(to, toy.LockRequest)
		break
	}
}

func TestNondeterministicHandlersAreReportedAsSuch(t *testing.T) {
	sys := toy.Locks(false)
	steady := sys.NewNode
	sys.NewNode = func(id int) check.Node {
		if id == 1 {
			return &fickle{steady(id)}
		}
		return steady(id)
	}
	_, err := trace.New(sys, rambling())
	if !errors.Is(err, check.ErrNondeterministic) || !strings.Contains(err.Error(), "(ann: ask)") {
		t.Errorf("New: got %v", err)
	}
	if _, err := lockTrace(t).Replay(sys); !errors.Is(err, check.ErrNondeterministic) {
		t.Errorf("Replay: got %v", err)
	}
}

func TestAViolationThatDoesNotReplayIsNotReported(t *testing.T) {
	if found, err := trace.New(toy.Locks(true), rambling()); err == nil {
		t.Errorf("got a trace:\n%v", found)
	}
}

func TestDamageIsNeverMistakenForAFix(t *testing.T) {
	text := lockTrace(t).String()
	var damaged []string
	for i := range len(text) {
		damaged = append(damaged, text[:i], text[:i]+string(text[i]^1)+text[i+1:])
	}
	for _, text := range damaged {
		read, err := trace.Parse(strings.NewReader(text))
		if err != nil {
			if !errors.Is(err, trace.ErrCorrupt) || !strings.Contains(err.Error(), "line ") {
				t.Fatalf("unclear error %q for:\n%s", err, text)
			}
		} else if result, err := read.Replay(toy.Locks(false)); err != nil || result.Violation == nil || result.Diverged != 0 {
			t.Fatalf("got %v, %v for:\n%s", result, err, text)
		}
	}
}

func TestATraceCanBeWrittenByHand(t *testing.T) {
	read, err := trace.Parse(strings.NewReader("trace, version 1\nsystem: x\nbroken: y\nbecause:\n1. ann: ask\n1. bob: ask\nend"))
	if err != nil {
		t.Fatal(err)
	}
	if result, err := read.Replay(toy.Locks(false)); err != nil || result.Diverged != 0 {
		t.Errorf("got %v, %v", result, err)
	}
}

func FuzzParse(f *testing.F) {
	text := lockTrace(f).String()
	f.Add(text)
	f.Add(text[:strings.LastIndex(text, " ")])
	f.Fuzz(func(t *testing.T, text string) {
		read, err := trace.Parse(strings.NewReader(text))
		if err != nil {
			if !errors.Is(err, trace.ErrCorrupt) {
				t.Fatalf("unclear error: %v", err)
			}
			return
		}
		again, err := trace.Parse(strings.NewReader(read.String()))
		if err != nil || again.String() != read.String() {
			t.Fatalf("what was read does not survive being written: %v\n%v", err, read)
		}
		if result, err := read.Replay(toy.Locks(false)); err == nil && result.String() == "" {
			t.Fatal("a replay told nothing")
		}
	})
}
