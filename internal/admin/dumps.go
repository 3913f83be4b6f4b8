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
	lines    int
	doubling doubling
	// oldExport is set by a line as release 0.1.0 exported it, which wrote no header. A database can print the same, so it excuses nothing.
	oldExport bool
	columns   [len(dumpFields)]column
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
	// doubled matches an escape that has been escaped again. A backslash after a drive, a domain or a quote, as in C:\temp, CORP\tom or \\nas, need not be that.
	doubled = regexp.MustCompile(`[^"]\\{4}|\\{4}x([0-9a-f]{2})*"|\\\\(u00|[nrt][^a-z0-9._-])|[^A-Z:\\]\\\\[nrt]`)
	// stem matches a string up to its first backslash, as CORP in CORP\tom.
	stem  = regexp.MustCompile(`"[^"\\]*\\\\`)
	drive = regexp.MustCompile(`^"[A-Za-z]:\\\\$`)
	// exportedTime ends a line of an export. PostgreSQL gives a zone in digits.
	exportedTime = regexp.MustCompile(`,"at":"[^"]+Z"}$`)
)

const copyAdvice = "PostgreSQL's COPY doubles each backslash, so run the SELECT with 'psql -At' instead"

// mayBeDoubled reports whether a line is what doubling each backslash makes of other JSON.
func mayBeDoubled(text []byte) bool {
	halved := bytes.ReplaceAll(text, []byte(`\\`), []byte(`\`))
	return 2*bytes.Count(halved, []byte(`\`)) == bytes.Count(text, []byte(`\`)) && jsontext.Value(halved).IsValid()
}

// doubling finds the lines that COPY may have doubled. Any line that would be valid with its backslashes halved is in doubt. One sound line
// does not clear it, since files get joined. It is cleared only if it has no plain sign, and sound lines show such names as its own:
// CORP\tom passes beside CORP\worker, and C:\temp beside any sound line.
type doubling struct {
	plain   int            // the first line that nothing can clear
	doubted map[string]int // the first line in doubt for each stem
	sound   map[string]bool
}

// maxStems bounds those two maps. It can only make more lines doubtful.
const maxStems = 1 << 12

func (d *doubling) add(l Line) {
	if d.sound == nil {
		d.doubted, d.sound = map[string]int{}, map[string]bool{}
	}
	isSound := !mayBeDoubled(l.Text)
	if isSound {
		d.sound[""] = true
	} else if doubled.Match(l.Text) {
		setOnce(&d.plain, l.Number)
	}
	for _, found := range stem.FindAll(l.Text, -1) {
		switch name := string(drive.ReplaceAll(found, nil)); {
		case isSound && len(d.sound) < maxStems:
			d.sound[name] = true
		case isSound || d.sound[name] || d.doubted[name] > 0:
		case len(d.doubted) < maxStems:
			d.doubted[name] = l.Number
		default:
			setOnce(&d.plain, l.Number)
		}
	}
}

// doubtful returns the first line that stays in doubt, or 0.
func (d *doubling) doubtful() int {
	first := d.plain
	for name, line := range d.doubted {
		if !d.sound[name] && (first == 0 || line < first) {
			first = line
		}
	}
	return first
}

func (d *dump) add(l Line) {
	if d.lines++; bytes.ContainsRune(l.Text, '\\') {
		d.doubling.add(l)
	}
	d.oldExport = d.oldExport || !l.fields.At.IsZero() && exportedTime.Match(l.Text)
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
	otherwise := ". If the text is meant as it stands, give --verbatim-text"
	if d.oldExport {
		otherwise = ". If the file is an export of release 0.1.0, or its text is meant as it stands, give --verbatim-text"
	}
	if d.lines == 0 {
		return nil
	} else if line := d.doubling.doubtful(); line > 0 {
		return fmt.Errorf("line %d: every backslash in it is doubled, and it would be valid with single ones too. %s%s", line, copyAdvice, otherwise)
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
