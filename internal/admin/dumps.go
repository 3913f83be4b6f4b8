package admin

import (
	"bytes"
	"fmt"
	"regexp"
	"strings"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
)

// dump looks at the lines of a file that are in no export, for the signs that a database has changed their text as it printed them.
// Such lines are valid, and would be decided for ever with the wrong names, keys or values.
type dump struct {
	lines int
	// escaped is the first line with a sign of doubling. singly is set by any line that cannot be the result of doubling each backslash.
	escaped int
	singly  bool
	// exported is set by a line as the releases before 0.2.0 exported it, which wrote no header.
	exported bool
	columns  [len(dumpFields)]column
}

var dumpFields = [...]string{"slot", "key", "value"}

// column describes a field. A column's type shows in every row, so one line that does not fit it clears the others.
type column struct {
	hex    int // how many lines look like bytea
	padded int // the first line that ends with a space
	width  int
	uneven bool
}

var (
	byteaText = regexp.MustCompile(`^\\x([0-9a-f]{2})*$`)
	// doubled matches an escape that has been escaped again. A backslash after a drive, a domain or a quote, as in C:\temp, CORP\tom or \\nas, is no sign of that.
	doubled = regexp.MustCompile(`[^"]\\{4}|\\{4}x([0-9a-f]{2})*"|\\\\(u00|[nrt][^a-z0-9._-])|[^A-Z:\\]\\\\[nrt]`)
	// exportedTime ends a line of an export. PostgreSQL gives a zone in digits.
	exportedTime = regexp.MustCompile(`,"at":"[^"]+Z"}$`)
)

const copyAdvice = "PostgreSQL's COPY doubles each backslash, so run the SELECT with 'psql -At' instead"

// mayBeDoubled reports whether a line is what doubling each backslash makes of other JSON.
func mayBeDoubled(text []byte) bool {
	halved := bytes.ReplaceAll(text, []byte(`\\`), []byte(`\`))
	return 2*bytes.Count(halved, []byte(`\`)) == bytes.Count(text, []byte(`\`)) && jsontext.Value(halved).IsValid()
}

func (d *dump) add(l Line) {
	if d.lines++; !d.singly && bytes.ContainsRune(l.Text, '\\') {
		if d.singly = !mayBeDoubled(l.Text); doubled.Match(l.Text) {
			setOnce(&d.escaped, l.Number)
		}
	}
	d.exported = d.exported || !l.fields.At.IsZero() && exportedTime.Match(l.Text)
	for i, text := range [...]string{l.Slot, l.Key, l.Value} {
		c, width := &d.columns[i], utf8.RuneCountInString(text)
		c.uneven, c.width = c.uneven || d.lines > 1 && width != c.width, width
		if strings.HasSuffix(text, " ") {
			setOnce(&c.padded, l.Number)
		} else if strings.HasPrefix(text, `\x`) && byteaText.MatchString(text) {
			c.hex++
		}
	}
}

func setOnce(first *int, line int) {
	if *first == 0 {
		*first = line
	}
}

// check follows the file's last line.
func (d *dump) check() error {
	const otherwise = ". If the text is meant as it stands, give --verbatim-text"
	if d.exported || d.lines == 0 {
		return nil
	} else if d.escaped > 0 && !d.singly {
		return fmt.Errorf("line %d: every backslash in the input is doubled. %s%s", d.escaped, copyAdvice, otherwise)
	}
	for i, c := range d.columns {
		if c.hex == d.lines {
			return fmt.Errorf(`every %q looks like the hex form of PostgreSQL's bytea. Select convert_from(COLUMN, 'UTF8') for text, `+
				`or encode(COLUMN, 'base64') as "value_base64" or "key_base64"%s`, dumpFields[i], otherwise)
		} else if c.padded > 0 && !c.uneven && d.lines > 1 {
			return fmt.Errorf("line %d: %q is padded with spaces to one length in all lines, as a column of type char(n) is. Select COLUMN::text%s",
				c.padded, dumpFields[i], otherwise)
		}
	}
	return nil
}
