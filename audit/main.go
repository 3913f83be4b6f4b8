// Audit records what clients of a Verdict cluster send and get back, and judges
// that record against the promises, given a timeline of the faults. See README.md.
package main

import (
	"errors"
	"fmt"
	"os"
)

const usage = `usage: audit record [FLAGS] NAME=HOST:PORT... > RECORD
       audit notes [HOST]:PORT > NOTES
       audit timeline < NOTES > TIMELINE
       audit judge [FLAGS] RECORD TIMELINE`

var errBroken = errors.New("a promise was broken")

func main() {
	commands := map[string]func(args []string) error{
		"record": recordCommand, "notes": notesCommand, "timeline": timelineCommand, "judge": judgeCommand,
	}
	if len(os.Args) < 2 || commands[os.Args[1]] == nil {
		fmt.Fprintln(os.Stderr, usage)
		os.Exit(2)
	}
	if err := commands[os.Args[1]](os.Args[2:]); err != nil {
		fmt.Fprintln(os.Stderr, "audit:", err)
		if errors.Is(err, errBroken) {
			os.Exit(3)
		}
		os.Exit(1)
	}
}
