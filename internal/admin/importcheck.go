package admin

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"strconv"
)

// No decision can be taken back. So an import reads all its input once, and changes nothing until that has passed every check.
// It then loads its own copy, so it does not matter whether the input was a pipe, or has changed meanwhile.

// Input is a file to import. Its Name begins the errors about it.
type Input struct {
	Name string
	io.Reader
}

// Checked is an import that has passed its checks, and has changed nothing yet.
type Checked struct {
	Importer
	// Lines and Decisions count those of all the inputs.
	Lines, Decisions int

	plan   *importPlan
	copy   spool // each decision after its position, which is the number that its line would have if the inputs were joined
	copied io.ReaderAt
}

// Check reads the inputs to their ends, and fails if there is any reason, known beforehand, to refuse a part of them.
// The caller must close the result.
func (im Importer) Check(ctx context.Context, inputs ...Input) (_ *Checked, err error) {
	c := &Checked{Importer: im, plan: im.newPlan()}
	slots := rivals{perRun: digestsPerRun}
	defer func() {
		if slots.runs.close(); err != nil {
			c.Close()
		}
	}()
	var starts []int
	for _, in := range inputs {
		starts = append(starts, c.Lines)
		if err := c.read(ctx, in, &slots); err != nil {
			return nil, fmt.Errorf("%s: %w", in.Name, err)
		}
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
	}
	closing, err := c.plan.closing()
	if err == nil && im.CheckNote != nil {
		err = forEachNote(ctx, append(closing, c.plan.retirements...), im.CheckNote)
	}
	return c, err
}

func (c *Checked) read(ctx context.Context, from io.Reader, slots *rivals) error {
	var signs dump
	start := c.Lines
	for l, err := range c.plan.decisions(from, 0) {
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		} else if check := c.CheckDecision; check != nil {
			if err := check(ctx, l.toLoad()); err != nil {
				return fmt.Errorf("line %d: %w", l.Number, err)
			}
		}
		if !l.exported && !c.VerbatimText {
			signs.add(l)
		}
		c.Lines, c.Decisions = start+l.Number, c.Decisions+1
		_, err := fmt.Fprintf(&c.copy, "%d %s\n", c.Lines, l.toSend())
		if err := cmp.Or(err, slots.add(c.Lines, l.Decision)); err != nil {
			return err
		}
	}
	return signs.check()
}

// Load makes the changes. It returns how many lines are done with.
func (c *Checked) Load(ctx context.Context) (done int, _ error) {
	return c.load(ctx, c.plan, 0, func(yield func(numbered, error) bool) {
		lines := bufio.NewReaderSize(io.NewSectionReader(c.copied, 0, c.copy.size), maxLine)
		for range c.Decisions {
			text, err := lines.ReadBytes('\n')
			digits, text, _ := bytes.Cut(text, []byte(" "))
			position, bad := strconv.Atoi(string(digits))
			if !yield(numbered{position, text}, cmp.Or(err, bad)) {
				return
			}
		}
	})
}

// Close frees the copy of the input.
func (c *Checked) Close() { c.copy.close() }
