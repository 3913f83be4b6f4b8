package checktest_test

import (
	"fmt"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"

	"github.com/verdict-project/verdict/check/checktest"
	"github.com/verdict-project/verdict/check/internal/toy"
)

func TestABugIsFoundThenFixedThenKeptFixed(t *testing.T) {
	forgetful, durable := toy.Locks(false), toy.Locks(true)
	path := filepath.Join(t.TempDir(), "forgotten-holder.trace")
	if err := checktest.Broken(t, forgetful).Save(forgetful, path); err != nil {
		t.Fatal(err)
	}
	checktest.Safe(t, durable)
	checktest.Fixed(t, durable, path)

	durable.Goals = []string{"out of reach"}
	for want, test := range map[string]func(testing.TB){
		"server: crash":          func(t testing.TB) { checktest.Safe(t, forgetful) },
		"NOT a pass":             func(t testing.TB) { checktest.Safe(t, durable) },
		"no violation was found": func(t testing.TB) { checktest.Broken(t, durable) },
		"happened again":         func(t testing.TB) { checktest.Fixed(t, forgetful, path) },
	} {
		if got := failureOf(t, test); !strings.Contains(got, want) {
			t.Errorf("want a failure that says %q, got %q", want, got)
		}
	}
}

type failing struct {
	testing.TB
	message string
}

func (f *failing) Fatal(args ...any)                 { f.message = fmt.Sprint(args...); runtime.Goexit() }
func (f *failing) Fatalf(format string, args ...any) { f.Fatal(fmt.Sprintf(format, args...)) }

func failureOf(t *testing.T, test func(testing.TB)) string {
	f := &failing{TB: t}
	var done sync.WaitGroup
	done.Go(func() { test(f) })
	done.Wait()
	return f.message
}
