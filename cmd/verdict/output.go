package main

import (
	"encoding/json"
	"io"
	"os"

	"golang.org/x/term"
)

// What several subcommands need to print their results. meter.go shows their progress.

func isTerminal(stream any) bool {
	file, ok := stream.(*os.File)
	return ok && term.IsTerminal(int(file.Fd()))
}

// printAs prints the subject as one line of JSON, or else the text.
func printAs(out io.Writer, asJSON bool, subject any, text string) error {
	if asJSON {
		return json.NewEncoder(out).Encode(subject)
	}
	_, err := io.WriteString(out, text)
	return err
}

// printReport is printAs for a report that is too long for one line.
func printReport(out io.Writer, asJSON bool, report any, text string) error {
	if !asJSON {
		return printAs(out, false, report, text)
	}
	encoder := json.NewEncoder(out)
	encoder.SetIndent("", "  ")
	return encoder.Encode(report)
}
