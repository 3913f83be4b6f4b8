// Command plant shows the model checker at work, by having it find a bug that is
// planted in the real source. It is a developer's tool, run from the source tree.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strings"

	"github.com/verdict-project/verdict/internal/lab/plant"
)

const usage = `Usage:
  go run ./cmd/plant BUG [FLAGS]   plant a bug, run "verdict check FLAGS", and show the trace
  go run ./cmd/plant table         do so for every bug, and print the table in docs/planted-bugs.md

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
	if args[0] == "table" {
		defer os.RemoveAll(dir)
		return table(ctx, bugs, dir)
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

func table(ctx context.Context, bugs []plant.Bug, dir string) (missed error) {
	fmt.Println("| Bug | Breaks | Found in | Steps |\n|---|---|---|--:|")
	for _, bug := range bugs {
		caught, err := bug.Hunt(ctx, dir)
		if missed = errors.Join(missed, err); ctx.Err() != nil {
			break
		} else if err == nil {
			fmt.Printf("| **%s**: %s | %s | `%s` | %d |\n",
				bug.Name, bug.Story, caught.Trace.Property, caught.Trace.System, len(caught.Trace.Steps))
		}
	}
	return missed
}
