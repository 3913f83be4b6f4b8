package chains

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/verdict-project/verdict/internal/core/chain"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/node/mesh"
)

// An append goes to the first node of its chain's group that seems well, and to the next too if that one fails or is slow.
// Copies of an append are harmless, since they have its key.
//
// Appends and results are told, and not asked, since a node answers only a few questions of a topic at once.

const (
	topicAppend, topicResult = "chain append", "chain result"

	// A node that is late by lateBy is passed over. That is looked for once in every lookGap.
	lateBy, lookGap = 100 * time.Millisecond, 25 * time.Millisecond
	// maxPendingBytes bounds the memory of a node's appends, each of which takes jobBytes besides its entry.
	maxPendingBytes, jobBytes = 128 << 20, 8 << 10
)

// The errors of [chain.Slots] that a caller must tell from the others, which all mean "unavailable".
var (
	ErrOverloaded = errors.New("the node is overloaded")
	ErrConflict   = errors.New("a slot was decided more than once")
)

var (
	errLate    = errors.New("the chain's group has not answered in time")
	errInDoubt = errors.New("the chain is shorter than that, but a copy of this append is still under way")
	// known are the errors that keep their identity on the way from another node.
	known = []error{ErrOverloaded, ErrConflict, chain.ErrDamaged}
)

// Append returns the append's answer, which is not Open. After an error it may still be carried out. The context needs a deadline.
func (k *Keeper) Append(ctx context.Context, name string, a chain.Append) (chain.Answer, error) {
	r := k.route(ctx, k.cfg.Mesh.ID, name, a, k.sequencers(name))
	return r.Answer, r.err
}

// sequencers returns the nodes to try, in order. The last is this one.
func (k *Keeper) sequencers(name string) (nodes []uint32) {
	layout, self := k.cfg.Map(), k.cfg.Mesh.ID
	route := layout.Locate(name)
	for _, seat := range route.Order[:route.Size] {
		id := layout.Groups[route.Group][seat].Node
		if id == self {
			break
		}
		nodes = append(nodes, id)
	}
	return append(nodes, self)
}

func (k *Keeper) isLate(id uint32) bool {
	return id != k.cfg.Mesh.ID && (k.cfg.Mesh.Links.Suspects(id, lateBy) || k.cfg.Mesh.IsTooFar(id))
}

func (k *Keeper) brokeSince(id uint32, sent time.Time) bool {
	return id != k.cfg.Mesh.ID && k.cfg.Mesh.Links.BrokeWithin(id, time.Since(sent))
}

// patience is for a sequencer that seems well. An append may wait for one round of several phases, and then needs its own. A second
// sequencer would compete with the first for every batch, and on slow disks neither would be in time.
func (k *Keeper) patience() time.Duration { return max(mesh.Patience, 16*k.cfg.PhaseTakes()) }

func (k *Keeper) route(ctx context.Context, from uint32, name string, a chain.Append, nodes []uint32) result {
	size := int64(jobBytes + a.Size())
	defer k.pendingBytes.Add(-size)
	if k.pendingBytes.Add(size) > maxPendingBytes {
		return result{err: ErrOverloaded}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	id, results := rand.Uint64(), make(chan result, len(nodes))
	k.awaited.Store(id, results)
	defer k.awaited.Delete(id)
	look := time.NewTicker(lookGap)
	defer look.Stop()
	defer k.heed(name)()

	var latest uint32
	var sent time.Time // the latest copy
	for copies, open, failure := 0, 0, errLate; ; {
		if len(nodes) > 0 && (open == 0 || k.isSlow(latest, name, sent) || k.isLate(latest) || k.brokeSince(latest, sent)) {
			nodes = nodes[slices.IndexFunc(nodes, func(id uint32) bool { return !k.isLate(id) }):]
			if latest, nodes, sent = nodes[0], nodes[1:], time.Now(); latest == k.cfg.Mesh.ID {
				k.enqueue(name, &job{a, from, ctx, results})
				look.Stop() // no other node is left
			} else {
				deadline, _ := ctx.Deadline()
				k.tell(latest, topicAppend, forward{k.cfg.Mesh.ID, id, copies == 0, max(time.Until(deadline), 0), name, a}.encode())
			}
			if copies, open = copies+1, open+1; copies > 1 {
				k.rivals.Inc()
			}
		}
		select {
		case r := <-results:
			switch open--; {
			case r.Outcome == chain.BeyondHead && copies > 1:
				return result{err: errInDoubt}
			case r.err == nil || slices.Contains(known, r.err) || open == 0 && len(nodes) == 0:
				return r
			}
			failure = r.err
		case <-look.C:
		case <-ctx.Done():
			return result{err: failure}
		}
	}
}

func (k *Keeper) tell(to uint32, topic string, message []byte) {
	out := k.cfg.Mesh.Outbox.Begin()
	defer out.End()
	k.cfg.Mesh.RPC.Tell(out, to, topic, message)
}

// forward is an append on its way to another node.
type forward struct {
	from uint32
	id   uint64
	// first lets the receiver pass it on, to a node before itself that the sender cannot reach. Otherwise the two would compete.
	first    bool
	timeLeft time.Duration
	name     string
	chain.Append
}

func (f forward) encode() []byte {
	b := wire.AppendBool(wire.AppendWord(wire.AppendUint(nil, uint64(f.from)), f.id), f.first)
	b = wire.AppendString(wire.AppendUint(b, uint64(f.timeLeft)), f.name)
	b = wire.AppendString(wire.AppendString(wire.AppendString(b, f.Key), f.Owner), f.Value)
	return wire.AppendUint(wire.AppendBool(b, f.Conditional), f.After)
}

func (k *Keeper) receiveAppend(message []byte) {
	r := wire.NewReader(message)
	f := forward{r.Uint32(), r.Word(), r.Bool(), time.Duration(r.Uint()), r.Text(),
		chain.Append{Entry: chain.Entry{Key: r.Text(), Owner: r.Text(), Value: r.Text()}, Conditional: r.Bool(), After: r.Uint()}}
	if r.Finish() != nil {
		return
	}
	go func() {
		<-k.cfg.Mesh.Started
		ctx, cancel := context.WithTimeout(k.cfg.Mesh.Ctx, f.timeLeft)
		defer cancel()
		nodes := []uint32{k.cfg.Mesh.ID}
		if all := k.sequencers(f.name); f.first && !slices.Contains(all, f.from) { // with two maps, it could go in a circle
			nodes = all
		}
		got, failure := k.route(ctx, f.from, f.name, f.Append, nodes), ""
		if got.err != nil {
			failure = got.err.Error()
		}
		k.tell(f.from, topicResult, wire.AppendString(wire.AppendUint(wire.AppendUint(wire.AppendWord(nil, f.id), uint64(got.Outcome)), got.Number), failure))
	}()
}

func (k *Keeper) receiveResult(message []byte) {
	r := wire.NewReader(message)
	id, got, failure := r.Word(), result{Answer: chain.Answer{Outcome: chain.Outcome(r.UpTo(uint64(chain.Forgotten))), Number: r.Uint()}}, r.Text()
	if r.Finish() != nil {
		return
	}
	if i := slices.IndexFunc(known, func(err error) bool { return err.Error() == failure }); i >= 0 {
		got.err = known[i]
	} else if failure != "" {
		got.err = errors.New(failure)
	}
	if results, waits := k.awaited.Load(id); waits {
		select {
		case results.(chan result) <- got: // each copy has one result, for which there is room
		default:
		}
	}
}
