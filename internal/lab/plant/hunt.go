package plant

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/verdict-project/verdict/check/trace"
)

// exitViolation is how "verdict check" and "verdict replay" report one.
const exitViolation = 3

// Catch is a planted bug that the checker has found.
type Catch struct {
	Trace *trace.Trace
	// Path is the trace's file. Its page is beside it, with ".html" added.
	Path string
	// Elapsed is the time that the checker took to find, shrink and replay it.
	Elapsed time.Duration
}

// Hunt builds the bug in dir, and requires "verdict check" to find it with no
// help but the given flags, and "verdict replay" to repeat what it found.
func (b Bug) Hunt(ctx context.Context, dir string, flags ...string) (Catch, error) {
	binary, err := b.Build(ctx, dir)
	if err != nil {
		return Catch{}, err
	}
	caught := Catch{Path: filepath.Join(dir, b.Name+".trace")}
	began := time.Now()
	if err := violates(ctx, binary, append([]string{"check", "--trace", caught.Path}, flags...)); err != nil {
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
	if code := cmd.ProcessState.ExitCode(); code != exitViolation {
		return fmt.Errorf("verdict %s exited with %d:\n%s", args[0], code, output)
	}
	return nil
}
