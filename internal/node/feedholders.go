package node

import (
	"context"
	"errors"
	"iter"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/verdict-project/verdict/internal/core/chain"
	"github.com/verdict-project/verdict/internal/core/claim"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/node/feed"
	"github.com/verdict-project/verdict/internal/node/mesh"
)

// A seal can void the slot of a holder whose claim wins: see [claim.Follow]. So a watcher is given no cursor beyond an intent, and no
// time that is complete, until the feed has brought that name's holder, or the intent has been followed. The times here choose only when.
//
// An intent that the cluster has inherited is only looked at as a listing would. An import may have yet to bring its fate.

const (
	// An intent is followed once it is lookAfter old, by when most holders have come by themselves.
	lookAfter = time.Second
	// Its attempt is made to yield once it has been open for overdueAfter. If only another node's clock says so, the watcher must
	// have known it for a call's time as well.
	overdueAfter = 10 * time.Second
	// followAgain is the pause after a failure, which has held up the watcher's decisions.
	followAgain = 5 * time.Second
	// maxFollowed bounds the intents of one watcher. Its watch then ends, and goes on from its cursor.
	maxFollowed = 16 * claim.MaxNames
)

var errTooManyIntents = errors.New("too many claims under this prefix have an outcome that cannot be read")

// followedIntents are those of one watcher.
type followedIntents struct {
	key     string // see [ClaimKey]
	byName  map[string][]followedIntent
	count   int
	latest  progress // that the feed has given
	before  string   // the slot of its latest decision
	failure error
	failed  time.Time
}

type progress struct {
	number   int
	cursor   string
	complete time.Time
}

type followedIntent struct {
	fate      string
	inherited bool
	at        uint64
	seen      time.Time
	after     progress
}

// WithVoidedHolders adds to a feed the holders that a seal has voided.
func (n *Node) WithVoidedHolders(ctx context.Context, updates iter.Seq[feed.Update]) iter.Seq2[feed.Update, error] {
	return func(yield func(feed.Update, error) bool) {
		f := followedIntents{key: ClaimKey(n.Map().Cluster.String()), byName: map[string][]followedIntent{}}
		for u := range updates {
			for i := range u.Decisions {
				f.note(&u.Decisions[i])
			}
			if u.Cursor != "" {
				f.latest = progress{f.latest.number + 1, u.Cursor, u.Complete}
				if holders := f.follow(ctx, n); holders != nil && !yield(feed.Update{Decisions: holders}, nil) {
					return
				}
				f.holdBack(&u)
			}
			if !yield(u, nil) {
				return
			} else if f.count > maxFollowed && f.failure != nil {
				yield(feed.Update{}, errTooManyIntents)
				return
			}
		}
	}
}

func (f *followedIntents) note(e *replica.Entry) {
	before := f.before
	if f.before = ""; !strings.Contains(e.Slot, chain.ClaimTag) {
		return
	}
	name, fate := claim.IntentIn(e.Slot, e.Record.Proposal.Value)
	switch holder := name + chain.ClaimTag; {
	case e.Slot == holder:
		f.before, f.count = holder, f.count-len(f.byName[name])
		delete(f.byName, name)
	case before == holder: // as in a listing
		f.before = holder
	case fate != "":
		in := followedIntent{strings.Clone(fate), e.Record.Proposal.Key != f.key, e.Record.Proposal.At, time.Now(), f.latest}
		f.byName[strings.Clone(name)], f.count = append(f.byName[name], in), f.count+1
	}
}

// follow forgets the intents that are done with, and returns the holders to add.
func (f *followedIntents) follow(ctx context.Context, n *Node) (holders []replica.Entry) {
	if f.count == 0 || time.Since(f.failed) < followAgain {
		return nil
	}
	var own, inherited []claim.Intent
	for _, name := range slices.Sorted(maps.Keys(f.byName)) {
		for _, in := range f.byName[name] {
			if known, age := time.Since(in.seen), time.Since(time.UnixMilli(int64(in.at))); in.inherited {
				inherited = append(inherited, claim.Intent{Name: name, Fate: in.fate})
			} else if max(known, age) >= lookAfter || f.count > maxFollowed {
				own = append(own, claim.Intent{Name: name, Fate: in.fate, Overdue: known >= overdueAfter || age >= overdueAfter && known >= mesh.Deadline})
			}
		}
	}
	take := func(due []claim.Intent, follow func(claim.Slots, []claim.Intent) (map[string]chain.Op, map[string]bool, error)) error {
		for some := range slices.Chunk(due, claim.MaxNames) {
			limited, cancel := context.WithTimeout(ctx, mesh.Deadline)
			voided, open, err := follow(n.ClaimSlots(limited, func() {}), some)
			if cancel(); err != nil {
				f.failed = time.Now()
				return err
			}
			for _, in := range some {
				if !open[in.Fate] {
					holders = f.drop(in, voided, holders)
				}
			}
		}
		return nil
	}
	if f.failure = take(own, claim.Follow); f.failure == nil {
		f.failure = take(inherited, asInAListing)
	}
	return holders
}

// asInAListing is [claim.Follow] for the names that are sealed, and leaves the others alone. The intents must be in order.
func asInAListing(s claim.Slots, intents []claim.Intent) (voided map[string]chain.Op, open map[string]bool, _ error) {
	page, voided := make([]string, len(intents)), map[string]chain.Op{}
	for i, in := range intents {
		page[i] = in.Name + chain.ClaimTag + firstIndex
	}
	missing, err := claim.MissingHolders(s, "", page, false)
	for _, holder := range missing {
		voided[strings.TrimSuffix(holder.Slot, chain.ClaimTag)] = holder
	}
	return voided, nil, err
}

func (f *followedIntents) drop(in claim.Intent, voided map[string]chain.Op, holders []replica.Entry) []replica.Entry {
	all := f.byName[in.Name]
	i := slices.IndexFunc(all, func(other followedIntent) bool { return other.fate == in.Fate })
	if op, is := voided[in.Name]; is {
		holders = append(holders, replica.Entry{Slot: op.Slot, Record: paxos.Decision(paxos.Proposal{Key: chainKey, Value: op.Value, At: all[i].at})})
		delete(voided, in.Name)
	}
	if f.byName[in.Name], f.count = slices.Delete(all, i, i+1), f.count-1; len(all) == 1 {
		delete(f.byName, in.Name)
	}
	return holders
}

// holdBack gives an update the progress from before the earliest intent.
func (f *followedIntents) holdBack(u *feed.Update) {
	held := f.latest
	for _, all := range f.byName {
		if all[0].after.number < held.number {
			held = all[0].after
		}
	}
	if u.Cursor, u.Complete = held.cursor, held.complete; f.count > 0 && f.failure != nil && u.Waiting == "" {
		u.Waiting = "the outcome of a claim cannot be read: " + f.failure.Error()
	}
}
