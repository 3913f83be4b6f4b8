package textfile

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"

	"go.yaml.in/yaml/v3"
)

// YAML gives a meaning to some slips. "- !payroll/" and "- >" are the empty string, which as a prefix covers every slot, and
// "rate: 0.5" is read as 0, which is no limit. What follows "---" is another document, which a decoder leaves unread.

// plainDocument returns a text's only document, if it has none of those. Its fractions are marked as strings.
func plainDocument(text []byte) (*yaml.Node, error) {
	decoder, document := yaml.NewDecoder(bytes.NewReader(text)), new(yaml.Node)
	if err := decoder.Decode(document); err != nil {
		return nil, err
	}
	for {
		var next yaml.Node
		if err := decoder.Decode(&next); errors.Is(err, io.EOF) {
			return document, checkPlain(document, bytes.Split(text, []byte("\n")))
		} else if err != nil {
			return nil, err
		} else if next.Content[0].Tag != "!!null" {
			return nil, fmt.Errorf("line %d: a second document begins here; take the line --- out", next.Line)
		}
	}
}

func checkPlain(n *yaml.Node, lines [][]byte) error {
	if n.Style&yaml.TaggedStyle != 0 || hasBareTag(n, lines) {
		return fmt.Errorf("line %d: a ! begins a tag, and excludes nothing; put text that begins with one in quotes", n.Line)
	}
	var number float64
	if n.Tag == "!!float" && (n.Decode(&number) != nil || number != math.Trunc(number)) {
		n.Tag = "!!str"
	}
	for _, part := range n.Content {
		if err := checkPlain(part, lines); err != nil {
			return err
		}
		entry := cmp.Or(part.Alias, part)
		quoted := entry.Style&(yaml.SingleQuotedStyle|yaml.DoubleQuotedStyle) != 0
		if n.Kind == yaml.SequenceNode && entry.Kind == yaml.ScalarNode && (entry.Tag == "!!null" || entry.Value == "" && !quoted) {
			return fmt.Errorf(`line %d: an entry is empty; take it out, or write "" if you mean the empty text`, part.Line)
		}
	}
	return nil
}

// hasBareTag reports whether a node begins with a lone "!", which the parser drops.
func hasBareTag(n *yaml.Node, lines [][]byte) bool {
	if n.Line > len(lines) || !bytes.ContainsRune(lines[n.Line-1], '!') {
		return false
	}
	line := bytes.Runes(lines[n.Line-1])
	return n.Column <= len(line) && line[n.Column-1] == '!'
}
