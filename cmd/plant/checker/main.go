// Command checker is "verdict check" and "verdict replay" without the rest of Verdict. It is built
// once for each planted bug, and takes a fifth as long to build as the whole program does.
//
//	checker check TRACE [RUNG]   climb the ladder, or only one rung, and write the trace of a violation
//	checker replay TRACE         run that trace again
//
// It exits 3 if there is a violation.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/search"
	"github.com/verdict-project/verdict/internal/model"
	"github.com/verdict-project/verdict/internal/model/ladder"
)

func main() {
	violated, err := run(os.Args[1:])
	if err != nil {
		fmt.Fprintln(os.Stderr, "checker:", err)
		os.Exit(1)
	} else if violated {
		os.Exit(3)
	}
}

func run(args []string) (violated bool, err error) {
	switch {
	case len(args) >= 2 && args[0] == "check":
		return climb(args[1], strings.Join(args[2:], " "))
	case len(args) == 2 && args[0] == "replay":
		result, err := model.Replay(args[1])
		return result.Violation != nil, err
	}
	return false, errors.New("want: check TRACE [RUNG], or: replay TRACE")
}

func climb(path, rung string) (violated bool, err error) {
	plan := ladder.Plan{
		Rung: rung,
		Seed: ladder.DefaultSeed,
		// A search gets a quarter of the budget by the clock, and one that a busy machine cuts short misses its bug.
		Budget:   time.Hour,
		Options:  search.Options{MemoryBytes: ladder.TuneForSearch(ladder.DefaultSearchGiB())},
		Searched: func(r check.Report, _ int) { fmt.Println(r.Outcome, r.System) },
	}
	result, err := plan.Climb(context.Background())
	if err != nil || result.Outcome != check.Violated && result.Outcome != check.Doubtful {
		return false, err
	}
	_, err = ladder.SaveTrace(result.Report, path)
	return true, err
}
