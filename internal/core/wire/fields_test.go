package wire_test

import (
	"errors"
	"reflect"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/verdict-project/verdict/internal/core/wire"
)

type part struct{ Name string }

func (p *part) fields(f *wire.Fields)  { wire.Text(f, 1, &p.Name) }
func (p *part) append(b []byte) []byte { return wire.AppendString(b, p.Name) }
func readPart(r *wire.Reader) part     { return part{r.Text()} }

type whole struct {
	Small           uint8
	Flag            bool
	Nested, Compact part
	Parts           []part
}

func (w *whole) fields(f *wire.Fields) {
	wire.UpTo(f, 1, &w.Small, 4)
	wire.Bool(f, 2, &w.Flag)
	wire.Nested(f, 3, &w.Nested, (*part).fields)
	wire.Compact(f, 4, &w.Compact, (*part).append, readPart)
	wire.Repeated(f, wire.Required, &w.Parts, (*part).append, readPart)
}

func TestUnknownFieldsAreSkippedUnlessTheyAreRequired(t *testing.T) {
	sent := whole{4, true, part{strings.Repeat("long", 5000)}, part{"c"}, []part{{"x"}, {}, {"z"}}}
	encoded := wire.AppendFields(nil, sent.fields)
	tag := func(number protowire.Number, kind protowire.Type) []byte {
		return protowire.AppendTag(nil, number, kind)
	}
	for name, c := range map[string]struct {
		extra []byte
		want  error
	}{
		"nothing":           {nil, nil},
		"a number":          {append(tag(9, protowire.VarintType), 7), nil},
		"a word":            {wire.AppendWord(tag(9, protowire.Fixed64Type), 7), nil},
		"a string":          {wire.AppendString(tag(wire.Required-1, protowire.BytesType), "later"), nil},
		"a required number": {append(tag(wire.Required+1, protowire.VarintType), 7), wire.ErrTooNew},
		"a required number inside a known field": {
			protowire.AppendBytes(tag(3, protowire.BytesType), append(tag(wire.Required, protowire.VarintType), 7)), wire.ErrTooNew},
		"a number over its limit":       {append(tag(1, protowire.VarintType), 5), wire.ErrMalformed},
		"a known field of another kind": {wire.AppendString(tag(1, protowire.BytesType), "x"), wire.ErrMalformed},
		"a byte after a compact value":  {wire.AppendString(tag(4, protowire.BytesType), "\x01cc"), wire.ErrMalformed},
		"a field that is cut short":     {append(tag(9, protowire.BytesType), 0xff, 0xff, 0x7f), wire.ErrMalformed},
	} {
		for _, b := range [][]byte{slices.Concat(c.extra, encoded), slices.Concat(encoded, c.extra)} {
			var got whole
			if err := wire.DecodeFields(b, got.fields); !errors.Is(err, c.want) || err == nil && !reflect.DeepEqual(got, sent) {
				t.Errorf("with %s: %.40v, %v", name, got, err)
			}
		}
	}
}
