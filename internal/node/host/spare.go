package host

import (
	"context"
	"maps"
	"slices"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/store"
)

// A node keeps the records of a seat that it has handed over until the group is at full strength, which may take long. It runs no
// replica that would hear of a retirement meanwhile, so it asks the group's holders for their markers.

// topicRetired has a group and a digest for each of some groups. Its answer has the retired markers beyond those, for the first groups.
const topicRetired = "retired"

// retiredBytes ends an answer. The next question gets further, since the digests before it have become equal.
const retiredBytes = 256 << 10

func (n *machine) answerRetired(question []byte) (b []byte, _ error) {
	for r := wire.NewReader(question); r.Len() > 0 && len(b) < retiredBytes; {
		markers, _ := n.replicas.Markers(r.Uint32()) // a node without that replica has none
		b = n.markerSets.Append(b, markers.Retired().Beyond(seal.Digest(r.Text())))
	}
	return b, nil
}

// retireSpare stores what some holders have retired in spare groups, which the store then erases. Only the goroutine that
// starts replicas may call it, since a replica must know of every marker on its disk.
func (h *host) retireSpare(ctx context.Context, byHolder map[uint32][]uint32) error {
	var updates []store.Update
	for _, holder := range slices.Sorted(maps.Keys(byHolder)) {
		var question []byte
		for _, id := range byHolder[holder] {
			question = wire.AppendString(wire.AppendUint(question, uint64(id)), string(h.store.Group(id).Markers().Retired().Digest()))
		}
		answer, _ := h.node.RPC.Ask(ctx, holder, topicRetired, question) // which is repeated
		r, news := wire.NewReader(answer), []store.Update(nil)
		for i := 0; r.Len() > 0 && i < len(byHolder[holder]); i++ {
			disk := h.store.Group(byHolder[holder][i])
			had := disk.Markers()
			theirs, err := h.node.markerSets.Read(ctx, &r, holder, had.Retired())
			if markers := had.Merge(theirs.Retired()); err == nil && markers != had {
				news = append(news, store.Update{Group: disk, Batch: replica.Batch{Markers: markers}})
			}
		}
		if r.Finish() == nil {
			updates = append(updates, news...)
		}
	}
	if len(updates) == 0 {
		return nil
	}
	return h.store.Commit(updates)
}
