package store

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/wire"
)

// Why an old copy of the data is never judged Current. No commit is confirmed before the rollback counter names
// it, and Open does not return before it has moved the counter to its own lineage. So a store that has the commit
// named by the counter either has all that was confirmed, or else records that an earlier Open found it in doubt:
// that is written in the same commit as the new lineage.
//
// That needs a counter which was not itself lost or restored. So a store is also behind if its files are copies
// (seal.go), or if it has not reached the lasting counter (lasting.go).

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

// judge compares a store with the rollback counter. It calls an empty store new only if no counter shows that the
// node has run before, in whatever directory. That matters because new stores form their groups from scratch, and
// would decide every slot again.
//
// A counter that names a commit of the store's own past was out of use for a while. It shows neither that the store is
// old nor that it is current, since it missed the later commits.
func judge(p position, blank bool, descendsFrom func(stamp) bool, counter *rollbackCounter) finding {
	found := counter.found
	reached := found == nil || p.judged == found.stamp || p.lineage == found.lineage && p.flushes >= found.flushes
	switch {
	case p.lineage == 0 && p.doubts.behindAt > 0:
		return finding{replica.Behind, "it replaces damaged files"}
	case reached && blank:
		return finding{replica.Current, "it is new"}
	case reached && (found == nil || counter.expired):
		return finding{replica.Unknown, "there is no rollback counter to compare it with, as after a reboot"}
	case reached:
		return finding{replica.Current, "it has reached its rollback counter"}
	case blank && counter.elsewhere():
		return finding{replica.Behind, "it is empty, and this node last ran in another directory: check --data"}
	case blank:
		return finding{replica.Behind, "it is empty, and was not before"}
	case p.lineage == found.lineage:
		return finding{replica.Behind, fmt.Sprintf("it ends at flush %d of %d", p.flushes, found.flushes)}
	case descendsFrom(found.stamp):
		return finding{replica.Unknown, "its rollback counter is one that it had stopped using"}
	}
	return finding{replica.Behind, "it is not the copy that this node last ran on"}
}

// descendsFrom reports whether a commit is in an earlier lineage of the store.
func (s *Store) descendsFrom(commit stamp) bool {
	return s.ancestry.includes(commit) || s.partings.includes(commit)
}

// inspect loads the database, checks that it is whole, and judges it.
func (s *Store) inspect(counter *rollbackCounter) (finding, error) {
	err := cmp.Or(s.use(s.replay), s.use(s.loadAncestry), s.use(s.loadAccounted), s.use(s.loadDowngrade), s.use(s.loadGroups))
	f := judge(s.position, len(s.groups) == 0, s.descendsFrom, counter)
	if sign := s.dir.lasting.signOfLoss(s.position, &s.ancestry, &s.accounted, len(s.groups) == 0); sign != "" && f.standing != replica.Behind {
		f = finding{replica.Behind, sign}
	}
	return f, err
}

// checkOriginal returns f, unless the store is a copy. However recent that is, the original may have gone on since.
func (s *Store) checkOriginal(f finding) (finding, error) {
	sign, err := s.signOfCopy()
	if sign != "" {
		f = finding{replica.Behind, "it is a copy: " + sign}
	}
	return f, err
}

// beginLineage makes the finding durable, and only then moves the rollback counter.
func (s *Store) beginLineage(counter *rollbackCounter, f finding) error {
	p := &s.position
	found := p.stamp
	p.lineage = rand.Uint64()
	s.ancestry.begin(p.lineage, found)
	s.dir.lasting.account(&s.accounted, found)
	p.judged = stamp{}
	if counter.found != nil {
		p.judged = counter.found.stamp
	}
	if p.judged.lineage != found.lineage {
		s.partings.note(found)
	}
	switch f.standing {
	case replica.Unknown:
		p.doubts.unknownAt = p.flushes + 1
	case replica.Behind:
		p.doubts.behindAt = p.flushes + 1
	}
	sealNumber := p.flushes + 1
	if err := s.makeSeal(sealNumber); err != nil {
		return err
	}
	s.noteOwnLineage()
	err := s.write(func(st *stager) {
		set(st.batch, ancestryKey, s.ancestry.append(nil))
		set(st.batch, accountedKey, s.accounted.append(nil))
		for _, g := range s.groups {
			st.chunk(g) // so that the journal can start afresh
			st.storeRebuiltSetHash(g)
		}
		set(st.batch, partingsKey, s.partings.append(nil))
	})
	if err != nil {
		return err
	}
	if err := s.removeOtherSeals(sealNumber); err != nil {
		return err
	}
	s.removeOtherLineageNotes()
	if err := s.recordSeal(sealNumber); err != nil { // again, without the seals that were removed
		return err
	}
	s.doubts = p.doubts
	if s.doubts.behindAt > 0 && !s.hasVoter() {
		// The doubt is durable, and the rollback counter still names the real disk.
		if err := s.dir.lasting.checkRecordable(); err != nil {
			return err
		}
	}
	if err := counter.begin(p.stamp); err != nil {
		return err
	}
	p.judged = stamp{}
	s.counter = counter
	s.dir.log.Info("opened the store", "dir", s.dir.path, "evidence", f.standing.String(), "because", f.reason)
	return nil
}

func (s *Store) hasVoter() bool {
	for _, g := range s.groups {
		if mayVote(g.Saved()) {
			return true
		}
	}
	return false
}

// position is rewritten by every commit.
type position struct {
	stamp
	// judged is the value of the rollback counter that Open compared the store with. It is set only in the first
	// commit after Open. After a crash between that commit and the update of the counter, it shows the next Open
	// that the store is not an old copy.
	judged stamp
	doubts doubts
	// tally is the sum of a random token from each commit. Pebble adds up the
	// same tokens under tallyKey, from the commits that it really has. A cut
	// manifest or a lost log drops commits from the middle without an error,
	// and then the sums differ: one read shows the store whole, however large.
	tally uint64
}

func (p *position) words() []*uint64 {
	return []*uint64{
		&p.lineage, &p.flushes, &p.judged.lineage, &p.judged.flushes,
		&p.doubts.unknownAt, &p.doubts.behindAt, &p.tally,
	}
}

func (p *position) append(b []byte) []byte {
	for _, word := range p.words() {
		b = wire.AppendUint(b, *word)
	}
	return b
}

func (p *position) decode(b []byte) error {
	r := wire.NewReader(b)
	for _, word := range p.words() {
		*word = r.Uint()
	}
	return r.Finish()
}

// loadPosition reads the position, and fails if a commit before it is missing.
func (s *Store) loadPosition() error {
	if err := s.get(positionKey, s.position.decode); err != nil {
		return err
	}
	var sum tally
	if err := s.get(tallyKey, sum.MergeNewer); err != nil {
		return err
	}
	if s.position.flushes == 0 || uint64(sum) != s.position.tally {
		return fmt.Errorf("%w: commits are missing from its logs or its manifest", ErrDamaged)
	}
	return nil
}

// tally adds up tokens for Pebble.
type tally uint64

var tallyMerger = &pebble.Merger{
	Name: "verdict.tally",
	Merge: func(_, token []byte) (pebble.ValueMerger, error) {
		sum := new(tally)
		return sum, sum.MergeNewer(token)
	},
}

func (t *tally) MergeNewer(token []byte) error {
	if len(token) != 8 {
		return wire.ErrMalformed
	}
	*t += tally(binary.LittleEndian.Uint64(token))
	return nil
}

func (t *tally) MergeOlder(token []byte) error { return t.MergeNewer(token) }

func (t *tally) Finish(bool) ([]byte, io.Closer, error) {
	return wire.AppendWord(nil, uint64(*t)), nil, nil
}
