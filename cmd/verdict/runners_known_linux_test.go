//go:build known

package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"testing"

	"github.com/verdict-project/verdict/internal/lab/known"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
)

func TestKnownIssueANewChildOutlivesARunnerThatIsKilledWithItsKeeper(t *testing.T) {
	// The keeper is stopped, so that it has not seen the child. That pays only after both have died.
	const job = `kill -STOP $PPID; sleep 0.2; (for i in $(seq 600); do test -e go && echo paid >&2 && break; sleep 0.1; done) >/dev/null &
		echo $PPID >&2; wait`
	s := runners(t)(t, job, "once", "run", "pay")
	s.killWith(s.keeper())
	_ = s.Wait()
	if err := os.WriteFile(s.Dir+"/go", nil, 0o600); err != nil {
		t.Fatal(err)
	}
	var broken error
	if said, _ := io.ReadAll(s.stderr); string(said) == "paid\n" {
		broken = errors.New("a child of the command has paid after its runner's death")
	}
	known.Issue(t, broken)
}

func TestKnownIssueACommandDoesNotInheritAnIgnoredSIGTERM(t *testing.T) {
	inner := fmt.Sprintf(`trap "" TERM; exec %s once run inner -- sh -c 'kill -TERM $$; echo alive'`, localtest.Binary(t))
	var broken error
	if _, out, said := runners(t)(t, inner, "once", "run", "outer").end(); out != "alive\n" {
		broken = fmt.Errorf("a signal that its caller ignores has ended the command: %q", said)
	}
	known.Issue(t, broken)
}
