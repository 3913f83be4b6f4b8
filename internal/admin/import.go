package admin

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/verdict-project/verdict/internal/admin/oncelog"
	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// The most that one request to import may hold.
const (
	MaxBatchDecisions = 1000
	MaxBatchBytes     = 4 << 20
)

// Imported is a node's answer to a batch, all of whose slots are now decided, sealed or retired.
type Imported struct {
	Cluster   string   `json:"cluster"`           // the id of the node's
	Conflicts []string `json:"conflicts"`         // slots that had decided something else, or were sealed undecided
	Retired   int      `json:"retired,omitempty"` // how many of its slots are retired, and stay so
}

// Keys is what an operator says of the keys of lines that name no owner. With TLS only the owner's retry wins, so an
// import never guesses one. For example, billing:7 may be a token from another system, or the key 7 of the identity
// billing in an export of disk format 4.
type Keys struct {
	Identity string // owns them
	Plain    bool   // nobody owns them, so the retry of any identity wins
	Joined   bool   // those that look like IDENTITY:KEY are
	Doubt    bool   // the node stores each joined one as paxos.Doubted
	// Verbatim accepts owners that the cluster does not have, such as identities that are gone for good.
	Verbatim bool
}

// Apply gives the decisions their owners, or fails if a winner's retry could lose.
// exists says whether the cluster has an identity, and is nil for a cluster without TLS.
func (k Keys) Apply(decisions []Decision, exists func(identity string) bool) error {
	switch {
	case k.Plain && k.Joined, k.Identity != "" && (k.Plain || k.Joined):
		return errors.New("give only one of --identity, --plain-keys and --joined-keys")
	case k.Identity != "" && exists == nil:
		return errors.New("a cluster without TLS has no identities: leave out --identity")
	case k.Identity != "" && !exists(k.Identity):
		return fmt.Errorf("%s has no identity %s: make it with 'verdict certs --client'", access.AccessFile, k.Identity)
	}
	for i := range decisions {
		d := &decisions[i]
		if err := k.findOwner(d, exists); err != nil {
			return fmt.Errorf("slot %q: %w", d.Slot, err)
		} else if len(d.Key) > topology.MaxKey && d.OwnerUnstated && !k.Plain && !k.Joined {
			return fmt.Errorf(`slot %q: "key" is longer than the %d bytes that a client can send, so its winner could not retry. `+
				`To keep it all the same, add "owner": "" to its line`, d.Slot, topology.MaxKey)
		} else if d.Owner != "" && exists != nil && !exists(d.Owner) && !k.Verbatim {
			return fmt.Errorf("slot %q: its owner %s is not in %s, so the winner could not retry: "+
				"make the identity first, or give --verbatim-keys if it is gone for good", d.Slot, d.Owner, access.AccessFile)
		}
	}
	return nil
}

func (k Keys) findOwner(d *Decision, exists func(identity string) bool) error {
	prefix, _, looksOwned := paxos.SplitJoinedKey(d.Key)
	// An exported line has no time if it was itself imported without one. With TLS, such a line needs a flag in any case.
	likeOldExport := d.OwnerUnstated && looksOwned && (exists == nil || d.At != 0 && exists(prefix))
	switch {
	case d.Owner != "", k.Plain:
	case k.Joined && d.OwnerUnstated:
		return d.splitKey()
	case likeOldExport:
		return fmt.Errorf(`its key may begin with the identity %s, as in an export of a cluster with TLS and disk format 4 (see 'verdict --version'). `+
			`If so, give --joined-keys. If not, give --plain-keys, or add "owner" to its line`, prefix)
	case k.Identity != "":
		d.Owner = k.Identity
	case d.OwnerUnstated && exists != nil && (looksOwned || !k.Verbatim):
		return errors.New(`its line has no "owner", and with TLS a win belongs to an identity. Name that with --identity, or give ` +
			`--plain-keys to let any identity retry, or --joined-keys for the IDENTITY:KEY of a cluster with TLS and disk format 4`)
	}
	return nil
}

// Importer proposes the decisions of an export.
type Importer struct {
	// Send proposes a JSON array of decisions.
	Send func(ctx context.Context, batch []byte) (Imported, error)
	// Progress is told of each batch, with the number of its last line, and how many decisions it had.
	Progress func(line, decisions int, result Imported)
	// Apply carries out a note. It is called on several goroutines at once.
	Apply func(context.Context, Note) error
	// Check, unless nil, says whether Apply can take a note. If the file can be read twice, it is asked of all before any change.
	Check func(Note) error
	// NameLogs, unless nil, is given the long logs of once, which the import then does not bridge.
	NameLogs func(context.Context, oncelog.LongLogs) error
	// Omit, unless nil, names slots to leave out.
	Omit func(slot string) bool
	// AtOnce, if above 1, is how many batches may be under way. Any of the lines for one slot may then win.
	AtOnce int
	// Wider is needed only if a retirement reaches beyond its export's prefix.
	Wider Wider
}

// Wider says what to do with a retirement that reaches beyond its export's prefix. No span holds just the names under
// batch/2025-0 that a watermark of batch/ has retired, so their export has the whole watermark. To apply that retires
// names which were not exported, and to skip it lets retired slots be won again. So only an operator can choose.
type Wider string

// The choices. Without one, such an import fails.
const (
	ApplyWider Wider = "apply"
	SkipWider  Wider = "skip"
	// CloseWider is ApplyWider, and also says that no export with other decisions that a half-done step has kept is still to come.
	CloseWider Wider = "close"
)

const widerAdvice = "Give --wider-retirements=apply to retire them all here, or --wider-retirements=skip to retire and seal none of them, so that they can be won again"

// reachesBeyond reports whether a line's retirement may cover more than was exported, which only the header says.
func (l Line) reachesBeyond() bool {
	return !l.exported && l.note.Retired.Kind != seal.KindPrefix || !strings.HasPrefix(l.note.Retired.Prefix, l.prefix)
}

// withoutSealsOf drops the seals that may hold names whose retirement was skipped. The export lacks those decisions,
// and a seal would call them never decided.
func withoutSealsOf(skipped []stream.Span, notes []Note) []Note {
	return slices.DeleteFunc(notes, func(n Note) bool {
		return n.Sealed != nil && slices.ContainsFunc(skipped, func(retired stream.Span) bool {
			_, some := retired.Under(n.Sealed.Prefix)
			return some
		})
	})
}

// addRetirement adds that of a line to some others, unless it is to be skipped.
func (im Importer) addRetirement(notes []Note, l Line) ([]Note, error) {
	advice := widerAdvice
	switch {
	case !l.reachesBeyond() || im.Wider == ApplyWider || im.Wider == CloseWider:
		return append(notes, strictly(*l.note)), nil
	case im.Wider == SkipWider:
		return notes, nil
	case !l.exported:
		return notes, fmt.Errorf("line %d would retire all %v, and without a header that may be more than was exported. "+widerAdvice, l.Number, l.note.Retired)
	case l.note.Retired.IsLoose():
		advice += ". If you have other exports under that watermark, join them all, as with cat, and import them at once: " +
			"a step of release 0.2.0 may have kept decisions there, which this import would shut out"
	}
	return notes, fmt.Errorf("line %d: the export is of %q, and would retire all %v, since a watermark cannot be cut inside a time. %s",
		l.Number, l.prefix, l.note.Retired, advice)
}

func (im Importer) check(l Line) error {
	if im.Check == nil || l.note == nil || l.note.Retired != nil && im.Wider == SkipWider && l.reachesBeyond() {
		return nil
	} else if err := im.Check(*l.note); err != nil {
		return fmt.Errorf("line %d: %w", l.Number, err)
	}
	return nil
}

// maxApplying is how many notes are carried out at once.
const maxApplying = 16

func (im Importer) applyAll(ctx context.Context, notes []Note) error {
	applying, ctx := errgroup.WithContext(ctx)
	applying.SetLimit(maxApplying)
	for _, note := range notes {
		applying.Go(func() error { return im.Apply(ctx, note) })
	}
	return applying.Wait()
}

// retireFirst applies the retirements of a file that can be read twice, and reports whether it has. One that overtook
// the export comes after decisions that it covers, and those are then not revived even for a moment.
func (im Importer) retireFirst(ctx context.Context, from io.Reader) (_ bool, err error) {
	file, ok := from.(io.Seeker)
	if !ok {
		return false, nil
	}
	start, pipe := file.Seek(0, io.SeekCurrent)
	if pipe != nil {
		return false, nil
	}
	var notes []Note
	for l, bad := range readLines(from, math.MaxInt, func([]byte) {}) { // the second reading reports what is bad
		if bad != nil {
			continue
		} else if err := im.check(l); err != nil {
			return false, err
		} else if l.note.Retired != nil {
			if notes, err = im.addRetirement(notes, l); err != nil {
				return false, err
			}
		}
	}
	if _, err := file.Seek(start, io.SeekStart); err != nil {
		return false, err
	}
	return true, im.applyAll(ctx, notes)
}

// Import proposes the decisions that follow the first skip lines. It returns how many lines are done with, those included.
// The caller must know that the cluster holds the skipped decisions, as a restore does by its segments' checksums.
// Unless AtOnce is set, a batch is sent once the one before is decided, so among lines for one slot the first wins. Seals and rules
// come last, and only if the file is whole: a seal would call each decision that is still missing "never decided".
func (im Importer) Import(ctx context.Context, from io.Reader, skip int) (done int, err error) {
	retiredFirst, err := im.retireFirst(ctx, from)
	if err != nil {
		return skip, err
	}
	var retirements, closing []Note
	var retired, skipped, loose, cut []stream.Span
	var batch [][]byte
	var size, last int
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	sent := window{Importer: im, done: skip}
	send := func(leaving int) error {
		if err := im.applyAll(ctx, retirements); err != nil {
			return err
		}
		if len(batch) > 0 {
			sent.add(ctx, batch, last)
		}
		retirements, batch, size = nil, nil, 0
		return sent.await(leaving)
	}
	logs, kept := oncelog.LongLogs{}, undated{}
	noteSkipped := func(text []byte) {
		var d Decision
		// Only a restore skips lines, and its retirements come first.
		if noteSkippedLog(logs, text); len(loose) > 0 && d.UnmarshalJSON(text) == nil && (im.Omit == nil || !im.Omit(d.Slot)) {
			kept.note(d.Slot)
		}
	}
	for l, bad := range readLines(from, skip, noteSkipped) {
		if bad == nil {
			bad = im.check(l)
		}
		switch {
		case bad != nil:
		case l.note != nil && l.note.Retired == nil:
			closing = append(closing, *l.note)
		case l.note != nil && im.Wider == SkipWider && l.reachesBeyond():
			skipped = append(skipped, *l.note.Retired)
		case l.note != nil:
			if retired = append(retired, *l.note.Retired); l.note.Retired.IsLoose() {
				if loose = append(loose, *l.note.Retired); l.exported && l.reachesBeyond() && im.Wider != CloseWider {
					cut = append(cut, *l.note.Retired)
				}
			}
			if !retiredFirst {
				retirements, bad = im.addRetirement(retirements, l)
			}
		case im.Omit == nil || !im.Omit(l.Slot):
			kept.note(l.Slot)
			logs.Note(l.Slot, paxos.Decision(l.Proposal))
			text := l.toSend()
			batch, size, last = append(batch, text), size+len(text)+1, l.Number
		}
		if bad != nil {
			err = cmp.Or(send(0), bad)
		} else if len(batch) == MaxBatchDecisions || size >= MaxBatchBytes-maxLine {
			err = send(max(im.AtOnce-1, 0))
		}
		if err != nil {
			return sent.done, err
		}
	}
	logs.NoteRetired(retired)
	if err = send(0); err == nil && im.NameLogs != nil {
		err = im.NameLogs(ctx, logs)
	} else if err == nil {
		err = im.bridgeGaps(ctx, logs)
	}
	closing = withoutSealsOf(skipped, closing)
	for _, span := range loose {
		closing = append(closing, kept.ending(span))
	}
	if err = cmp.Or(err, kept.checkNoneIn(cut)); err == nil {
		err = im.applyAll(ctx, closing)
	}
	return sent.done, err
}

// window holds the batches that are under way, and takes their results in order.
type window struct {
	Importer
	batches []sentBatch
	cluster string // that took the first
	done    int    // lines
}

type sentBatch struct {
	last, decisions int
	result          chan fetched[Imported]
}

func (w *window) add(ctx context.Context, lines [][]byte, last int) {
	result := make(chan fetched[Imported], 1)
	w.batches = append(w.batches, sentBatch{last, len(lines), result})
	go func() {
		imported, err := w.Send(ctx, fmt.Appendf(nil, "[%s]", bytes.Join(lines, []byte(","))))
		result <- fetched[Imported]{imported, err}
	}()
}

// await returns once no more than so many batches are left.
func (w *window) await(leaving int) error {
	for ; len(w.batches) > leaving; w.batches = w.batches[1:] {
		batch := w.batches[0]
		got := <-batch.result
		if got.err != nil {
			return got.err
		}
		if w.cluster = cmp.Or(w.cluster, got.page.Cluster); got.page.Cluster != w.cluster {
			return fmt.Errorf("the endpoints belong to two clusters, %s and %s: give those of one, and import all lines again", w.cluster, got.page.Cluster)
		}
		w.Progress(batch.last, batch.decisions, got.page)
		w.done = batch.last
	}
	return nil
}
