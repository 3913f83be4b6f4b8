package h2

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2/hpack"
)

// twins gives the same blocks to this package's decoder and to x/net's.
type twins struct {
	ours   decoder
	table  table
	theirs *hpack.Decoder
}

func newTwins() *twins {
	return &twins{decoder{names: map[string]fieldName{}}, table{limit: headerTableBytes}, hpack.NewDecoder(headerTableBytes, nil)}
}

// agree reports whether the block was valid.
func (w *twins) agree(t *testing.T, block []byte) bool {
	var got, want []field
	err := w.ours.decode(&w.table, block, func(f *field) { got = append(got, *f) })
	fields, theirErr := w.theirs.DecodeFull(block)
	for _, f := range fields {
		want = append(want, field{nameOf(f.Name), f.Value, !httpguts.ValidHeaderFieldValue(f.Value)})
	}
	switch {
	case err == nil && theirErr != nil && strings.Contains(theirErr.Error(), "MUST occur at the beginning") && len(block) > 1 && block[0]>>5 == 1:
		return false // RFC 7541, 4.2, allows two changes of size in a row
	case err != nil && theirErr == nil && hasPaddedNumber(block):
		return false
	case (err == nil) != (theirErr == nil) || err == nil && !slices.Equal(got, want):
		t.Fatalf("%x gave %v, %v; x/net has %v, %v", block, got, err, want, theirErr)
	}
	return err == nil
}

// hasPaddedNumber reports whether the block may have a small integer in more bytes than the decoder reads.
func hasPaddedNumber(block []byte) bool {
	return bytes.Contains(block, []byte{0x80, 0}) || bytes.Contains(block, []byte{0x80, 0x80})
}

func TestHeadersAreDecodedAsXNetDoes(t *testing.T) {
	draw := rand.New(rand.NewPCG(1, 2))
	text := func() string {
		chars := make([]byte, draw.IntN(1<<draw.IntN(13)))
		from, span := [...]int{'a', ' ', 0}, [...]int{26, 95, 256}
		for i, kind := 0, draw.IntN(3); i < len(chars); i++ {
			chars[i] = byte(from[kind] + draw.IntN(span[kind]))
		}
		return string(chars)
	}
	for range 200 {
		var block bytes.Buffer
		w, encoder := newTwins(), hpack.NewEncoder(&block)
		for range 40 {
			if block.Reset(); draw.IntN(20) == 0 {
				encoder.SetMaxDynamicTableSize(uint32(draw.IntN(2) * draw.IntN(headerTableBytes)))
			}
			for range draw.IntN(8) {
				names, values := []string{":path", "te", "x-a", "Upper", "upgrade", text()}, []string{"/", fmt.Sprint(draw.IntN(30)), text()}
				_ = encoder.WriteField(hpack.HeaderField{Name: names[draw.IntN(len(names))], Value: values[draw.IntN(len(values))], Sensitive: draw.IntN(8) == 0})
			}
			spoiled := block.Len() > 0 && draw.IntN(30) == 0
			if spoiled {
				block.Bytes()[draw.IntN(block.Len())] ^= 1 << draw.IntN(8)
			}
			if !w.agree(t, block.Bytes()) || spoiled {
				break
			}
		}
	}
}

func TestEveryShortHuffmanStringIsDecodedAsXNetDoes(t *testing.T) {
	w := newTwins()
	for i := range 1 << 16 {
		for _, coded := range [][]byte{{byte(i)}, {byte(i >> 8), byte(i)}, {0x1c, byte(i >> 8), byte(i)}} {
			got, ok := w.ours.undoShortCodes(coded)
			if want, err := hpack.HuffmanDecodeToString(coded); ok && (err != nil || string(got) != want) {
				t.Fatalf("%x gave %q; x/net has %q, %v", coded, got, want, err)
			}
		}
	}
	for _, text := range []string{"", "/v1/slots/Order%2F12_3-x.y", "Bearer aZ09+/=="} {
		if got, ok := w.ours.undoShortCodes(hpack.AppendHuffmanString(nil, text)); !ok || string(got) != text {
			t.Errorf("%q gave %q, %v", text, got, ok)
		}
	}
}

func FuzzHeadersAreDecodedAsXNetDoes(f *testing.F) {
	f.Add([]byte("\x82\x86\x84\x41\x8c\xf1\xe3\xc2\xe5\xf2\x3a\x6b\xa0\xab\x90\xf4\xff"), []byte("\x3f\x20\xbe\x58\x86\xa8\xeb\x10\x64\x9c\xbf"))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		if w := newTwins(); w.agree(t, first) {
			w.agree(t, second)
		}
	})
}
