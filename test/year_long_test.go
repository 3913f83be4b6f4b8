//go:build long

package test

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/lab/history"
	"github.com/verdict-project/verdict/internal/lab/load"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
	"github.com/verdict-project/verdict/internal/lab/workload"
)

var (
	yearNodes  = flag.Int("year.nodes", 15, "how many nodes begin the compressed year: a multiple of five, from 15")
	yearMonths = flag.Int("year.months", 3, "how many rolling reboots it has")
	yearHeal   = flag.Duration("year.heal-after", 3*time.Second, "how long a node may be down; longer than a zone takes to start")
	yearSeed   = flag.Uint64("year.seed", 1, "chooses the nodes that fail")
)

const (
	yearZones = 5
	// yearPatience is far longer than any step takes. Other tests judge the deadlines, on cores of their own.
	yearPatience = 3 * time.Minute
	// yearEntries is how many nodes the callers ask. Each of those has a link to every other.
	yearEntries = 10
)

// year is a fleet under load, with the record of all that its callers were told.
type year struct {
	*cluster
	random *rand.Rand
	dead   []int

	record  *history.History
	entries atomic.Pointer[[]int]
	longest atomic.Int64 // that a caller has waited, in nanoseconds
}

// Each month machines die, and all the others are rebooted a zone at a time. One in twenty dies over the year, and one in
// a hundred loses its disk. A zone is down for longer than healing waits, the fleet grows by a tenth, and a dead machine returns.
// The only commands are `node drain` and `node apply`.
func TestAFleetLivesThroughACompressedYear(t *testing.T) {
	y := beginYear(t)
	stop := y.beginLoad()
	months := *yearMonths
	share := func(total, month int) int { return total*(month+1)/months - total*month/months }
	for month := range months {
		for range share(max(3, *yearNodes/20), month) {
			y.awaitWell("before a death")
			y.dead = append(y.dead, y.anyLiving())
			y.powerOff("kill", y.dead[len(y.dead)-1])
		}
		for zone := range yearZones { // the first while the last dead machine still has its seats
			y.reboot(zone)
		}
		for range share(max(1, *yearNodes/100), month) {
			y.loseDisk(y.anyLiving())
		}
		if month == months/3 {
			y.loseZone(y.random.IntN(yearZones))
		}
		if month == months/2 {
			y.grow(max(yearZones, *yearNodes/10))
		}
		t.Logf("month %d: %s", month+1, y.awaitWell("at the end of a month").Summary)
	}
	y.revive()
	stop()
	y.judge()
}

func beginYear(t *testing.T) *year {
	shape := local.Config{Nodes: *yearNodes, Groups: max(40, *yearNodes/2)}
	for i := range shape.Nodes {
		shape.Zones = append(shape.Zones, zoneName(i))
	}
	y := &year{cluster: adopt(t, localtest.Start(t, shape)), random: rand.New(rand.NewPCG(*yearSeed, 0)), record: history.New(time.Now())}
	y.route()
	y.command("node", "heal-after", yearHeal.String())
	return y
}

func zoneName(node int) string { return fmt.Sprint("z", node%yearZones) }

// living returns the machines that are not dead, in the given zones or else in all.
func (y *year) living(zones ...int) (nodes []int) {
	for i := range y.Nodes {
		if !slices.Contains(y.dead, i) && (zones == nil || slices.Contains(zones, i%yearZones)) {
			nodes = append(nodes, i)
		}
	}
	return nodes
}

// anyLiving takes the zones in turn, so that a small fleet keeps all of them.
func (y *year) anyLiving() int {
	nodes := y.living((len(y.dead) + 1) % yearZones)
	return nodes[y.random.IntN(len(nodes))]
}

// route sends the callers to nodes that run, as a balancer would.
func (y *year) route() {
	nodes := slices.DeleteFunc(y.living(), func(i int) bool { return i >= len(y.targets) || !y.Nodes[i].Running() })
	y.entries.Store(new(nodes[:min(len(nodes), yearEntries)]))
}

func (y *year) try(args ...string) (out []byte, err error) {
	var endpoints []string
	for _, i := range (*y.entries.Load())[:3] {
		endpoints = append(endpoints, y.Nodes[i].Addr)
	}
	ctx, cancel := context.WithTimeout(y.t.Context(), yearPatience)
	defer cancel()
	var said strings.Builder
	cmd := exec.CommandContext(ctx, localtest.Binary(y.t), append(args, "--cluster-id", y.ID(), "--endpoints", strings.Join(endpoints, ","), "--timeout", "1m")...)
	cmd.Stderr = &said
	if out, err = cmd.Output(); err != nil {
		err = fmt.Errorf("verdict %.80s: %w: %s", strings.Join(args, " "), err, &said)
	}
	return out, err
}

func (y *year) command(args ...string) []byte {
	y.t.Helper()
	out, err := y.try(args...)
	y.check(err)
	return out
}

// await returns the first status that is as wanted.
func (y *year) await(what string, wanted func(admin.Overview) bool) admin.Overview {
	y.t.Helper()
	for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		var view admin.Overview
		out, err := y.try("status", "--json")
		if json.Unmarshal(out, &view) == nil && wanted(view) {
			return view
		}
		if time.Since(began) > yearPatience {
			y.t.Fatalf("%s: %v\n%v", what, err, view)
		}
	}
}

// awaitWell waits until every seat votes, no seat moves, and only the dead machines are away.
func (y *year) awaitWell(when string) admin.Overview {
	y.t.Helper()
	return y.await("not well "+when, func(view admin.Overview) bool {
		for i, n := range view.Nodes {
			if n.Away != slices.Contains(y.dead, i) || n.Maintenance {
				return false
			}
		}
		return view.Well()
	})
}

func (y *year) powerOff(how string, nodes ...int) {
	y.do(how, nodes...)
	y.route()
	for _, i := range nodes {
		y.check(os.RemoveAll(y.Nodes[i].CounterDir))
	}
}

func (y *year) powerOn(nodes ...int) {
	y.do("start", nodes...)
	y.awaitWell(fmt.Sprint("after the start of ", len(nodes), " nodes, from n", nodes[0]))
	y.route()
}

func (y *year) reboot(zone int) {
	drain := []string{"node", "drain"}
	for _, i := range y.living(zone) {
		drain = append(drain, y.Nodes[i].Name)
	}
	y.command(drain...)
	y.powerOff("stop", y.living(zone)...)
	y.powerOn(y.living(zone)...)
}

func (y *year) loseDisk(node int) {
	y.powerOff("kill", node)
	y.do("wipe", node)
	y.powerOn(node)
}

func (y *year) loseZone(zone int) {
	before := y.awaitWell("before an outage")
	y.powerOff("kill", y.living(zone)...)
	lasts := time.Now().Add(*yearHeal + 4*time.Second)
	during := y.await("healing does not hold off in an outage", func(view admin.Overview) bool {
		return time.Now().After(lasts) && view.Counts[admin.Stopped] == 0 && strings.Contains(view.Healing.Summary, "holding off")
	})
	if during.MapVersion != before.MapVersion {
		y.t.Errorf("the map went from version %d to %d in the outage of a zone", before.MapVersion, during.MapVersion)
	}
	y.powerOn(y.living(zone)...)
}

func (y *year) grow(by int) {
	dir := y.t.TempDir()
	list, file := filepath.Join(dir, "nodes.txt"), filepath.Join(dir, "cluster.yaml")
	var added []int
	for range by {
		n, err := y.Add()
		y.check(err)
		n.Command[slices.Index(n.Command, y.File)], added = file, append(added, len(y.Nodes)-1)
	}
	var text []byte
	for i, n := range y.Nodes {
		text = fmt.Appendf(text, "%s=%s@%s\n", n.Name, n.Addr, zoneName(i))
	}
	y.check(os.WriteFile(list, text, 0o600))
	y.command("node", "apply", "--detach", list)
	y.check(os.WriteFile(file, y.command("node", "map"), 0o600))
	y.do("start", added...)
	y.command("node", "apply", list)
	y.expectSeats(added...)
}

// revive starts the machine that died first, on its old disk.
func (y *year) revive() {
	back := y.dead[0]
	y.dead = y.dead[1:]
	y.powerOn(back)
	y.expectSeats(back)
}

func (y *year) expectSeats(nodes ...int) {
	view := y.awaitWell("with new nodes")
	for _, i := range nodes {
		if view.Nodes[i].Voting == 0 {
			y.t.Errorf("n%d has no seats", i)
		}
	}
}

// beginLoad has two rivals propose for each new slot, and somebody read an earlier one, until stop is called.
func (y *year) beginLoad() (stop func()) {
	ctx, cancel := context.WithCancel(y.t.Context())
	var callers sync.WaitGroup
	var slots atomic.Int64
	for range 8 {
		callers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
				var calls sync.WaitGroup
				slot := slots.Add(1)
				for _, r := range []*workload.Request{proposal(fmt.Sprint(slot), "a"), proposal(fmt.Sprint(slot), "b"), read(fmt.Sprint(1 + rand.Int64N(slot)))} {
					calls.Go(func() { y.call(r) })
				}
				calls.Wait()
			}
		})
	}
	stop = func() { cancel(); callers.Wait() }
	y.t.Cleanup(stop)
	return stop
}

// call asks one node after another until it has an answer, and records each attempt.
func (y *year) call(r *workload.Request) {
	outcomes := map[load.Outcome]history.Outcome{load.Won: history.Won, load.Decided: history.Decided, load.Undecided: history.Undecided}
	for began := time.Now(); y.t.Context().Err() == nil; time.Sleep(20 * time.Millisecond) {
		entries, start := *y.entries.Load(), time.Now()
		node := entries[rand.IntN(len(entries))]
		ctx, cancel := context.WithTimeout(y.t.Context(), answeredWithin)
		a := y.targets[node].Ask(ctx, r)
		cancel()
		outcome, answered := outcomes[a.Outcome]
		y.record.Add(history.Request{
			Node: node, Slot: r.Slot, Propose: r.Kind != workload.Read, Key: r.Key, Value: r.Value,
			Start: start, End: time.Now(), Outcome: outcome, Answer: a.Value,
		})
		if waited := time.Since(began); answered {
			for was := y.longest.Load(); was < int64(waited) && !y.longest.CompareAndSwap(was, int64(waited)); {
				was = y.longest.Load()
			}
			return
		} else if waited > yearPatience {
			y.t.Errorf("slot %s has had no answer for %v: %v", r.Slot, waited, a.Err)
			return
		}
	}
}

// judge lets a late rival propose for every slot, and checks the whole record.
func (y *year) judge() {
	var callers sync.WaitGroup
	slots := y.record.Confirmed()
	for part := range slices.Chunk(slots, 1+len(slots)/32) {
		callers.Go(func() {
			for _, slot := range part {
				y.call(proposal(slot, "late"))
			}
		})
	}
	callers.Wait()
	found := y.record.Check(nil)
	for _, promise := range found.Broken() {
		y.t.Errorf("broken: %s: %+v", promise, found[promise])
	}
	if found[history.OneDecision].Tested < 1000 {
		y.t.Errorf("only %d answers were judged", found[history.OneDecision].Tested)
	}
	y.t.Logf("%d slots; the longest wait for an answer was %v", len(slots), time.Duration(y.longest.Load()).Round(time.Millisecond))
}
