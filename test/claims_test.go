package test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/lab/chaos"
	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
)

// Two payouts of 40 invoices share 20. In every fifth race a node that serves one of them is killed, and in every fiftieth all are.
func TestOfTwoPayoutsExactlyOneWinsThroughKills(t *testing.T) {
	heavy.Skip(t)
	t.Parallel()
	s, record := startSite(t, local.Config{Groups: 10}), chaos.NewClaimRecord()
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
	defer cancel()
	var clients []*client.Client
	for node := range s.Nodes {
		clients = append(clients, s.clientOf(node))
	}
	var wins [2]int
	var calm []time.Duration
	for race := range 200 {
		var payouts sync.WaitGroup
		nodes, began := rand.Perm(len(clients)), time.Now()
		for p := range wins {
			owner, names := fmt.Sprint("payout ", race, "/", p), []string(nil)
			for _, n := range rand.Perm(40) {
				names = append(names, fmt.Sprint("invoice/", race, "/", 20*p+n))
			}
			record.Add(owner, names)
			payouts.Go(func() {
				for try := p; ctx.Err() == nil; try++ {
					limited, cancel := context.WithTimeout(ctx, 2*time.Second)
					err := record.Claim(limited, clients[nodes[try%len(nodes)]], owner)
					if cancel(); err == nil {
						return
					}
				}
			})
		}
		if race%5 == 0 {
			time.Sleep(rand.N(20 * time.Millisecond))
			if race%50 == 0 {
				localtest.Apply(t, s.Cluster, "kill", nodes...)
				localtest.StartAll(t, s.Cluster)
			} else {
				localtest.Apply(t, s.Cluster, "kill", nodes[0])
			}
		}
		if payouts.Wait(); race%5 == 0 {
			localtest.StartAll(t, s.Cluster)
		} else {
			calm = append(calm, time.Since(began))
		}
		first, second := record.Won(fmt.Sprint("payout ", race, "/0")), record.Won(fmt.Sprint("payout ", race, "/1"))
		if first == second {
			t.Fatalf("in race %d, whether each has won is %t", race, first)
		}
		wins[map[bool]int{true: 1}[second]]++
	}
	found := record.Judge(ctx, s.verdict)
	for _, promise := range found.Broken() {
		t.Errorf("%s: %+v", promise, found[promise])
	}
	slices.Sort(calm)
	t.Logf("the payouts have won %v times; a race without a kill took %v in the median, and at most %v", wins, calm[len(calm)/2], calm[len(calm)-1])
}

// claims requires that a claim, whose key is its owner, finds its names held by some owner, or fails with an error.
func (s site) claims(owner, holder string, failure error, names ...string) {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(s.t.Context(), time.Minute)
	defer cancel()
	if got, err := s.verdict.Claim(ctx, owner, names, client.WithKey(owner)); got.Owner != holder || got.Won != (owner == holder) || !errors.Is(err, failure) {
		s.t.Fatalf("%s gets %+v and %v for %q, want the holder %q and %v", owner, got, err, names, holder, failure)
	}
}

func TestClaimsSurviveABackupAndAnExportWithGaps(t *testing.T) {
	heavy.Skip(t)
	t.Parallel()
	old, dir, long := startSite(t, local.Config{Nodes: 3, Groups: 3}), t.TempDir(), strings.Repeat("n", 512)
	for _, owner := range []string{"a", "b", "c", "d", "e", "f"} {
		old.claims(owner, owner, nil, owner+"/1", owner+"/2")
	}
	old.claims("long", "long", nil, long)
	old.run(0, "backup", "--until-complete", filepath.Join(dir, "backup"))
	old.run(0, "export", "--output", filepath.Join(dir, "export"))

	restored := startSite(t, local.Config{Nodes: 3, Groups: 7, ForRestore: true})
	restored.run(0, "restore", filepath.Join(dir, "backup"))
	if said := restored.run(4, "claim", "--timeout", "1s", "early", "free"); !strings.Contains(said, "verdict open") {
		t.Errorf("a closed cluster says %s", said)
	}
	restored.run(0, "open")
	restored.claims("rival", "a", nil, "a/1", "free")
	restored.claims("a", "a", nil, "a/1", "a/2")
	restored.claims("long", "long", nil, long)

	// Claim a loses its holders, b all but one holder, c and d all of their first name, and e and f are left as if they had died before their fates.
	export, err := os.ReadFile(filepath.Join(dir, "export"))
	old.check(err)
	lines := slices.DeleteFunc(strings.SplitAfter(string(export), "\n"), func(line string) bool {
		slot, _, _ := strings.Cut(strings.TrimPrefix(line, `{"slot":"`), `"`)
		name, rest, _ := strings.Cut(slot, `\u001fc`)
		return strings.Contains(line, "verdict_export") || line != "" &&
			map[byte]bool{'a': rest == "", 'b': name != "b/1" || rest != "", 'c': name == "c/1", 'd': name == "d/1", 'e': len(rest) != 8, 'f': len(rest) != 8}[name[0]]
	})
	old.check(os.WriteFile(filepath.Join(dir, "gaps"), []byte(strings.Join(lines, "")), 0o600))
	gapped := startSite(t, local.Config{Nodes: 3, Groups: 2})
	gapped.run(0, "import", filepath.Join(dir, "gaps"))
	gapped.claims("rival", "a", nil, "a/1")
	gapped.claims("rival", "b", nil, "b/1")
	gapped.claims("b", "b", nil, "b/1", "b/2")
	gapped.claims("c", "c", nil, "c/1", "c/2")
	gapped.claims("rival", "c", nil, "c/1")
	gapped.claims("rival", "rival", nil, "d/1")
	gapped.claims("d", "", client.ErrRetired, "d/1", "d/2")
	gapped.claims("rival", "rival", nil, "e/1")
	gapped.claims("e", "rival", nil, "e/1", "e/2")
	gapped.claims("rival", "rival", nil, "e/2")
	gapped.claims("f", "f", nil, "f/1", "f/2")
}
