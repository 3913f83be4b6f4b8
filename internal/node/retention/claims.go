package retention

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"iter"
	"maps"
	"math/big"
	"slices"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// A restore loads tables with no ballot, so nothing else may be proposed for their slots meanwhile. Neither a node's map nor a timer
// can show that no import is under way. So an import first claims its slots in the control group, and then reads the latest map.
// A load first has the map that announces tables, and then reads the claims. One of the two therefore sees the other: either
// the import is refused, or the load proposes those slots like any other caller.
//
// A retirement makes no claim, since a resumed restore gives some itself. But it seals first, and may call a slot undecided that a
// load has brought to one replica. So the cluster takes tables, and stays closed, until no retirement is under way. One that is
// ordered later meets every load at a majority. A retention rule takes no step in a closed cluster, and a trim is a client's call.

const (
	// claimClasses bounds what is noted, however much is imported. A claim covers all the slots of a class.
	claimClasses = 1 << 14
	everyClass   = claimClasses
)

// ErrTakesTables refuses an import or a seal.
var ErrTakesTables = errors.New("a restore is loading tables, so nothing was done: try again once it has ended. If 'verdict restore' has stopped, run it again")

// ErrRetiring keeps a cluster taking tables.
var ErrRetiring = errors.New("the restore cannot end while a retirement is under way, which needs a majority of every group: see 'verdict books'")

// classOf does not use the hash that picks a slot's group, so that a class is spread over all groups.
func classOf(slot string) uint32 { return crc32.ChecksumIEEE([]byte(slot)) % claimClasses }

// Claims are classes of slots.
type Claims map[uint32]bool

// Cover reports whether a slot may have been proposed or sealed.
func (c Claims) Cover(slot string) bool { return len(c) > 0 && (c[everyClass] || c[classOf(slot)]) }

func (k *Coordinator) claimsPrefix() string { return handoverPrefix(k.maps.Map().Cluster, "claimed") }

// Claim must succeed before an import proposes any of the slots. It does nothing in a cluster that is open.
func (k *Coordinator) Claim(ctx context.Context, slots iter.Seq[string]) error {
	if !k.maps.Map().Restore.Closed() {
		return nil
	}
	wanted := Claims{}
	for slot := range slots {
		wanted[classOf(slot)] = true
	}
	if len(wanted) == 0 {
		return nil
	}
	maps.DeleteFunc(wanted, func(class uint32, _ bool) bool {
		_, noted := k.claimed.Load(class)
		return noted
	})
	if len(wanted) > 0 {
		if err := k.note(ctx, claim{Classes: slices.Sorted(maps.Keys(wanted))}); err != nil {
			return err
		}
		for class := range wanted {
			k.claimed.Store(class, true)
		}
	}
	return k.checkNoTables(ctx)
}

// ClaimForSeal must succeed before any order that may end as a seal, which would call a slot undecided that a load has brought
// to a minority. It claims every slot, unless the order's names are retired before the tables begin.
func (k *Coordinator) ClaimForSeal(ctx context.Context, span stream.Span) error {
	if !k.maps.Map().Restore.Closed() {
		return nil
	} else if retired, err := k.isRetired(ctx, span); retired || err != nil { // a resumed restore repeats its orders
		return err
	} else if err := k.note(ctx, claim{Sealing: &span}); err != nil {
		return err
	}
	return k.checkNoTables(ctx)
}

// ClaimForEarlierReleases must succeed before the map gets [topology.TableLevel]. The imports and seals of those releases made no claims.
func (k *Coordinator) ClaimForEarlierReleases(ctx context.Context) error {
	if layout := k.maps.Map(); !layout.Restore.Closed() || layout.Level >= topology.TableLevel {
		return nil
	}
	return k.note(ctx, claim{Classes: []uint32{everyClass}})
}

func (k *Coordinator) isRetired(ctx context.Context, span stream.Span) (bool, error) {
	receipt, err := k.receipt(ctx, Order{Span: span, Retire: true}, nil)
	return receipt != nil, err
}

// CheckNoRetirement must succeed after the last load has reached a majority, and before the cluster stops taking tables.
func (k *Coordinator) CheckNoRetirement(ctx context.Context) error {
	ledger, err := k.Latest(ctx)
	if err == nil && slices.ContainsFunc(ledger.UnderWay, func(p Pending) bool { return p.Retire }) {
		return ErrRetiring
	}
	return err
}

// claim is what an import or a seal notes in the control group.
type claim struct {
	Classes []uint32     `json:"classes,omitempty"`
	Sealing *stream.Span `json:"sealing,omitempty"`
}

func (k *Coordinator) note(ctx context.Context, c claim) error {
	if err := k.checkNoTables(ctx); err != nil { // a claim that is of no use could still slow the restore
		return err
	}
	_, err := k.slots.Decide(ctx, fmt.Sprintf("%s%.16x", k.claimsPrefix(), sha256.Sum256(encode(c))), encode(c))
	return err
}

// noted returns a bit for each class that is claimed by now.
func (k *Coordinator) noted(ctx context.Context) (*big.Int, error) {
	bits := new(big.Int)
	var sealing []stream.Span
	err := eachUnder(ctx, k, k.claimsPrefix(), func(_ string, c claim) {
		for _, class := range c.Classes {
			bits.SetBit(bits, int(class), 1)
		}
		if c.Sealing != nil {
			sealing = append(sealing, *c.Sealing)
		}
	})
	for retired := true; retired && err == nil && len(sealing) > 0; sealing = sealing[1:] {
		if retired, err = k.isRetired(ctx, sealing[0]); !retired {
			bits.SetBit(bits, everyClass, 1)
		}
	}
	return bits, err
}

func (k *Coordinator) checkNoTables(ctx context.Context) error {
	layout, err := k.maps.LatestMap(ctx)
	if err == nil && layout.Restore.TakesTables() {
		return ErrTakesTables
	}
	return err
}

// Claims returns every claim that has succeeded, or will before the tables are loaded. It gives all their loads the same answer.
// A claim that came too late would otherwise have a slot proposed which an interrupted load had brought to one replica. That
// replica would answer at once, and no majority would ever get the decision.
func (k *Coordinator) Claims(ctx context.Context) (Claims, error) {
	layout, err := k.maps.LatestMap(ctx)
	if err != nil {
		return nil, err
	} else if !layout.Restore.TakesTables() {
		return nil, errors.New("the cluster takes no tables now")
	}
	slot := handoverPrefix(layout.Cluster, "heeded") + layout.Restore.TablesPeriod()
	heeded, err := k.slots.Decide(ctx, slot, nil)
	bits := new(big.Int)
	if err == nil && heeded == nil {
		if bits, err = k.noted(ctx); err == nil {
			heeded, err = k.slots.Decide(ctx, slot, encode(bits))
		}
	}
	if err != nil {
		return nil, err
	} else if err := json.Unmarshal(heeded, bits); err != nil {
		return nil, fmt.Errorf("%q cannot be read: %w", slot, err)
	}
	all := Claims{}
	for class := range bits.BitLen() {
		if bits.Bit(class) == 1 {
			all[uint32(class)] = true
		}
	}
	return all, nil
}
