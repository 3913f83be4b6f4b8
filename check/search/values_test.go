package search_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/big"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/internal/toy"
	"github.com/verdict-project/verdict/check/search"
)

// The programs of this file are broken in ways that depend on what Go values are. A
// checker that copies or compares values carelessly calls them safe.

// memory is the state of a node that has one of each kind of value.
type memory struct {
	phase      int
	a, b       []int
	m, n       map[int]int
	p, q       *int
	x          int
	real       float64
	byPointer  map[*int]int
	byReal     map[float64]int
	err        error
	dynamic    any
	function   func() int
	channel    chan int
	concurrent sync.Map
	lock       sync.Mutex
	builder    strings.Builder
	instant    time.Time
	large      big.Int
	hidden     int `check:"-"`
}

type handler = func(m *memory, env *check.Env)

// script is a node that takes one of two first steps, and then the rest in order.
type script struct {
	memory
	*valueTrap `check:"-"`
	idle       bool
}

// valueTrap ends in a panic if its first step is bad. After good, it is in a state
// that is easily taken for the same, and from which nothing goes wrong.
type valueTrap struct {
	name      string
	start     func(m *memory)
	good, bad handler
	then      []handler
	receive   func(m *memory, env *check.Env, body any)
	actions   func(m *memory) []check.Action
	monitor   func() check.Monitor
	// invalid, if set, is what an error must say. Otherwise the violation must be found.
	invalid string
}

func (s *script) Actions() []check.Action {
	switch {
	case s.actions != nil:
		return s.actions(&s.memory)
	case s.idle || s.phase > len(s.then):
		return nil
	case s.phase > 0:
		return []check.Action{{Name: "next"}}
	case s.bad == nil:
		return []check.Action{{Name: "good"}}
	}
	return []check.Action{{Name: "good"}, {Name: "bad"}}
}

func (s *script) Act(env *check.Env, action string) {
	step := s.good
	if action == "bad" {
		step = s.bad
	} else if action == "next" {
		step = s.then[s.phase-1]
	}
	if s.phase++; step != nil {
		step(&s.memory, env)
	}
}

func (s *script) Receive(env *check.Env, _ int, body any) {
	if s.receive != nil {
		s.receive(&s.memory, env, body)
	}
}

func (trap *valueTrap) system() *check.System {
	return &check.System{Name: "trap", Nodes: []string{"a", "b"}, Budgets: map[string]int{"crashes": 1}, NewMonitor: trap.monitor,
		NewNode: func(id int) check.Node {
			s := &script{valueTrap: trap, idle: id == 1}
			if trap.start != nil {
				trap.start(&s.memory)
			}
			return s
		}}
}

func failIf(wrong func(m *memory) bool) []handler {
	return []handler{func(m *memory, _ *check.Env) {
		if wrong(m) {
			panic("wrong")
		}
	}}
}

func set(change func(m *memory)) handler { return func(m *memory, _ *check.Env) { change(m) } }

func sends(body func(m *memory) any) handler {
	return func(m *memory, env *check.Env) { env.Send(1, body(m)) }
}

func failsOn(wrong func(body any) bool) func(*memory, *check.Env, any) {
	return func(_ *memory, _ *check.Env, body any) {
		if wrong(body) {
			panic("wrong")
		}
	}
}

type (
	refusal struct{ err error }
	prepare struct{ ballot int }
	accept  struct{ ballot int }
	yes     string
	no      string
	terse   struct{ kind, secret int }
)

func (t terse) String() string { return fmt.Sprint("kind ", t.kind) }

func (m *memory) peek() int { return m.x }

func namesake() any {
	type prepare struct{ ballot int }
	return prepare{ballot: 0}
}

func firstKey(m map[int]int) int {
	for key := range m {
		return key
	}
	return 0
}

// lastEvent fails if the slice that it is shown differs from the one before.
type lastEvent struct{ seen []int }

func (l *lastEvent) Observe(_ int, event any) error {
	if l.seen != nil && l.seen[0] != event.([]int)[0] {
		return errors.New("the value has changed")
	}
	l.seen = event.([]int)
	return nil
}

type fickleMonitor struct{}

func (fickleMonitor) Observe(int, any) error {
	if firstKey(map[int]int{0: 0, 1: 0}) == 1 {
		return errors.New("unlucky")
	}
	return nil
}

var (
	errStale = errors.New("stale")
	// These are on the heap, and have one text.
	errFirst, errSecond = fmt.Errorf("refused"), fmt.Errorf("refused")
)

func valueTraps() []*valueTrap {
	var flag struct {
		sync.Mutex
		raised bool
	}
	raised := func(change func(*bool)) bool {
		flag.Lock()
		defer flag.Unlock()
		change(&flag.raised)
		return flag.raised
	}
	sharedCount, sharedList := new(int), make([]int, 0, 4)
	return []*valueTrap{
		{name: "a crash leaves a nil map", good: set(func(m *memory) { m.m = map[int]int{} }), bad: set(func(m *memory) { m.m = nil }),
			then: []handler{set(func(m *memory) { m.m[1] = 1 })}},
		{name: "a nil slice is not an empty one", good: set(func(m *memory) { m.a = []int{} }), bad: set(func(*memory) {}),
			then: failIf(func(m *memory) bool { return m.a == nil })},
		{name: "an empty slice is not a nil one", bad: set(func(m *memory) { m.a = []int{} }),
			then: failIf(func(m *memory) bool { return m.a != nil })},
		{name: "two slices share storage", good: set(func(m *memory) { m.a, m.b = []int{0, 0}, []int{0} }),
			bad:  set(func(m *memory) { m.a = []int{0, 0}; m.b = m.a[1:] }),
			then: failIf(func(m *memory) bool { m.a[1] = 1; return m.b[0] == 1 })},
		{name: "two appends share spare capacity", good: set(func(m *memory) { m.a = make([]int, 1) }), bad: set(func(m *memory) { m.a = make([]int, 1, 2) }),
			then: failIf(func(m *memory) bool { m.b, m.a = append(m.a, 1), append(m.a, 2); return m.b[1] == 2 })},
		{name: "a slice grows back over what it held", good: set(func(m *memory) { m.a = []int{0, 0}[:1] }), bad: set(func(m *memory) { m.a = []int{0, 7}[:1] }),
			then: failIf(func(m *memory) bool { return m.a[:2][1] == 7 })},
		{name: "two fields are one map", good: set(func(m *memory) { m.m, m.n = map[int]int{}, map[int]int{} }), bad: set(func(m *memory) { m.m = map[int]int{}; m.n = m.m }),
			then: failIf(func(m *memory) bool { m.m[1] = 1; return len(m.n) > 0 })},
		{name: "a pointer leads into a slice", good: set(func(m *memory) { m.a, m.p = []int{0, 0}, new(int) }), bad: set(func(m *memory) { m.a = []int{0, 0}; m.p = &m.a[1] }),
			then: failIf(func(m *memory) bool { *m.p = 1; return m.a[1] == 1 })},
		{name: "a pointer leads to a later field", good: set(func(m *memory) { m.p = new(int) }), bad: set(func(m *memory) { m.p = &m.x }),
			then: failIf(func(m *memory) bool { *m.p = 1; return m.x == 1 })},
		{name: "a pointer is a key", good: set(func(m *memory) { m.byPointer, m.dynamic = map[*int]int{new(int): 1}, new(int) }),
			bad:  set(func(m *memory) { key := new(int); m.byPointer, m.dynamic = map[*int]int{key: 1}, key }),
			then: failIf(func(m *memory) bool { return m.byPointer[m.dynamic.(*int)] == 1 })},
		{name: "zero has a sign", bad: set(func(m *memory) { m.real = math.Copysign(0, -1) }), then: failIf(func(m *memory) bool { return 1/m.real < 0 })},
		{name: "a key has a sign", start: func(m *memory) { m.byReal = map[float64]int{0: 1} }, bad: set(func(m *memory) { m.byReal[math.Copysign(0, -1)] = 1 }),
			then: failIf(func(m *memory) bool { return math.Signbit(slices.Collect(maps.Keys(m.byReal))[0]) })},
		{name: "NaN is many keys", start: func(m *memory) { m.byReal = map[float64]int{math.NaN(): 1} }, bad: set(func(m *memory) { m.byReal[math.NaN()] = 2 }),
			then: failIf(func(m *memory) bool { return len(m.byReal) == 2 })},
		{name: "nil has a type", bad: set(func(m *memory) { m.dynamic = (*int)(nil) }), then: failIf(func(m *memory) bool { return m.dynamic != nil })},
		{name: "two types have one name", good: set(func(m *memory) { m.dynamic = prepare{} }), bad: set(func(m *memory) { m.dynamic = namesake() }),
			then: failIf(func(m *memory) bool { return m.dynamic != prepare{} })},
		{name: "two sentinels have one text", good: set(func(m *memory) { m.err = errFirst }), bad: set(func(m *memory) { m.err = errSecond }),
			then: failIf(func(m *memory) bool { return errors.Is(m.err, errSecond) })},
		{name: "an error is like a sentinel", good: set(func(m *memory) { m.err = errors.New("stale") }), bad: set(func(m *memory) { m.err = errStale }),
			then: append(make([]handler, 20), failIf(func(m *memory) bool { return errors.Is(m.err, errStale) })...)},
		{name: "a message holds a sentinel", good: sends(func(*memory) any { return refusal{fmt.Errorf("because: %w", errStale)} }),
			receive: failsOn(func(body any) bool { return errors.Is(body.(refusal).err, errStale) })},
		{name: "a message is a sentinel on the heap", good: sends(func(*memory) any { return errSecond }),
			receive: failsOn(func(body any) bool { return errors.Is(body.(error), errSecond) })},
		{name: "a message holds nil or empty", good: sends(func(*memory) any { return []int{} }), bad: sends(func(*memory) any { return []int(nil) }),
			receive: failsOn(func(body any) bool { return body.([]int) == nil })},
		{name: "two structs print alike", good: sends(func(*memory) any { return prepare{1} }), then: []handler{sends(func(*memory) any { return accept{1} })},
			receive: failsOn(func(body any) bool { return body == accept{1} })},
		{name: "a sender changes what it has sent", start: func(m *memory) { m.a = []int{1} }, good: sends(func(m *memory) any { return m.a }),
			then: []handler{set(func(m *memory) { m.a[0] = 2 }), sends(func(*memory) any { return []int{3} })},
			receive: func(m *memory, _ *check.Env, body any) {
				m.x = m.x*10%100 + body.([]int)[0]
				failsOn(func(any) bool { return m.x == 31 })(m, nil, nil)
			}},
		{name: "a receiver changes what is delivered again", good: sends(func(*memory) any { return new(1) }),
			receive: func(m *memory, _ *check.Env, body any) {
				m.x, *body.(*int) = m.x+*body.(*int), 0
				failsOn(func(any) bool { return m.x == 2 })(m, nil, nil)
			}},
		{name: "a message lies in a builder", start: func(m *memory) { m.builder.Grow(8) }, good: sends(func(m *memory) any { m.builder.WriteString("go"); return m.builder.String() }),
			receive: failsOn(func(body any) bool { return body == "go" })},
		{name: "a monitor keeps a node's slice", monitor: func() check.Monitor { return &lastEvent{} }, start: func(m *memory) { m.a = []int{1} },
			good: func(m *memory, env *check.Env) { env.Observe(m.a) }, then: []handler{func(m *memory, env *check.Env) { m.a[0] = 2; env.Observe(m.a) }}},
		{name: "a monitor panics", monitor: func() check.Monitor { return &lastEvent{} }, good: func(_ *memory, env *check.Env) { env.Observe("no slice") }},
		{name: "a lock is left held", bad: set(func(m *memory) { m.lock.Lock() }), then: failIf(func(m *memory) bool { return !m.lock.TryLock() })},
		{name: "an instant has a zone", good: set(func(m *memory) { m.instant = time.Unix(5, 0).In(time.FixedZone("", 0)) }), bad: set(func(m *memory) { m.instant = time.Unix(5, 0) }),
			then: failIf(func(m *memory) bool { return m.instant.Location() == time.Local })},
		{name: "a number is large", good: set(func(m *memory) { m.large.Lsh(big.NewInt(1), 70) }), bad: set(func(m *memory) { m.large.Lsh(big.NewInt(3), 70) }),
			then: failIf(func(m *memory) bool { return m.large.Bit(71) == 1 })},
		{name: "a func is state", good: set(func(m *memory) { m.function = func() int { return 0 } }), bad: set(func(m *memory) { m.function = m.peek }),
			then: failIf(func(m *memory) bool { m.x = 1; return m.function() == 1 })},
		{name: "a message is for nobody", good: func(_ *memory, env *check.Env) { env.Send(2, "hello") }},

		{name: "state in a closure", invalid: "memory.function is a closure",
			start: func(m *memory) { count := 0; m.function = func() int { count++; return count } },
			good:  set(func(m *memory) { m.phase = 0; failIf(func(m *memory) bool { return m.function() == 3 })[0](m, nil) })},
		{name: "state in a later closure", invalid: "memory.function is a closure",
			then: append(make([]handler, 60), set(func(m *memory) { x := m.x; m.function = func() int { return x } }))},
		{name: "a method of something else", invalid: "memory.function is a method", good: set(func(m *memory) { m.function = new(memory).peek })},
		{name: "a channel", invalid: "memory.channel is a chan int", start: func(m *memory) { m.channel = make(chan int, 1) }},
		{name: "a sync.Map", invalid: "memory.concurrent", good: set(func(m *memory) { m.concurrent.Store(1, 1) })},
		{name: "map order chooses an event", invalid: `the action "next"`, start: func(m *memory) { m.m = map[int]int{0: 0, 1: 0} },
			then: append(make([]handler, 60), func(m *memory, env *check.Env) { env.Observe(firstKey(m.m)) })},
		{name: "map order chooses a field", invalid: "differ in script.memory.x", start: func(m *memory) { m.m = map[int]int{0: 0, 1: 0} },
			good: set(func(m *memory) { m.x = firstKey(m.m) })},
		{name: "map order chooses an action", invalid: "offered|offers the actions", actions: func(m *memory) []check.Action {
			return []check.Action{{Name: "good", Budget: "crashes"}}[:firstKey(map[int]int{0: 0, 1: 0})]
		}},
		{name: "map order moves the monitor", invalid: "unlucky", monitor: func() check.Monitor { return fickleMonitor{} }, good: func(_ *memory, env *check.Env) { env.Observe(1) }},
		{name: "chance chooses the start", invalid: "the same script.memory.x", start: func(m *memory) { m.x = rand.N(2) }},
		{name: "the clock is read", invalid: "script.memory.instant", good: set(func(m *memory) { time.Sleep(time.Microsecond); m.instant = time.Now() })},
		{name: "two strings print alike", invalid: "search_test.no", good: sends(func(*memory) any { return yes("1") }), bad: sends(func(*memory) any { return no("1") })},
		{name: "a String method hides a field", invalid: "terse.secret", good: sends(func(*memory) any { return terse{1, 0} }), bad: sends(func(*memory) any { return terse{1, 1} })},
		{name: "a budget is misspelt", invalid: `the action "crash", whose budget "crahses"`,
			actions: func(*memory) []check.Action { return []check.Action{{Name: "crash", Budget: "crahses"}} }},
		{name: "two actions have one name", invalid: `the action "crash" twice`,
			actions: func(*memory) []check.Action {
				return []check.Action{{Name: "crash", Budget: "crashes"}, {Name: "crash"}}
			}},
		{name: "listing actions changes the node", invalid: "changes script.memory.x", actions: func(m *memory) []check.Action { m.x = 1; return nil }},
		{name: "nodes share a pointer", invalid: "script.memory.p leads to memory", start: func(m *memory) { m.p = sharedCount }, good: set(func(m *memory) { *m.p++ })},
		{name: "nodes share spare capacity", invalid: "script.memory.a leads to memory", start: func(m *memory) { m.a = sharedList },
			good: set(func(m *memory) { m.a = append(m.a, m.a[:1][0]+1) })},
		{name: "a tagged field matters", invalid: `the action "next"`, bad: set(func(m *memory) { m.hidden = 1 }), then: failIf(func(m *memory) bool { return m.hidden == 1 })},
		{name: "one node reads what another wrote to a global", invalid: `the message "hello"`, start: func(*memory) { raised(func(f *bool) { *f = false }) },
			good: sends(func(*memory) any { return "hello" }), then: []handler{set(func(*memory) { raised(func(f *bool) { *f = true }) })},
			receive: failsOn(func(any) bool { return raised(func(*bool) {}) })},
	}
}

// everyEngine returns each search as a user would run it.
func everyEngine() []method {
	return append(fullyReduced(),
		method{"cases", true, func(ctx context.Context, sys *check.System) (check.Report, error) {
			return search.ByCases(ctx, sys, search.Options{})
		}},
		sampling)
}

var sampling = method{"sample", true, func(ctx context.Context, sys *check.System) (check.Report, error) {
	return search.Sample(ctx, sys, search.Options{Runs: 20_000})
}}

func TestNoSearchOrVerifierIsFooledByAGoValue(t *testing.T) {
	skipUnlessHeavy(t)
	for _, trap := range valueTraps() {
		t.Run(trap.name, func(t *testing.T) {
			t.Parallel()
			sys := trap.system()
			sys.Repeats = 300 // so that no map keeps its order throughout by chance
			for _, s := range everyEngine() {
				if trap.invalid == "" {
					s.mustFind(t, sys, map[string]bool{check.NoPanic: true, check.Invariant: true, check.ValidDestination: true})
				} else if report, err := s.run(t.Context(), sys); !errors.Is(err, check.ErrInvalid) || !regexp.MustCompile(trap.invalid).MatchString(err.Error()) {
					t.Fatalf("%s: want an error about %s, got: %v\n%v", s.name, trap.invalid, err, report)
				}
			}
			// The nearest safe program has the same steps but for the bad ones.
			harmless := &valueTrap{bad: set(func(*memory) {}), then: make([]handler, len(trap.then))}
			for name, certificate := range certificatesOf(t, harmless.system()) {
				if toy.Verify(t.Context(), certificate, sys) == nil {
					t.Errorf("the verifier of %s accepts it", name)
				}
			}
		})
	}
}

func certificatesOf(t *testing.T, sys *check.System) map[string][]byte {
	var boxes, splits bytes.Buffer
	_, err1 := search.Merge(t.Context(), sys, search.Options{Certificate: &boxes})
	_, err2 := search.ByCases(t.Context(), sys, search.Options{Certificate: &splits})
	certificates := map[string][]byte{"merge": boxes.Bytes(), "cases": splits.Bytes()}
	for name, certificate := range certificates {
		if err := errors.Join(err1, err2, toy.Verify(t.Context(), certificate, sys)); err != nil {
			t.Fatalf("%s: %v", name, err)
		}
	}
	return certificates
}

func TestWhatIsHarmlessIsNoError(t *testing.T) {
	settings := &struct{ peers []int }{[]int{0, 1}}
	trap := &valueTrap{
		start: func(m *memory) {
			m.dynamic, m.a, m.m, m.function = settings, settings.peers, map[int]int{0: 0, 1: 0}, m.peek
		},
		good: func(m *memory, env *check.Env) {
			for peer := range m.m {
				env.Send(peer, &refusal{errStale})
			}
		},
		receive: func(m *memory, _ *check.Env, body any) { m.err, m.instant = body.(*refusal).err, time.Unix(5, 0) },
	}
	certificatesOf(t, trap.system())
}

// operations are the instructions of generated programs. Each does something to
// memory that another could later reveal, and some of them panic.
var operations = []func(m *memory){
	func(m *memory) { m.a, m.b = m.b, m.a },
	func(m *memory) { m.a = append(m.a, 1) },
	func(m *memory) { m.b = append(m.a, 2) },
	func(m *memory) { m.b = m.a },
	func(m *memory) { m.b = slices.Clone(m.a) },
	func(m *memory) { m.a = make([]int, 1, 3) },
	func(m *memory) { m.a = []int{0} },
	func(m *memory) { m.a = nil },
	func(m *memory) { m.a = m.a[min(1, len(m.a)):] },
	func(m *memory) { m.a = m.a[:len(m.a)/2] },
	func(m *memory) { m.a = m.a[:cap(m.a)] },
	func(m *memory) { m.a = slices.Clip(m.a) },
	func(m *memory) { m.a[0] ^= 1 },
	func(m *memory) { m.p = &m.a[len(m.a)-1] },
	func(m *memory) { m.p, m.q = new(int), m.p },
	func(m *memory) { m.p = &m.x },
	func(m *memory) { m.q = m.p },
	func(m *memory) { *m.p ^= 1 },
	func(m *memory) { m.m = nil },
	func(m *memory) { m.m, m.n = map[int]int{}, m.m },
	func(m *memory) { m.n = m.m },
	func(m *memory) { m.n = maps.Clone(m.m) },
	func(m *memory) { m.m[m.x] ^= 1 },
	func(m *memory) { clear(m.m) },
	func(m *memory) { m.dynamic = m.a },
	func(m *memory) { m.dynamic = m.p },
	func(m *memory) { m.b, _ = m.dynamic.([]int) },
	func(m *memory) { m.q, _ = m.dynamic.(*int) },
	func(m *memory) { m.byPointer = map[*int]int{m.p: 1} },
	func(m *memory) { m.x = m.byPointer[m.q] },
	func(m *memory) { m.err = errStale },
	func(m *memory) { m.err = errors.New("stale") },
	func(m *memory) { m.x = map[bool]int{true: 1}[errors.Is(m.err, errStale) != (m.a == nil)] },
}

// interpreter may take any of its operations. As a goal, it tells the values that
// it then holds, but nothing of capacity, sharing or identity.
type interpreter struct {
	memory
	offered []check.Action `check:"-"`
	// possible is all that execution from the start has seen.
	possible map[string]bool `check:"-"`
}

func (n *interpreter) Actions() []check.Action      { return n.offered }
func (n *interpreter) Receive(*check.Env, int, any) {}

func (n *interpreter) Act(env *check.Env, action string) {
	seen := n.execute(action)
	if env.Reach(seen); !n.possible[seen] {
		panic("impossible: " + seen)
	}
}

func (n *interpreter) execute(action string) (seen string) {
	defer func() { seen = fmt.Sprint(action, recover() != nil, n.a, n.b, n.m, n.n, *n.p, n.q == n.p, n.x) }()
	operations[action[0]-'A'](&n.memory)
	return ""
}

// The reference uses no key, no copy and no undoing: it runs every sequence from the start.
func TestSearchesOfGeneratedValuesFindJustWhatExecutionFromTheStartDoes(t *testing.T) {
	skipUnlessHeavy(t)
	const choices, length = 6, 5
	for seed := range randomPrograms / 2 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			var offered []check.Action
			for _, i := range rand.New(rand.NewPCG(uint64(seed), 1)).Perm(len(operations))[:choices] {
				offered = append(offered, check.Action{Name: string(rune('A' + i)), Budget: "steps"})
			}
			want := map[string]bool{}
			start := func(int) check.Node {
				return &interpreter{offered: offered, possible: want, memory: memory{a: make([]int, 2), m: map[int]int{}, p: new(int)}}
			}
			for sequence := range int(math.Pow(choices, length)) {
				node := start(0).(*interpreter)
				for range length {
					want[node.execute(offered[sequence%choices].Name)] = true
					sequence /= choices
				}
			}
			sys := &check.System{Nodes: []string{"a"}, NewNode: start, Budgets: map[string]int{"steps": length}, Goals: slices.Collect(maps.Keys(want)), Repeats: 2}
			for _, s := range fullyReduced() {
				s.mustPass(t, sys, want)
			}
		})
	}
}
