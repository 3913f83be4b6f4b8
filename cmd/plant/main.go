// Command plant shows the model checker at work, by having it find a bug that is
// planted in the real source. It is a developer's tool, run from the source tree.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"strings"

	"github.com/verdict-project/verdict/internal/lab/plant"
	"github.com/verdict-project/verdict/internal/model/ladder"
)

const usage = `Usage:
  go run ./cmd/plant BUG [FLAGS]         plant a bug, run "verdict check FLAGS", and show the trace
  go run ./cmd/plant record              bring the table in internal/lab/plant/bugs/README.md up to date
  go run ./cmd/plant record BUG [RUNG]   record one bug again; RUNG saves the climb to it

BUG is a .diff file of your own (see internal/lab/plant), or one of these:
`

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := run(ctx, os.Args[1:])
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "plant:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context, args []string) error {
	bugs, err := plant.Bugs()
	if err != nil {
		return err
	}
	if len(args) == 0 || strings.HasPrefix(args[0], "-") {
		fmt.Print(usage)
		for _, bug := range bugs {
			fmt.Printf("  %-30s%s\n", bug.Name, bug.Story)
		}
		return nil
	}
	dir, err := os.MkdirTemp("", "verdict-plant-")
	if err != nil {
		return err
	}
	if args[0] == "record" {
		defer func() { _ = os.RemoveAll(dir) }()
		return record(ctx, bugs, dir, args[1:])
	}
	return show(ctx, args[0], args[1:], dir)
}

func show(ctx context.Context, name string, flags []string, dir string) error {
	bug, err := plant.Load(name)
	if err != nil {
		return err
	}
	fmt.Printf("Planted: %s\n\n", bug.Story)
	caught, err := bug.Hunt(ctx, dir, flags...)
	if err != nil {
		return err
	}
	fmt.Printf("%v\nFound, shrunk and replayed in %.1f s. Open %s.html to step through it.\n", caught.Trace, caught.Elapsed.Seconds(), caught.Path)
	fmt.Printf("To see that the real code does not have it: go run ./cmd/verdict replay %s\n", caught.Path)
	return nil
}

// record hunts the bug that args names, in the rung that they name or else on the whole ladder. With no
// arguments, it hunts each bug for which no rung of today's ladder is recorded.
func record(ctx context.Context, bugs []plant.Bug, dir string, args []string) error {
	table, err := plant.ReadTable(ctx)
	if err != nil {
		return err
	}
	var rung string
	if len(args) == 0 {
		bugs = slices.DeleteFunc(bugs, func(b plant.Bug) bool { return ladder.OnLadder(table.Rows[b.Name].Rung) })
	} else {
		bug, err := plant.Find(args[0])
		if err != nil {
			return err
		}
		bugs, rung = []plant.Bug{bug}, strings.Join(args[1:], " ")
	}
	var missed error
	for _, bug := range bugs {
		caught, err := bug.HuntIn(ctx, dir, rung)
		if err == nil && !caught.BreaksPromise() {
			err = fmt.Errorf("bug %s broke only %s, and no promise", bug.Name, caught.Trace.Property)
		}
		if missed = errors.Join(missed, err); ctx.Err() != nil {
			break
		} else if err == nil {
			fmt.Printf("%s: %s\n", bug.Name, caught.Trace.System)
			table.Rows[bug.Name] = plant.Row{Breaks: caught.Trace.Property, Rung: caught.Trace.System, Steps: len(caught.Trace.Steps)}
		}
	}
	return errors.Join(missed, table.Write())
}
