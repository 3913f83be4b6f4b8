package main

import (
	"bytes"
	"encoding/json"
	"io"
	"unicode/utf8"
)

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

// print prints an answer that has no value, which is nothing but in JSON.
func (a answer) print(w io.Writer, asJSON bool) error {
	if !asJSON {
		return nil
	}
	encoder := json.NewEncoder(w)
	encoder.SetEscapeHTML(false)
	return encoder.Encode(a)
}
