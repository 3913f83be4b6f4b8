package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/verdict-project/verdict/internal/admin/oncelog"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/node/retention"
	"github.com/verdict-project/verdict/internal/sleep"
)

// A recovery can leave gaps in a log of once (package oncelog), whose real records an export may still hold. So a log is
// filled as late as can be: before a client reads any of its slots, before it is sealed, and before the cluster is
// opened. Several nodes may fill one log. They all copy the slot that the plan has named, and so offer the same.
//
// A restore names its logs too, since a further run or an import may bring what it lacks. No client reads before the opening.

const (
	// readPatience is how long reads wait for one job, from its start. Later ones are refused until it has ended.
	readPatience = 500 * time.Millisecond
	// fillersAtOnce bounds the logs that a command fills at once, and the offers to each.
	fillersAtOnce = 16
	fillPause     = 100 * time.Millisecond
)

// Gaps fills the gaps of the logs of a recovered or restored cluster, at one node.
type Gaps struct {
	node    *node.Node
	running context.Context
	loading job
	logs    map[string]*gappedLog // by the prefix of their slots, once loading is done

	mu       sync.Mutex
	restored map[retention.LogEnd]*gappedLog
}

type gappedLog struct {
	retention.LogEnd
	filling job
}

// job is work that is begun on demand, and tried until it succeeds.
type job struct {
	once sync.Once
	due  time.Time
	done chan struct{}
}

// NewGaps returns a Gaps whose work ends with ctx.
func NewGaps(ctx context.Context, n *node.Node) *Gaps {
	return &Gaps{node: n, running: ctx, restored: map[retention.LogEnd]*gappedLog{}}
}

func (g *Gaps) exist() bool { return g.node.Map().Restore.Recovery == topology.RecoveryWithGaps }

// MayRead reports whether a slot is in no log that has yet to be filled. Otherwise it has that begun. It never blocks.
func (g *Gaps) MayRead(slot string) bool { return g.filled(slot, (*job).hasEnded) }

// MayReadSoon is MayRead after a short wait for the gap fillers.
func (g *Gaps) MayReadSoon(slot string) bool { return g.filled(slot, (*job).endsSoon) }

func (g *Gaps) filled(slot string, ended func(*job) bool) bool {
	if !g.exist() || !strings.HasSuffix(oncelog.Of(slot), "/once/") {
		return true
	} else if !ended(g.load()) {
		return false
	}
	log := g.logs[oncelog.Of(slot)]
	return log == nil || ended(g.filler(log))
}

// FillAll fills the gaps of the logs in a span.
func (g *Gaps) FillAll(ctx context.Context, span seal.Span) error {
	if state := g.node.Map().Restore; state.Closed() {
		logs, err := g.restoredLogs(ctx, span)
		if err != nil {
			return err
		} else if err := g.fillEach(ctx, logs, span); err != nil {
			return err
		}
	}
	if !g.exist() {
		return nil
	} else if err := g.load().wait(ctx); err != nil {
		return err
	}
	return g.fillEach(ctx, g.logs, span)
}

// restoredLogs has the last end that any run of the restore has named.
func (g *Gaps) restoredLogs(ctx context.Context, span seal.Span) (map[string]*gappedLog, error) {
	ends, err := g.node.Retention().RestoredLogs(ctx, span.Prefix)
	slices.SortFunc(ends, func(a, b retention.LogEnd) int {
		return cmp.Or(len(a.Slot)-len(b.Slot), strings.Compare(a.Slot, b.Slot), a.Size-b.Size)
	})
	g.mu.Lock()
	defer g.mu.Unlock()
	logs := map[string]*gappedLog{}
	for _, end := range ends {
		if earlier := logs[oncelog.Of(end.Slot)]; earlier != nil && end.Size == 0 {
			end.Size = earlier.Size // another run has seen a record
		}
		g.restored[end] = cmp.Or(g.restored[end], &gappedLog{LogEnd: end})
		logs[oncelog.Of(end.Slot)] = g.restored[end]
	}
	return logs, err
}

func (g *Gaps) fillEach(ctx context.Context, logs map[string]*gappedLog, span seal.Span) error {
	var filling errgroup.Group
	filling.SetLimit(fillersAtOnce)
	for _, log := range logs {
		if span.Contains(log.Slot) {
			filling.Go(func() error {
				if ctx.Err() != nil {
					return ctx.Err()
				}
				return g.filler(log).wait(ctx)
			})
		}
	}
	return filling.Wait()
}

// beforeOpening fills the gaps of every log, unless a restore has yet to end, and the cluster will therefore stay closed.
func (g *Gaps) beforeOpening(ctx context.Context, latest topology.Restore) error {
	if latest.Closed() && latest.Stage != topology.RestoreWhole {
		return nil
	}
	return g.FillAll(ctx, seal.Prefix(""))
}

func (g *Gaps) load() *job {
	return g.loading.begin(g.running, func(ctx context.Context) error {
		ends, err := g.node.Retention().InheritedLogs(ctx)
		g.logs = map[string]*gappedLog{}
		for _, end := range ends {
			g.logs[oncelog.Of(end.Slot)] = &gappedLog{LogEnd: end}
		}
		return err
	})
}

func (g *Gaps) filler(log *gappedLog) *job {
	return log.filling.begin(g.running, func(ctx context.Context) error {
		if log.Size == 0 {
			if begun, err := oncelog.HasBegun(oncelog.Of(log.Slot), g.held(ctx)); !begun {
				return err
			}
		}
		last, err := g.do(ctx, node.Request{Slot: log.Slot})
		if err != nil || last.Value == "" && last.Outcome != node.Conflict && last.Outcome != node.Retired { // its vote has lost
			return err
		}
		logs := oncelog.LongLogs{}
		logs.Add(log.Slot, paxos.Decision(paxos.Proposal{Value: last.Value}), log.Size)
		return Importer{Send: g.offer}.fillGaps(ctx, logs)
	})
}

// held reads slots, since the replicas of a recovered group may have yet to merge their records.
func (g *Gaps) held(ctx context.Context) oncelog.Held {
	return func(slot string) ([]paxos.Proposal, error) {
		result, err := g.do(ctx, node.Request{Slot: slot})
		return []paxos.Proposal{{Value: result.Value}}, err
	}
}

func (g *Gaps) offer(ctx context.Context, batch []byte) (result Imported, _ error) {
	var fillers []Decision
	if err := json.Unmarshal(batch, &fillers); err != nil {
		return result, err
	}
	slots := make([]string, len(fillers))
	for i, d := range fillers {
		slots[i] = d.Slot
	}
	if err := g.node.Retention().Claim(ctx, slices.Values(slots)); err != nil { // a further restore may have overtaken the opening
		return result, err
	}
	var offering errgroup.Group
	offering.SetLimit(fillersAtOnce)
	answers := make([]node.Result, len(fillers))
	for i, d := range fillers {
		offering.Go(func() (err error) {
			answers[i], err = g.do(ctx, node.Request{Slot: d.Slot, Propose: true, Proposal: d.Proposal})
			return err
		})
	}
	err := offering.Wait()
	for i, d := range fillers {
		if answers[i].Outcome != node.Won {
			result.Conflicts = append(result.Conflicts, d.Slot)
		}
	}
	return result, err
}

func (g *Gaps) do(ctx context.Context, req node.Request) (node.Result, error) {
	result := g.node.Do(ctx, req)
	if result.Outcome == node.Overloaded || result.Outcome == node.Unavailable && !result.WinnerUnknown() {
		return result, fmt.Errorf("slot %q is %s", req.Slot, result.Outcome)
	}
	return result, nil
}

func (j *job) begin(ctx context.Context, try func(context.Context) error) *job {
	j.once.Do(func() {
		j.due, j.done = time.Now().Add(readPatience), make(chan struct{})
		go func() {
			for try(ctx) != nil {
				if !sleep.For(ctx, fillPause) {
					return
				}
			}
			close(j.done)
		}()
	})
	return j
}

func (j *job) endsSoon() bool {
	ctx, cancel := context.WithDeadline(context.Background(), j.due)
	defer cancel()
	return j.wait(ctx) == nil
}

func (j *job) wait(ctx context.Context) error {
	select {
	case <-j.done:
	case <-ctx.Done():
	}
	if !j.hasEnded() {
		return fmt.Errorf("%s: %w", StillFilling, ctx.Err())
	}
	return nil
}

func (j *job) hasEnded() bool {
	select {
	case <-j.done:
		return true
	default:
		return false
	}
}

// StillFilling says why a call has to wait for Gaps.
const StillFilling = "the gaps that a recovery or a restore may have left in a log of once are still being bridged; ask again, and if this lasts, see 'verdict status'"
