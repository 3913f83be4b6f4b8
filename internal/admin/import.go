package admin

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"iter"

	"golang.org/x/sync/errgroup"

	"github.com/verdict-project/verdict/internal/admin/oncelog"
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
	// Identities, in the answer to an empty batch, names all those of a cluster with TLS. Release 0.3.0 does not give them.
	Identities []string `json:"identities,omitempty"`
}

// Importer proposes the decisions of an export.
type Importer struct {
	// Send proposes a JSON array of decisions.
	Send func(ctx context.Context, batch []byte) (Imported, error)
	// Progress is told of each batch, with the number of its last line, and how many decisions it had.
	Progress func(line, decisions int, result Imported)
	// Apply carries out a note. It is called on several goroutines at once.
	Apply func(context.Context, Note) error
	// CheckDecision and CheckNote, unless nil, tell [Importer.Check] whether Send and Apply would refuse. CheckNote is called like Apply.
	CheckDecision func(context.Context, Decision) error
	CheckNote     func(context.Context, Note) error
	// VerbatimText accepts lines that look as if a database had changed them: see [dump].
	VerbatimText bool
	// Count, unless nil, is how many decisions all the inputs of [Importer.Check] must have. Only a Stream with lines outside any export needs it.
	Count *int
	// NameLogs, unless nil, is given the long logs of once, whose gaps the import then does not fill.
	NameLogs func(context.Context, oncelog.LongLogs) error
	// Held is needed without NameLogs, if the input may retire a slot such as NAME/once/17.
	Held func(context.Context) oncelog.Held
	// Omit, unless nil, names slots to leave out.
	Omit func(slot string) bool
	// First, unless nil, runs between the retirements and the first batch, and loads other decisions by itself. It adds their
	// long logs of once, and gives kept those of their slots that lie in a loose span.
	First func(ctx context.Context, logs oncelog.LongLogs, kept func(slot string)) error
	// AtOnce, if above 1, is how many batches may be under way.
	AtOnce int
	// Wider is needed only if a retirement reaches beyond its export's prefix.
	Wider Wider
	// Undated is needed only if a seal covers a half-done step.
	Undated UndatedNames
}

// maxApplying is how many notes are checked or carried out at once.
const maxApplying = 16

func forEachNote(ctx context.Context, notes []Note, do func(context.Context, Note) error) error {
	doing, ctx := errgroup.WithContext(ctx)
	doing.SetLimit(maxApplying)
	for _, note := range notes {
		doing.Go(func() error { return do(ctx, note) })
	}
	return doing.Wait()
}

// Import proposes the decisions that follow the first skip lines as it reads them. It returns how many lines are done with, those included.
// It is for a restore, which has verified its input, and knows by its segments' checksums that the cluster holds the skipped decisions.
// It must skip none that a step of release 0.2.0 has kept.
// Any other input must go through [Importer.Check].
func (im Importer) Import(ctx context.Context, from io.Reader, skip int) (done int, err error) {
	plan := im.newPlan()
	return im.load(ctx, plan, skip, func(yield func(numbered, error) bool) {
		for l, err := range plan.decisions(from, skip) {
			if !yield(numbered{l.Number, l.toSend()}, err) {
				return
			}
		}
	})
}

// numbered is a decision as it is sent, with the number of its line. The zero one has all earlier ones answered first.
type numbered struct {
	line int
	text []byte
}

// load applies the retirements first, so that one which overtook the export revives nothing even for a moment. Seals and rules
// come last, and only if no decision has failed: a seal would call each one that is still missing "never decided".
func (im Importer) load(ctx context.Context, plan *importPlan, done int, decisions iter.Seq2[numbered, error]) (_ int, err error) {
	var batch [][]byte
	var size, last int
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	sent := window{Importer: im, done: done}
	send := func(leaving int) error {
		if err := forEachNote(ctx, plan.retirements, im.Apply); err != nil {
			return err
		}
		if first := im.First; first != nil {
			im.First = nil
			if err := first(ctx, plan.logs, plan.kept.note); err != nil {
				return err
			}
		}
		if len(batch) > 0 {
			sent.add(ctx, batch, last)
		}
		plan.retirements, batch, size = nil, nil, 0
		return sent.await(leaving)
	}
	for d, bad := range decisions {
		if bad != nil {
			err = cmp.Or(sent.await(0), bad)
		} else if d.text == nil {
			err = send(0)
		} else if batch, size, last = append(batch, d.text), size+len(d.text)+1, d.line; len(batch) == MaxBatchDecisions || size >= MaxBatchBytes-maxLine {
			err = send(max(im.AtOnce-1, 0))
		}
		if err != nil {
			return sent.done, err
		}
	}
	if err = send(0); err == nil {
		err = forEachNote(ctx, plan.trims, im.Apply)
	}
	if err == nil {
		err = im.endLogs(ctx, plan)
	}
	closing, bad := plan.closing()
	if err = cmp.Or(err, bad); err == nil {
		err = forEachNote(ctx, closing, im.Apply)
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
