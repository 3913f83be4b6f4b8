package store

import (
	"cmp"
	"fmt"
	"math/rand/v2"

	"github.com/verdict-project/verdict/internal/core/replica"
)

// Why an old copy never comes out Current. Nothing is confirmed before the rollback counter
// names its commit, and no Open returns before it has moved the rollback counter
// to its own lineage. So a store that has the marked commit has all that was
// confirmed, or else carries the doubt that an earlier Open wrote into it in
// the same commit as its new lineage.

// doubts holds the last flush at which Open found each kind of doubt, or 0.
// A doubt applies to every group whose header is older.
type doubts struct {
	unknownAt, behindAt uint64
}

func (d doubts) about(headerFlush uint64) replica.Standing {
	switch {
	case d.behindAt > headerFlush:
		return replica.Behind
	case d.unknownAt > headerFlush:
		return replica.Unknown
	}
	return replica.Current
}

// finding is what Open makes of a store and the rollback counter that it found.
type finding struct {
	standing replica.Standing
	reason   string
}

// judge calls an empty store new only if no rollback counter shows that the node has run before, in
// whatever directory. New stores found their groups, and would decide every slot again.
func judge(p position, blank bool, counter *RollbackCounter) finding {
	found := counter.Found
	reached := found == nil || p.judged == found.Stamp || p.Lineage == found.Lineage && p.Flushes >= found.Flushes
	switch {
	case p.Lineage == 0 && p.doubts.behindAt > 0:
		return finding{replica.Behind, "it replaces damaged files"}
	case reached && blank:
		return finding{replica.Current, "it is new"}
	case reached && (found == nil || counter.Expired):
		return finding{replica.Unknown, "there is no rollback counter to compare it with, as after a reboot"}
	case reached:
		return finding{replica.Current, "it has reached its rollback counter"}
	case blank && counter.Elsewhere():
		return finding{replica.Behind, "it is empty, and this node last ran in another directory: check --data"}
	case blank:
		return finding{replica.Behind, "it is empty, and was not before"}
	case p.Lineage == found.Lineage:
		return finding{replica.Behind, fmt.Sprintf("it ends at flush %d of %d", p.Flushes, found.Flushes)}
	}
	return finding{replica.Behind, "it is not the copy that this node last ran on"}
}

// inspect loads the database, checks that it is whole, and judges it.
func (s *Store) inspect(counter *RollbackCounter) (finding, error) {
	err := cmp.Or(s.use(s.replay), s.use(s.loadGroups))
	return judge(s.position, len(s.groups) == 0, counter), err
}

// beginLineage makes the finding durable, and only then moves the rollback counter.
func (s *Store) beginLineage(counter *RollbackCounter, f finding) error {
	p := &s.position
	p.Lineage = rand.Uint64()
	p.judged = Stamp{}
	if counter.Found != nil {
		p.judged = counter.Found.Stamp
	}
	switch f.standing {
	case replica.Unknown:
		p.doubts.unknownAt = p.Flushes + 1
	case replica.Behind:
		p.doubts.behindAt = p.Flushes + 1
	}
	err := s.write(func(st *stager) {
		for _, g := range s.groups {
			st.chunk(g) // so that the journal can start afresh
		}
	})
	if err != nil {
		return err
	}
	if err := s.use(s.beginLog); err != nil {
		return err
	}
	if err := counter.Begin(p.Stamp); err != nil {
		return err
	}
	p.judged = Stamp{}
	s.counter, s.doubts = counter, p.doubts
	s.dir.log.Info("opened the store", "dir", s.dir.path, "evidence", f.standing.String(), "because", f.reason)
	return nil
}
