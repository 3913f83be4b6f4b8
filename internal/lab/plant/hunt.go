package plant

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/verdict-project/verdict/check/trace"
)

// exitViolation is how "verdict check" and "verdict replay" report one.
const exitViolation = 3

// ErrMissed says that a check ended well, although a bug was planted.
var ErrMissed = errors.New("the check found nothing")

// Catch is a planted bug that the checker has found.
type Catch struct {
	Trace *trace.Trace
	// Path is the trace's file. Its page is beside it, with ".html" added.
	Path string
	// Elapsed is the time that the checker took to find, shrink and replay it.
	Elapsed time.Duration
}

// BreaksPromise reports whether the trace breaks a promise, and not only a lemma of the argument for them.
func (c Catch) BreaksPromise() bool { return !strings.HasPrefix(c.Trace.Property, "the lemma") }

// Hunt builds the bug in dir, and requires "verdict check" to find it with no
// help but the given flags, and "verdict replay" to repeat what it found.
func (b Bug) Hunt(ctx context.Context, dir string, flags ...string) (Catch, error) {
	return b.hunt(ctx, dir, "cmd/verdict", func(trace string) []string { return append([]string{"check", "--trace", trace}, flags...) })
}

// HuntIn is like Hunt, with a program that holds only the checker. It searches one rung
// of the ladder just as a plain check does, or all of them if rung is empty.
func (b Bug) HuntIn(ctx context.Context, dir, rung string) (Catch, error) {
	return b.hunt(ctx, dir, "cmd/plant/checker", func(trace string) []string { return []string{"check", trace, rung} })
}

func (b Bug) hunt(ctx context.Context, dir, command string, args func(trace string) []string) (Catch, error) {
	binary, err := b.build(ctx, dir, command)
	if err != nil {
		return Catch{}, err
	}
	caught := Catch{Path: filepath.Join(dir, b.Name+".trace")}
	began := time.Now()
	if err := violates(ctx, binary, args(caught.Path)); err != nil {
		return Catch{}, fmt.Errorf("bug %s was not found: %w", b.Name, err)
	}
	caught.Elapsed = time.Since(began)
	if err := violates(ctx, binary, []string{"replay", caught.Path}); err != nil {
		return Catch{}, fmt.Errorf("the trace of bug %s does not replay: %w", b.Name, err)
	}
	caught.Trace, err = trace.Load(caught.Path)
	return caught, err
}

func violates(ctx context.Context, binary string, args []string) error {
	cmd := exec.CommandContext(ctx, binary, args...)
	output, err := cmd.CombinedOutput()
	if _, ran := errors.AsType[*exec.ExitError](err); err != nil && !ran {
		return err
	}
	if code := cmd.ProcessState.ExitCode(); code == 0 && args[0] == "check" {
		return fmt.Errorf("%w:\n%s", ErrMissed, output)
	} else if code != exitViolation {
		return fmt.Errorf("verdict %s exited with %d:\n%s", args[0], code, output)
	}
	return nil
}
