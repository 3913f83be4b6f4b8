package fates

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
)

func TestAMoveUnderLoadDecidesNoPaymentTwice(t *testing.T) {
	m := startMove(t)
	m.roll(InsertMarker)
	m.psql("-f", "fence.sql")
	localtest.Apply(t, m.cluster, "kill", 0)
	m.copyRows()
	m.roll(Direct)
	if twice := m.end(); len(twice) > 0 {
		t.Errorf("%d payments got two answers, such as %v", len(twice), twice[0])
	}

	var refusal *pgconn.PgError
	if _, _, err := m.Decide(t.Context(), ObeyMarker, "new", "void", "forgotten"); !errors.As(err, &refusal) || refusal.ConstraintName != "moved_to_verdict" {
		t.Errorf("a forgotten writer got %v, and not the fence's refusal", err)
	}
}

func TestCopyingAndThenSwitchingDecidesPaymentsTwice(t *testing.T) {
	m := startMove(t)
	m.copyRows()
	m.roll(Direct)
	if twice := m.end(); len(twice) == 0 {
		t.Error("no payment got two answers, so the test above shows nothing")
	}
}

// move is eight writers that race for the latest payments, and a record of all that they were told.
type move struct {
	Writer
	t       *testing.T
	binary  string
	cluster *local.Cluster
	stages  [8]stageOfWriter
	calls   atomic.Int64
	stop    func()

	mu      sync.Mutex
	answers []answer
}

type stageOfWriter struct {
	sync.Mutex // held during a call, so that a writer changes stage between two
	Stage
}

type answer struct {
	id, proposed, token, decided string
	won                          bool
}

func startMove(t *testing.T) *move {
	m := &move{t: t, Writer: Writer{Table: startPostgreSQL(t)}}
	m.psql("-c", "CREATE TABLE fates (id text PRIMARY KEY, fate text NOT NULL, token text NOT NULL)")
	m.binary = filepath.Join(t.TempDir(), "verdict")
	run(t, "go", "build", "-C", "../..", "-buildvcs=false", "-o", m.binary, "./cmd/verdict")
	m.cluster = localtest.Start(t, local.Config{Binary: m.binary, Nodes: 3, Groups: 4, TLS: true, Mutual: true})
	t.Setenv("VERDICT_ENDPOINTS", strings.Join(m.cluster.Endpoints(), ","))
	t.Setenv("VERDICT_CA", m.cluster.Flags[1])
	t.Setenv("VERDICT_CREDENTIAL", m.cluster.Flags[3])
	var err error
	if m.Verdict, err = client.FromEnvironment(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { m.Verdict.Close() })

	running, cancel := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	for i := range m.stages {
		writers.Go(func() {
			for running.Err() == nil {
				m.call(&m.stages[i])
			}
		})
	}
	m.stop = func() { cancel(); writers.Wait() }
	t.Cleanup(m.stop)
	m.letRun()
	return m
}

// call proposes for one of the latest twenty payments, of which there is a new one for every third call.
func (m *move) call(writer *stageOfWriter) {
	a := answer{id: fmt.Sprint(m.calls.Add(1)/3 + mathrand.Int64N(20)), proposed: []string{"retry", "void"}[mathrand.N(2)], token: rand.Text()}
	writer.Lock()
	defer writer.Unlock()
	m.ask(writer.Stage, a)
}

func (m *move) ask(stage Stage, a answer) {
	var err error
	if a.decided, a.won, err = m.Decide(context.Background(), stage, a.id, a.proposed, a.token); err != nil {
		m.t.Errorf("payment %s at stage %d: %v", a.id, stage, err)
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.answers = append(m.answers, a)
}

// letRun waits for 300 more calls.
func (m *move) letRun() {
	for until := m.calls.Load() + 300; m.calls.Load() < until; {
		m.call(&m.stages[0])
	}
}

// roll takes the writers to a stage one by one, as a deployment does.
func (m *move) roll(stage Stage) {
	for i := range m.stages {
		m.stages[i].Lock()
		m.stages[i].Stage = stage
		m.stages[i].Unlock()
		m.letRun()
	}
}

func (m *move) psql(args ...string) {
	run(m.t, slices.Concat([]string{"psql", "-X", "-At", "-v", "ON_ERROR_STOP=1", m.Table.Config().ConnString()}, args)...)
}

func (m *move) copyRows() {
	rows := filepath.Join(m.t.TempDir(), "rows.jsonl")
	m.psql("-o", rows, "-f", "rows.sql")
	run(m.t, m.binary, "import", "--identity", "lab", rows)
}

// end has every winner retry at the last stage. It returns the answers that differ from a payment's first winning one.
func (m *move) end() (twice []answer) {
	m.stop()
	winners := map[string]answer{}
	for _, a := range slices.Clone(m.answers) {
		if _, known := winners[a.id]; a.won && !known {
			winners[a.id] = a
			m.ask(Direct, a)
		}
	}
	m.t.Logf("%d calls for %d payments", len(m.answers), len(winners))
	return slices.DeleteFunc(m.answers, func(a answer) bool {
		return a.decided == winners[a.id].proposed && a.won == (a.token == winners[a.id].token)
	})
}

func run(t *testing.T, args ...string) {
	t.Helper()
	cmd := exec.Command(args[0], args[1:]...)
	if output, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%v: %v\n%s", args, err, output)
	}
}
