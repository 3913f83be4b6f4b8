package books

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash/crc32"
	"iter"
	"maps"
	"slices"
)

// A restore loads tables with no ballot, so nothing else may be proposed for their slots meanwhile. Neither a node's map nor a timer
// can show that no import is under way. So an import first claims its slots in the control group, and then reads the latest map.
// A load first has the map that announces tables, and then reads the claims. One of the two therefore sees the other: either
// the import is refused, or the load proposes those slots like any other caller.

const (
	// claimClasses bounds what is noted, however much is imported. A claim covers all the slots of a class.
	claimClasses = 1 << 14
	everyClass   = claimClasses
)

// ErrTakesTables refuses an import or a seal.
var ErrTakesTables = errors.New("a restore is loading tables, so nothing was done: try again once it has ended. If 'verdict restore' has stopped, run it again")

// classOf does not use the hash that picks a slot's group, so that a class is spread over all groups.
func classOf(slot string) uint32 { return crc32.ChecksumIEEE([]byte(slot)) % claimClasses }

// Claims are classes of slots.
type Claims map[uint32]bool

// Cover reports whether a slot may have been proposed or sealed.
func (c Claims) Cover(slot string) bool { return len(c) > 0 && (c[everyClass] || c[classOf(slot)]) }

func (k *Keeper) claimsPrefix() string { return handoverPrefix(k.maps.Map().Cluster, "claimed") }

// Claim must succeed before an import proposes any of the slots. It does nothing in a cluster that is open.
func (k *Keeper) Claim(ctx context.Context, slots iter.Seq[string]) error {
	wanted := Claims{}
	for slot := range slots {
		wanted[classOf(slot)] = true
	}
	return k.claim(ctx, wanted)
}

// ClaimAll must succeed before a seal, which would call a slot undecided that a load has brought to a minority.
func (k *Keeper) ClaimAll(ctx context.Context) error { return k.claim(ctx, Claims{everyClass: true}) }

func (k *Keeper) claim(ctx context.Context, wanted Claims) error {
	if restore := k.maps.Map().Restore; !restore.Closed() || len(wanted) == 0 {
		return nil
	}
	maps.DeleteFunc(wanted, func(class uint32, _ bool) bool {
		_, noted := k.claimed.Load(class)
		return noted
	})
	if len(wanted) > 0 {
		note := encode(slices.Sorted(maps.Keys(wanted)))
		if err := k.checkNoTables(ctx); err != nil { // a claim that is of no use would still slow the restore
			return err
		} else if _, err := k.slots.Decide(ctx, fmt.Sprintf("%s%.16x", k.claimsPrefix(), sha256.Sum256(note)), note); err != nil {
			return err
		}
		for class := range wanted {
			k.claimed.Store(class, true)
		}
	}
	return k.checkNoTables(ctx)
}

func (k *Keeper) checkNoTables(ctx context.Context) error {
	layout, err := k.maps.LatestMap(ctx)
	if err == nil && layout.Restore.TakesTables() {
		return ErrTakesTables
	}
	return err
}

// Claims is for a node whose map announces tables. It returns every claim that has succeeded, or will before those are loaded.
func (k *Keeper) Claims(ctx context.Context) (Claims, error) {
	all := Claims{}
	return all, eachUnder(ctx, k, k.claimsPrefix(), func(_ string, classes []uint32) {
		for _, class := range classes {
			all[class] = true
		}
	})
}
