package chains

import (
	"slices"
	"time"

	"github.com/verdict-project/verdict/internal/core/wire"
)

// Behind a backlog an append waits for many rounds. If it went to a second sequencer for that, the two would undo each other's
// rounds, and the backlog would never end. So with each round a sequencer tells the nodes whose appends must wait that it is at work.

const topicAtWork = "chain at work"

// senders returns the other nodes that some jobs have come from.
func (k *Keeper) senders(jobs []*job) (nodes []uint32) {
	for _, j := range jobs {
		if j.from != k.cfg.Mesh.ID && !slices.Contains(nodes, j.from) {
			nodes = append(nodes, j.from)
		}
	}
	return nodes
}

func (k *Keeper) reassure(nodes []uint32, name string) {
	for _, id := range nodes {
		k.tell(id, topicAtWork, wire.AppendString(wire.AppendUint(nil, uint64(k.cfg.Mesh.ID)), name))
	}
}

// word is the last that a chain's sequencer has told this node. It is guarded by the Keeper's lock.
type word struct {
	appends int // that are being routed, without which it is forgotten
	from    uint32
	at      time.Time
}

func (k *Keeper) receiveAtWork(message []byte) {
	r := wire.NewReader(message)
	from, name := r.Uint32(), r.Text()
	k.mu.Lock()
	defer k.mu.Unlock()
	if w := k.words[name]; w != nil && r.Finish() == nil {
		w.from, w.at = from, time.Now()
	}
}

// heed keeps a chain's word until the function that it returns is called.
func (k *Keeper) heed(name string) (stop func()) {
	k.mu.Lock()
	defer k.mu.Unlock()
	w := k.words[name]
	if w == nil {
		w = new(word)
		k.words[name] = w
	}
	w.appends++
	return func() {
		k.mu.Lock()
		defer k.mu.Unlock()
		if w.appends--; w.appends == 0 {
			delete(k.words, name)
		}
	}
}

// isSlow reports whether a sequencer has had an append for too long, and has not said that it is at work. The chain must be heeded.
func (k *Keeper) isSlow(id uint32, name string, sent time.Time) bool {
	patience := k.patience()
	if time.Since(sent) <= patience {
		return false
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	w := k.words[name]
	return w.from != id || time.Since(w.at) > patience
}
