package admin

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strconv"

	"github.com/verdict-project/verdict/internal/core/claim"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// No decision can be taken back. So an import reads all its input once, and changes nothing until that has passed every check.
// It then loads its own copy, so it does not matter whether the input was a pipe, or has changed meanwhile.

// Input is a file to import. Its Name begins the errors about it.
type Input struct {
	Name string
	io.Reader
	// Stream is set for a pipe or the like, which ends in the same way whether its writer has finished or died.
	Stream bool
}

// Checked is an import that has passed its checks, and has changed nothing yet.
type Checked struct {
	Importer
	// Lines and Decisions count those of all the inputs.
	Lines, Decisions int
	// LeftOut counts the conflicts of Load that only follow another in a log of once, and were not proposed.
	LeftOut int
	// Late is left out by Load.
	Late LateClaims
	// Exporters has the ids of the clusters that the inputs' headers name.
	Exporters map[string]bool
	// Before, unless nil, runs before Load changes anything.
	Before func(context.Context) error

	plan    *importPlan
	later   followers
	copy    spool // each other decision after its position, which is the number that its line would have if the inputs were joined
	copied  io.ReaderAt
	trimmed *seal.Markers // by the plan
	sources []source
}

// Check reads the inputs to their ends, and fails if there is any reason, known beforehand, to refuse a part of them.
// The caller must close the result.
func (im Importer) Check(ctx context.Context, inputs ...Input) (_ *Checked, err error) {
	c := &Checked{Importer: im, plan: im.newPlan(), later: followers{byName: map[string][]follower{}}}
	slots := rivals{perRun: digestsPerRun}
	defer func() {
		if slots.runs.close(); err != nil {
			c.Close()
		}
	}()
	var starts []int
	var parts claim.Parts
	for _, in := range inputs {
		starts = append(starts, c.Lines)
		if err := c.read(ctx, in, &slots, &parts); err != nil {
			return nil, fmt.Errorf("%s: %w", in.Name, err)
		}
	}
	if im.Count != nil && *im.Count != c.Decisions {
		return nil, fmt.Errorf("the input has %d decisions, and --count says %d, so it may have been cut short", c.Decisions, *im.Count)
	}
	place := func(position int) string {
		i := len(starts) - 1
		for starts[i] >= position {
			i--
		}
		return fmt.Sprintf("line %d of %s", position-starts[i], inputs[i].Name)
	}
	if first, second, err := slots.find(ctx); err != nil {
		return nil, err
	} else if second > 0 {
		return nil, fmt.Errorf("%s and %s give one slot different values or keys: keep only the line of its winner", place(first), place(second))
	}
	if c.copied, err = c.copy.finish(); err != nil {
		return nil, err
	} else if c.later.spooled, err = c.later.lines.finish(); err != nil {
		return nil, err
	} else if err := c.cutTrims(); err != nil {
		return nil, err
	} else if err := c.findLateClaims(&parts); err != nil {
		return nil, err
	}
	c.Exporters = c.plan.exporters
	closing, err := c.plan.closing()
	if err == nil && im.CheckNote != nil {
		err = forEachNote(ctx, slices.Concat(closing, c.plan.retirements, c.plan.trims), im.CheckNote)
	}
	return c, err
}

func (c *Checked) read(ctx context.Context, from Input, slots *rivals, parts *claim.Parts) error {
	var signs dump
	unframed := 0 // the first such line
	start := c.Lines
	for l, err := range c.plan.decisions(from, 0) {
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		} else if check := c.CheckDecision; check != nil {
			if err := check(ctx, l.toLoad()); err != nil {
				return fmt.Errorf("line %d: %w", l.Number, err)
			}
		}
		if !l.exported {
			if setOnce(&unframed, l.Number); !c.VerbatimText {
				signs.add(l)
			}
		}
		c.Lines, c.Decisions = start+l.Number, c.Decisions+1
		c.noteSource(l)
		parts.Count(l.Slot, l.Value)
		text := l.toSend()
		taken, err := c.later.add(c.Lines, l.Decision, text)
		if !taken {
			_, err = fmt.Fprintf(&c.copy, "%d %s\n", c.Lines, text)
		}
		if err := cmp.Or(err, slots.add(c.Lines, l.Decision)); err != nil {
			return err
		}
	}
	if unframed > 0 && from.Stream && c.Count == nil {
		return fmt.Errorf("line %d is in no export with a trailer, and a pipe ends in the same way if its writer dies. "+
			"Write the lines to a file, check that their writer exits 0, and import that. Or give --count N, with the number of rows that their source has counted", unframed)
	}
	return signs.check()
}

// Load makes the changes. It returns how many lines are done with.
func (c *Checked) Load(ctx context.Context) (done int, _ error) {
	if c.Before != nil {
		if err := c.Before(ctx); err != nil {
			return 0, err
		}
	}
	im, retired := c.Importer, 0
	im.Progress = func(line, decisions int, result Imported) {
		for _, slot := range result.Conflicts {
			c.later.stopAt(slot)
			c.plan.logs.NoteConflict(slot)
		}
		done = max(done, line)
		c.Progress(done, decisions, result)
	}
	_, err := im.load(ctx, c.plan, 0, func(yield func(numbered, error) bool) {
		for l, err := range c.decisions {
			if err == nil && c.trimmed.Len() > 0 && c.trimmed.Stage(l.batchSlot()) == seal.Retired {
				retired++
			} else if !c.isLate(l) && !yield(l, err) {
				return
			}
		}
		c.later.rounds(yield)
	})
	if c.LeftOut = len(c.later.leftOut); retired+c.LeftOut > 0 && err == nil {
		done = c.Lines
		c.Progress(done, retired+c.LeftOut, Imported{Retired: retired, Conflicts: c.later.leftOut})
	}
	return done, err
}

// decisions reads the copy.
func (c *Checked) decisions(yield func(numbered, error) bool) {
	lines := bufio.NewReaderSize(io.NewSectionReader(c.copied, 0, c.copy.size), maxLine)
	for at := int64(0); at < c.copy.size; {
		text, err := lines.ReadBytes('\n')
		at += int64(len(text))
		digits, text, _ := bytes.Cut(text, []byte(" "))
		position, bad := strconv.Atoi(string(digits))
		if !yield(numbered{position, text}, cmp.Or(err, bad)) {
			return
		}
	}
}

// cutTrims holds the plan to the rule of [Trims]. It reads the copy, since a trim may follow its chain.
func (c *Checked) cutTrims() error {
	trims := TrimsAmong(c.plan.retired)
	if len(trims) == 0 {
		return nil
	}
	for l, err := range c.decisions {
		if trims.Note(l.batchSlot()); err != nil {
			return err
		}
	}
	c.plan.retirements = slices.DeleteFunc(c.plan.retirements, func(n Note) bool { return isTrim(*n.Retired) })
	cut := slices.DeleteFunc(trims.Cut(c.plan.retired), func(span stream.Span) bool { return !isTrim(span) })
	c.trimmed = stream.SetOf(cut, seal.Retired)
	for _, span := range stream.SpansOf(c.trimmed) {
		c.plan.trims = append(c.plan.trims, Note{Retired: &span})
	}
	return nil
}

// batchSlot returns the slot of a line that may have a batch of a chain. It spares most lines the parsing.
func (n numbered) batchSlot() string {
	var d Decision
	if bytes.Contains(n.text, []byte(`\u001fb`)) {
		_ = d.UnmarshalJSON(n.text) // it has been checked
	}
	return d.Slot
}

// Close frees the copy of the input.
func (c *Checked) Close() {
	c.copy.close()
	c.later.lines.close()
}
