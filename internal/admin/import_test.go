package admin_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/verdict-project/verdict/internal/admin"
)

func readAll(file string, skip int) (decisions []admin.Decision, err error) {
	for l, err := range admin.ReadLines(strings.NewReader(file), skip) {
		if err != nil {
			return decisions, err
		}
		decisions = append(decisions, l.Decision)
	}
	return decisions, nil
}

func wholeExport(t *testing.T) string {
	var whole strings.Builder
	if _, err := exporter(t).Export(t.Context(), admin.Position{}, &whole); err != nil {
		t.Fatal(err)
	}
	return whole.String()
}

func TestAnExportThatLacksAnythingDoesNotPassForWhole(t *testing.T) {
	whole := wholeExport(t)
	var files []string
	for cut := range len(whole) - 1 {
		files = append(files, whole[:cut], whole[cut+1:])
	}
	for line := range strings.Lines(whole) {
		lacking := strings.Replace(whole, line, "", 1)
		files = append(files, lacking, lacking+whole, whole+lacking)
	}
	for _, file := range files {
		for _, skip := range []int{0, 3} {
			if _, err := readAll(file, skip); err == nil {
				t.Fatalf("with %d lines skipped, this passed:\n%s", skip, file)
			}
		}
	}
}

func TestAnExportIsReadAsPeopleSaveIt(t *testing.T) {
	whole := wholeExport(t)
	want, _ := readAll(whole, 0)
	lines := slices.Collect(strings.Lines(whole))
	wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(whole)
	for name, file := range map[string]string{
		"a byte order mark":    "\ufeff" + whole,
		"UTF-16":               wide,
		"CRLF and blank lines": "\n" + strings.ReplaceAll(whole, "\n", "\r\n \r\n"),
		"no last newline":      strings.TrimSpace(whole),
		"decisions alone":      strings.Join(lines[1:len(lines)-1], ""),
	} {
		if got, err := readAll(file, 0); err != nil || len(got) != 20 || !slices.Equal(got, want) {
			t.Errorf("%s: %d decisions, %v", name, len(got), err)
		}
	}
	if got, err := readAll(whole+whole+lines[1], 0); err != nil || len(got) != 41 {
		t.Errorf("two exports and a line: %d decisions, %v", len(got), err)
	}
}

func TestTheErrorOfALineNamesTheFieldAndTheCause(t *testing.T) {
	for fields, want := range map[string]string{
		`"value": 4711, "key": "k"`:                   `"value" must be a string`,
		`"value": {"a": 4711}, "key": "k"`:            `"value" must be a string`,
		`"value_base64": "4711!", "key": "k"`:         `"value_base64" must be a string in base64`,
		`"value": "4711", "key": "k", "at": "today"`:  `"at" must be a time`,
		`"value": "4711", "key": "k", "ttl": 5`:       `"ttl" is not a field`,
		`"value": "4711", "key": "k", "key": "l"`:     `"key" is not valid JSON: duplicate`,
		`"value": "4711` + "\xe9" + `", "key": "k"`:   `"value" is not valid JSON: invalid UTF-8`,
		`"value": "4711"`:                             `give either "key" or`,
		`"value": "4711", "key": "k", "owner": "a:b"`: `"owner" is "a:b"`,
	} {
		_, err := readAll("\n"+`{"slot": "s", `+fields+"}", 0)
		if got := fmt.Sprint(err); !strings.HasPrefix(got, "line 2: "+want) || strings.Contains(got, "4711") {
			t.Errorf("%s: %s", fields, got)
		}
	}
}

func TestAnImportNeverGuessesAnOwner(t *testing.T) {
	withTLS := func(identity string) bool { return identity == "app" || identity == "other" }
	const refused, dated = "refused", `, "at": "2027-01-31T12:00:00Z"`
	var none admin.Keys
	app, plain, joined, verbatim := admin.Keys{Identity: "app"}, admin.Keys{Plain: true}, admin.Keys{Joined: true}, admin.Keys{Verbatim: true}
	for _, c := range []struct {
		exists func(string) bool
		keys   admin.Keys
		fields string
		want   string // OWNER/KEY
	}{
		{withTLS, none, `"owner": "app", "key": "other:7"`, "app/other:7"},
		{withTLS, none, `"owner": "", "key": "app:7"`, "/app:7"},
		{withTLS, none, `"plain_key": true, "key": "app:7"`, "/app:7"},
		{withTLS, none, `"key": "app:7"`, refused},
		{withTLS, none, `"key": "7"`, refused},
		{withTLS, none, `"owner": "gone", "key": "7"`, refused},
		{withTLS, verbatim, `"owner": "gone", "key": "7"`, "gone/7"},
		{withTLS, verbatim, `"key": "app:7"`, refused},
		{withTLS, app, `"key": "k"`, "app/k"},
		{withTLS, app, `"key": "order:7"` + dated, "app/order:7"},
		{withTLS, app, `"key": "app:7"`, "app/app:7"},
		{withTLS, app, `"key": "app:7"` + dated, refused},
		{withTLS, app, `"key": "other:7"` + dated, refused},
		{withTLS, app, `"owner": "other", "key": "7"`, "other/7"},
		{withTLS, app, `"key": "` + strings.Repeat("k", 129) + `"`, refused},
		{withTLS, plain, `"key": "app:7"` + dated, "/app:7"},
		{withTLS, joined, `"key": "app:7"` + dated, "app/7"},
		{withTLS, joined, `"plain_key": true, "key": "app:7"`, "/app:7"},
		{nil, none, `"key": "7"`, "/7"},
		{nil, none, `"key": "job:7"`, refused},
		{nil, plain, `"key": "job:7"`, "/job:7"},
		{nil, joined, `"key": "job:7"`, "job/7"},
		{nil, none, `"owner": "", "key": "job:7"` + dated, "/job:7"},
		{nil, none, `"key": "job:7"` + dated, refused},
		{nil, none, `"owner": "app", "key": "7"`, "app/7"},
	} {
		decisions, err := readAll(`{"slot": "s", "value": "v", `+c.fields+"}", 0)
		if err != nil {
			t.Fatal(err)
		}
		got := refused
		if err = c.keys.Apply(decisions, c.exists); err == nil {
			got = decisions[0].Owner + "/" + decisions[0].Key
		}
		if got != c.want {
			t.Errorf("%s with %+v, TLS %t: got %s (%v), want %s", c.fields, c.keys, c.exists != nil, got, err, c.want)
		}
	}
}
