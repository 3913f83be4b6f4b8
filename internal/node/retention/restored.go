package retention

import (
	"context"
	"crypto/sha256"
	"fmt"
	"math"
	"strings"

	"golang.org/x/sync/errgroup"
)

// A restore names its long logs of once in the control group, as a recovery's plan does, and leaves the gap fillers to the nodes.

const (
	// logNameBytes is how much of a log's name is in the slot that notes it, so that a seal need not list every log.
	logNameBytes = 48
	notesAtOnce  = 64
)

func (k *Coordinator) restoredPrefix(name string) string {
	return fmt.Sprintf("%s%.*x", handoverPrefix(k.maps.Map().Cluster, "restored"), logNameBytes, name)
}

// NoteRestoredLogs is safe to repeat.
func (k *Coordinator) NoteRestoredLogs(ctx context.Context, ends []LogEnd) error {
	noting, ctx := errgroup.WithContext(ctx)
	noting.SetLimit(notesAtOnce)
	for _, end := range ends {
		noting.Go(func() error {
			_, err := k.slots.Decide(ctx, fmt.Sprintf("%s/%.16x", k.restoredPrefix(end.Slot), sha256.Sum256(encode(end))), encode(end))
			return err
		})
	}
	return noting.Wait()
}

// RestoredLogs returns at least those under a prefix. Each run of the restore may have noted another end of one log.
func (k *Coordinator) RestoredLogs(ctx context.Context, prefix string) (ends []LogEnd, _ error) {
	err := eachUnder(ctx, k, k.restoredPrefix(prefix), func(_ string, end LogEnd) { ends = append(ends, end) })
	return ends, err
}

// Loaded says how far a restore has come with a backup's tables in one group.
type Loaded struct {
	// Tables names them, together with all else that decides what is loaded.
	Tables string `json:"tables"`
	Group  uint32 `json:"group"`
	// Decisions counts those that belong in the group, in order. Whole says that no more follow.
	Decisions int  `json:"decisions"`
	Whole     bool `json:"whole,omitempty"`
}

// loadedPrefix has the cluster's id, so that a recovery, which may lose records, forgets the progress.
func (k *Coordinator) loadedPrefix(tables string) string {
	return fmt.Sprintf("%s%.8x/", handoverPrefix(k.maps.Map().Cluster, "loaded"), sha256.Sum256([]byte(tables)))
}

// countsDown follows the group in the name of a note, and the furthest of those comes first. The notes of release 0.4.0 count up, and come after them.
const countsDown = "/-"

// NoteLoaded is safe to repeat.
func (k *Coordinator) NoteLoaded(ctx context.Context, l Loaded) error {
	_, err := k.slots.Decide(ctx, fmt.Sprintf("%s%d%s%020d/%t", k.loadedPrefix(l.Tables), l.Group, countsDown, math.MaxInt-l.Decisions, !l.Whole), encode(l))
	return err
}

// Loaded returns the furthest that was noted of each group. There is a note for each load, so it reads at most a page of a group's.
func (k *Coordinator) Loaded(ctx context.Context, tables string) (map[uint32]Loaded, error) {
	furthest, prefix := map[uint32]Loaded{}, k.loadedPrefix(tables)
	take := func(_ string, l Loaded) {
		if old, known := furthest[l.Group]; !known || l.Decisions > old.Decisions || l.Decisions == old.Decisions && l.Whole {
			furthest[l.Group] = l
		}
	}
	skip := func(after string) string {
		if group, _, down := strings.Cut(strings.TrimPrefix(after, prefix), countsDown); down {
			return prefix + group + "/." // which is after them all
		}
		return after
	}
	return furthest, eachUnderSkipping(ctx, k, prefix, take, skip)
}
