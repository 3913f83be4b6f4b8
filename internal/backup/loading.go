package backup

import (
	"cmp"
	"container/heap"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/node/retention"
	"github.com/verdict-project/verdict/internal/sleep"
	"github.com/verdict-project/verdict/internal/store/codec"
)

// Each group of the new cluster is sent its decisions in order, so that they become tables there which need no merge.
//
// A slot's group is its hash modulo the number of groups. So with 200 old groups and 300 new ones, a slot keeps its remainder modulo
// 100, their greatest common divisor. Each such remainder is a lane: two old tables are merged, and dealt out to three new groups.
// With equal numbers a lane is one table and one group. Lanes share nothing.

const (
	// A restore has loadsPerNode under way for each node, up to maxLoads, and fills as many lanes.
	loadsPerNode, maxLoads = 3, 32
	// loadsPerEndpoint is how many a node has room for from one identity, with some left for other requests.
	loadsPerEndpoint = 7
	// fillingBytes is shared by the groups that are being filled, as far as each gets leastLoadBytes.
	fillingBytes, leastLoadBytes = 1 << 30, 64 << 10
	// loadBytes is where a load ends if there is room.
	loadBytes = admin.MaxLoadBytes
)

// tableLoad is the loading of one share of a backup's tables.
type tableLoad struct {
	Restore
	report Report
	layout *topology.Map
	omit   func(slot string) bool
	doubt  bool
	name   string // as in [retention.Loaded]
	before map[uint32]retention.Loaded
	loads  *window
	// subject begins the mark. If unsure is set, a load of an earlier run may have reached only a minority.
	subject string
	unsure  bool
	// damage is the first that was not accepted. No more is read then, but the loads that are under way end.
	damage atomic.Pointer[error]

	mu        sync.Mutex
	done      int
	differing int
	advanced  func() // is called with mu held
}

func (r Restore) newTableLoad(ctx context.Context, report Report, layout *topology.Map) (*tableLoad, error) {
	l := &tableLoad{Restore: r, report: report, layout: layout, omit: r.omitted(report), doubt: join(report.sound).PlainText, advanced: func() {}}
	l.loads = newWindow(min(loadsPerNode*len(layout.Nodes), loadsPerEndpoint*len(r.Cluster.Addresses), maxLoads))
	l.subject, l.unsure = r.subjectOf(report), isLoading(layout)
	if layout.Restore.TakesTables() && !strings.HasPrefix(layout.Restore.Loaded, l.subject) {
		return nil, errOtherTables
	} else if len(report.tables) == 0 {
		return l, nil
	} else if err := layout.Needs(topology.TableLevel); err != nil {
		return nil, fmt.Errorf("nothing was loaded, since nodes of an earlier release cannot take this backup's tables: %w", err)
	}
	var err error
	l.name = l.subject + " " + string(r.Undated)
	l.before, err = r.Cluster.Loaded(ctx, l.name)
	for _, reached := range l.before {
		l.done += reached.Decisions
	}
	if err == nil && l.unsure && len(l.lacking(l.before)) > 0 && !strings.Contains(layout.Restore.TablesWord(), l.accepted()) {
		err = l.checkRepeatable(ctx)
	}
	return l, err
}

func isDamaged(t table) bool { return t.fault != nil }

// damageWord is in the mark of a run that leaves out damaged pieces.
const damageWord = "/damage-"

// accepted stands for what this run leaves out, if anything. An interrupted run that left out the same has begun no load that this one will not repeat.
func (l *tableLoad) accepted() string {
	if !slices.ContainsFunc(l.report.tables, isDamaged) {
		return ""
	}
	sum := sha256.New()
	for _, t := range l.report.tables {
		sum.Write(fmt.Appendln(nil, isDamaged(t), t.salvaged))
	}
	return fmt.Sprintf("%s%.8x", damageWord, sum.Sum(nil))
}

// atRest follows the subject once a run has stopped at damage, with every load that was ever begun at a majority.
const atRest = "at-rest"

func isLoading(layout *topology.Map) bool {
	return layout.Restore.TakesTables() && !strings.Contains(layout.Restore.TablesWord(), atRest)
}

// mark returns the beginning of the word in [topology.Restore.Loaded] that lets the cluster take tables. It stands for all that decides which slots
// are left out, since another copy of the command must leave out none whose retirement the first has not applied.
func (l *tableLoad) mark() string {
	all := l.report.restored()
	all.Sealed = nil
	text, _ := json.Marshal([]any{l.name, all.additions, l.doubt, l.Share.Among > 1}) // it was read from JSON
	return fmt.Sprintf("%s%.8x", l.subject, sha256.Sum256(text))
}

// An interrupted load may have reached only a minority. Were it never repeated, the others could decide its slots anew.
var (
	errOtherTables = errors.New("nothing was loaded, since an earlier run has loaded a part of other tables, or with another --undated-names: " +
		"finish that one, or restore into a new cluster")
	errUnrepeatable = fmt.Errorf("%w, and an earlier run was interrupted as it loaded tables that may have had less damage, so nothing was loaded. "+
		"Copy those files again, or give --accept-damage for a new cluster", ErrDamaged)
)

// subjectOf stands for all that a later run could leave out without retiring it first. It names each file, since two copies
// of an unfinished backup may go on differently.
func (r Restore) subjectOf(report Report) string {
	sum := sha256.New()
	sum.Write(fmt.Appendf(nil, "%t %q\n", r.Undated == admin.RetireUndated, slices.Sorted(slices.Values(report.Conflicts))))
	for _, t := range report.tables {
		sum.Write([]byte(t.Tables.ID + t.Data + "\n"))
	}
	return fmt.Sprintf("%s/%.8x/", topology.LoadingTables, sum.Sum(nil))
}

// lacking returns the groups that are not whole.
func (l *tableLoad) lacking(reached map[uint32]retention.Loaded) (groups []uint32) {
	for group := range uint32(len(l.layout.Groups)) {
		if len(l.report.tables) > 0 && !reached[group].Whole {
			groups = append(groups, group)
		}
	}
	return groups
}

// own returns those of this share.
func (l *tableLoad) own() []uint32 {
	return slices.DeleteFunc(l.lacking(l.before), func(group uint32) bool { return !l.Share.has(group) })
}

// run loads this copy's share, or a part if it finds damage. Unless it fails, each of its loads has reached a majority.
func (l *tableLoad) run(ctx context.Context) error {
	lanes := l.lanesOf(l.own())
	running, ctx := errgroup.WithContext(ctx)
	running.SetLimit(l.loads.most)
	for _, la := range lanes {
		la.limit = min(max(fillingBytes/min(len(lanes), l.loads.most)/len(la.groups), leastLoadBytes), loadBytes)
		running.Go(func() error { return la.run(ctx) })
	}
	return running.Wait()
}

// lanesOf returns those that fill some groups.
func (l *tableLoad) lanesOf(groups []uint32) []lane {
	count := uint32(new(big.Int).GCD(nil, nil, big.NewInt(int64(l.report.tables[0].Tables.Groups)), big.NewInt(int64(len(l.layout.Groups)))).Uint64())
	lanes := make([]lane, count)
	for _, group := range groups {
		lanes[group%count].tableLoad = l
		lanes[group%count].groups = append(lanes[group%count].groups, group)
	}
	for i := range l.report.tables {
		lanes[uint32(i)%count].tables = append(lanes[uint32(i)%count].tables, &l.report.tables[i])
	}
	return slices.DeleteFunc(lanes, func(la lane) bool { return la.groups == nil })
}

// awaitOthers returns once the other shares are loaded.
func (l *tableLoad) awaitOthers(ctx context.Context) error {
	for l.Share.Among > 1 {
		reached, err := l.Cluster.Loaded(ctx, l.name)
		lacking := l.lacking(reached)
		if err != nil {
			return err
		}
		l.done = 0
		for _, r := range reached {
			l.done += r.Decisions
		}
		if l.advanced(); len(lacking) == 0 {
			break
		}
		l.Waiting(fmt.Sprintf("%d groups are not loaded yet, such as one of share %d/%d", len(lacking), int(lacking[0])%l.Share.Among+1, l.Share.Among))
		if !sleep.For(ctx, sharePause) {
			return ctx.Err()
		}
	}
	return nil
}

// lane is some tables, and the groups that get decisions from no others.
type lane struct {
	*tableLoad
	tables []*table
	groups []uint32
	limit  int // of a load
}

// recipient is one group of a lane. It has one load under way at most, so that its progress has no gap.
type recipient struct {
	reached retention.Loaded // with all that has been dealt to it
	skip    int              // so many were loaded by an earlier run
	sent    int
	load    []byte
	limit   int // of that
	turn    chan struct{}
	// marred is set once its progress would pass for more than it is. The turn guards it.
	marred bool
}

func (la lane) run(ctx context.Context) error {
	damaged := slices.ContainsFunc(la.tables, func(t *table) bool { return isDamaged(*t) })
	recipients := make([]*recipient, len(la.layout.Groups))
	for _, group := range la.groups {
		t := &recipient{reached: retention.Loaded{Tables: la.name, Group: group}, turn: make(chan struct{}, 1), limit: la.nextLimit(), marred: damaged}
		if recipients[group] = t; !damaged { // with pieces missing, a count names no place
			t.skip = la.before[group].Decisions
			t.sent = t.skip
		}
	}
	sending, ctx := errgroup.WithContext(ctx)
	sending.Go(func() error {
		err := la.merge(ctx, func(entry *codec.Sorted) error {
			t := recipients[la.layout.GroupOf(entry.Slot)]
			if damage := la.damage.Load(); damage != nil {
				return *damage
			} else if t == nil {
				return nil
			} else if t.reached.Decisions >= t.skip && !la.omit(entry.Slot) {
				if err := la.add(ctx, sending, t, entry); err != nil {
					return err
				}
			}
			t.reached.Decisions++
			return nil
		})
		if errors.Is(err, ErrDamaged) {
			la.damage.CompareAndSwap(nil, &err)
			return nil
		}
		for i := 0; i < len(la.groups) && err == nil; i++ {
			t := recipients[la.groups[i]]
			t.reached.Whole = true
			err = la.send(ctx, sending, t)
		}
		return err
	})
	return sending.Wait()
}

// nextLimit returns the size of a load, which is less than the most while the link seems slow.
func (la lane) nextLimit() int { return min(la.limit, la.loads.size()*la.loads.size()<<20) }

func (la lane) add(ctx context.Context, sending *errgroup.Group, t *recipient, entry *codec.Sorted) error {
	const lengths = 16 // at most, of a slot and its record
	record := entry.Record
	if len(record) < 2 || record[0] != codec.DecidedByte || record[1] != 0 { // a conflict, or a decision of disk format 4
		decided, err := admin.DecisionIn(entry)
		if err != nil || decided.Conflicted() { // the operator has settled that, or retired it
			return err
		} else if la.doubt {
			record = paxos.Decision(node.Doubt(decided.Proposal)).Append(nil)
		}
	}
	if len(t.load) > 0 && len(t.load)+len(entry.Slot)+len(record)+lengths > t.limit {
		if err := la.send(ctx, sending, t); err != nil {
			return err
		}
		t.limit = la.nextLimit()
		t.load = make([]byte, 0, t.limit)
	}
	t.load = codec.AppendEntry(t.load, entry.Slot, record)
	return nil
}

// send begins to load what a recipient has been dealt.
func (la lane) send(ctx context.Context, sending *errgroup.Group, t *recipient) error {
	t.turn <- struct{}{}
	leave := la.loads.enter()
	load, reached, count := t.load, t.reached, t.reached.Decisions-t.sent
	if t.load, t.sent = nil, reached.Decisions; t.marred {
		reached.Tables = ""
	}
	sending.Go(func() error {
		defer func() { <-t.turn }()
		var result admin.Imported
		near := la.Cluster.Near(la.layout, reached.Group)
		err := la.announce(ctx, near, reached, load)
		if err == nil {
			result, err = near.Load(ctx, load, reached)
		}
		leave(err)
		if t.marred = t.marred || err != nil || len(result.Conflicts) > 0; err != nil {
			return err
		}
		la.mu.Lock()
		defer la.mu.Unlock()
		for _, slot := range result.Conflicts {
			la.Differs(slot)
		}
		la.done, la.differing = la.done+count, la.differing+len(result.Conflicts)
		la.advanced()
		return nil
	})
	return ctx.Err()
}

// merge shows the entries of the lane's tables, in order.
func (la lane) merge(ctx context.Context, visit func(*codec.Sorted) error) (err error) {
	var readers readerHeap
	end := func(r *tableReader) error {
		switch fault := r.close(); {
		case !isDamage(fault):
			return fault
		case r.table.fault == nil:
			return foundLate(fault)
		}
		return nil
	}
	defer func() {
		for _, r := range readers {
			_ = r.close() // it was cut short by another's error
		}
	}()
	for _, t := range la.tables {
		if r := la.openTable(ctx, t); r.next() {
			readers = append(readers, r)
		} else if err := end(r); err != nil {
			return err
		}
	}
	mixed, last := len(la.report.tables) > la.tables[0].Tables.Groups, "" // each of two backups may have a slot
	for heap.Init(&readers); len(readers) > 0 && err == nil; {
		least := readers[0]
		if !mixed {
			err = visit(&least.Sorted)
		} else if least.Slot != last {
			last, err = strings.Clone(least.Slot), visit(&least.Sorted)
		}
		if !least.next() {
			heap.Pop(&readers)
			err = cmp.Or(err, end(least))
		} else if len(readers) > 1 {
			heap.Fix(&readers, 0)
		}
	}
	return err
}

// readerHeap has the least slot on top.
type readerHeap []*tableReader

func (h *readerHeap) Len() int           { return len(*h) }
func (h *readerHeap) Less(i, j int) bool { return (*h)[i].Slot < (*h)[j].Slot }
func (h *readerHeap) Swap(i, j int)      { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *readerHeap) Push(x any)         { *h = append(*h, x.(*tableReader)) }

// Pop returns nothing, since its caller has read the top.
func (h *readerHeap) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil
}

// Help is the whole run of a copy that has a later share. The first copy makes the checks.
func (r Restore) Help(ctx context.Context) error {
	layout, err := r.Cluster.CurrentMap(ctx)
	if err != nil {
		return err
	}
	report, err := r.accept(r.Status(ctx))
	if err != nil {
		return err
	}
	if report.trims, err = r.findTrims(ctx, report); err != nil {
		return err
	}
	l, err := r.newTableLoad(ctx, report, layout)
	if err != nil {
		return err
	}
	l.advanced = func() { r.Progress(l.done) }
	found := layout.Restore.TablesWord() // which a run that has stopped may have left
	begun := func() bool {
		return isLoading(layout) && (layout.Restore.TablesWord() != found || strings.HasPrefix(found, l.mark()))
	}
	for l.advanced(); len(l.own()) > 0 && !begun(); {
		if err := layout.Restore.CheckNext(topology.Restore{Stage: topology.RestoreLoading, Source: report.Cluster, Loaded: layout.Restore.Loaded}); err != nil {
			return err
		}
		r.Waiting(fmt.Sprintf("share 1/%d has not begun to load these tables; it needs the same copy of the backup, and the same options", r.Share.Among))
		if !sleep.For(ctx, sharePause) {
			return ctx.Err()
		} else if layout, err = r.Cluster.CurrentMap(ctx); err != nil {
			return err
		} else if l.before, err = r.Cluster.Loaded(ctx, l.name); err != nil {
			return err
		}
	}
	if len(l.own()) == 0 {
		return nil
	} else if !strings.HasPrefix(layout.Restore.Loaded, l.mark()) {
		return fmt.Errorf("share 1/%d restores another backup, or another copy of it, or has other options, so nothing was loaded: give all the same, and stop any 'verdict backup' that writes to it", r.Share.Among)
	}
	err = l.run(ctx)
	if damage := l.damage.Load(); damage != nil {
		return fmt.Errorf("%w into a new cluster", *damage)
	}
	return cmp.Or(err, differ(l.differing))
}
