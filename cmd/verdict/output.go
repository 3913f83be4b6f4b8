package main

import (
	"bytes"
	"encoding/json"
	"io"
	"os"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"al.essio.dev/pkg/shellescape"
	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"golang.org/x/term"
)

// This file has what several subcommands need to print their results and show their progress.

func isTerminal(stream any) bool {
	if messages, ok := stream.(interface{ File() *os.File }); ok {
		stream = messages.File()
	}
	file, ok := stream.(*os.File)
	return ok && term.IsTerminal(int(file.Fd()))
}

// printable is for text that another caller has stored. Its control characters could drive a terminal, or forge a line of a log.
func printable(text string) string {
	if strings.ContainsFunc(text, func(r rune) bool { return !unicode.IsGraphic(r) }) {
		return strconv.QuoteToGraphic(text)
	}
	return text
}

// keyFlag returns a key as it is to be pasted into a shell.
func keyFlag(key string) string { return "--key " + shellescape.Quote(key) }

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

// answer is what propose and read print with --json. A decided value is in
// "value" if it is UTF-8, and otherwise in "value_base64".
type answer struct {
	Slot    string  `json:"slot"`
	Outcome string  `json:"outcome"`
	Text    *string `json:"value,omitempty"`
	Binary  []byte  `json:"value_base64,omitempty"`
	Key     string  `json:"key,omitempty"`
}

// printDecided prints a with its slot's decided value. Only a terminal gets a
// newline added, so that a file or a pipe receives exactly the value.
func (a answer) printDecided(w io.Writer, asJSON bool, value []byte) error {
	if !asJSON {
		if isTerminal(w) && !bytes.HasSuffix(value, []byte("\n")) {
			value = append(value, '\n')
		}
		_, err := w.Write(value)
		return err
	}
	if utf8.Valid(value) {
		a.Text = new(string(value))
	} else {
		a.Binary = value
	}
	return a.print(w, asJSON)
}

// print prints an answer that has no value. Without --json that prints nothing.
func (a answer) print(w io.Writer, asJSON bool) error {
	if !asJSON {
		return nil
	}
	encoder := json.NewEncoder(w)
	encoder.SetEscapeHTML(false)
	return encoder.Encode(a)
}

// meter shows progress: as a bar on a terminal, and otherwise as a line now and then.
type meter struct {
	cmd     *cobra.Command
	bar     *progressbar.ProgressBar // nil if not on a terminal
	printed time.Time
}

func newMeter(cmd *cobra.Command) *meter {
	m := &meter{cmd: cmd, printed: time.Now()} // what ends quickly shows no line
	if out := cmd.ErrOrStderr(); isTerminal(out) {
		m.bar = progressbar.NewOptions(1, progressbar.OptionSetWriter(out), progressbar.OptionSetWidth(20), progressbar.OptionSetPredictTime(false))
	}
	return m
}

func (m *meter) set(done, total int64, line string) {
	if m.bar != nil {
		m.bar.ChangeMax64(total)
		m.bar.Describe(line)
		_ = m.bar.Set64(done)
	} else if time.Since(m.printed) > 5*time.Second {
		m.cmd.PrintErrln(line)
		m.printed = time.Now()
	}
}

// clear makes room for other output.
func (m *meter) clear() {
	if m.bar != nil {
		_ = m.bar.Clear()
	}
}
