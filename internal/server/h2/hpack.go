package h2

import (
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2/hpack"
)

// Every request's headers must be decoded, even to refuse it, or the table would fall out of step with the client's. With x/net's
// decoder that was half of what a refusal cost (journal/cheap-refusals.md). This one follows RFC 7541 too, and is fuzzed against
// that one. It checks a field once, as it enters the table, and undoes the Huffman code two characters at a time.

var errHPACK = errors.New("invalid HPACK")

// field is one header.
type field struct {
	fieldName
	value   string
	control bool // the value has a character that none may have
}

type fieldName struct {
	name  string // canonical, if it is an ordinary header's and valid
	valid bool   // as an ordinary header's, in HTTP/2
}

func nameOf(sent string) fieldName {
	if !httpguts.ValidHeaderFieldName(sent) || strings.ToLower(sent) != sent || isForHTTP1(sent) {
		return fieldName{name: sent}
	}
	return fieldName{http.CanonicalHeaderKey(sent), true}
}

// isForHTTP1 reports whether HTTP/2 forbids a header, whose name is in lower case.
func isForHTTP1(name string) bool {
	switch name {
	case "connection", "keep-alive", "proxy-connection", "transfer-encoding", "upgrade":
		return true
	}
	return false
}

// size is as the table and SETTINGS_MAX_HEADER_LIST_SIZE count it.
func (f *field) size() int { return len(f.name) + len(f.value) + 32 }

// staticFields is the table that all connections share, by index.
var staticFields = func() (fields [62]field) {
	for i := 1; i < len(fields); i++ {
		decoded, _ := hpack.NewDecoder(0, nil).DecodeFull([]byte{0x80 | byte(i)})
		fields[i] = field{fieldName: nameOf(decoded[0].Name), value: decoded[0].Value}
	}
	return fields
}()

// table is the fields that a client has indexed.
type table struct {
	fields      []field // those from first on, oldest first
	first       int
	size, limit int
}

func (t *table) at(index int) *field {
	switch i := len(t.fields) - 1 - (index - len(staticFields)); {
	case index == 0:
	case index < len(staticFields):
		return &staticFields[index]
	case i >= t.first:
		return &t.fields[i]
	}
	return nil
}

func (t *table) add(f *field) {
	if len(t.fields) == cap(t.fields) && t.first > len(t.fields)/2 {
		t.fields, t.first = slices.Delete(t.fields, 0, t.first), 0
	}
	t.fields, t.size = append(t.fields, *f), t.size+f.size()
	t.evict()
}

func (t *table) evict() {
	for ; t.size > t.limit; t.first++ {
		t.size -= t.fields[t.first].size()
		t.fields[t.first] = field{}
	}
	if t.size == 0 {
		t.fields, t.first = nil, 0
	}
}

// decoder reads blocks of headers. It keeps nothing of a connection's.
type decoder struct {
	rest    []byte // of the block
	failed  bool
	literal field
	scratch [512]byte
	names   map[string]fieldName // some that have been sent in full
}

// decode gives each field of a whole block to emit, which must not keep the pointer.
func (d *decoder) decode(t *table, block []byte, emit func(*field)) error {
	d.rest, d.failed = block, false
	for begun := false; len(d.rest) > 0 && !d.failed; {
		var f *field
		switch kind := d.rest[0]; {
		case kind&0x80 != 0:
			f = t.at(d.number(7))
		case kind&0x40 != 0:
			if f = d.readLiteral(t, 6); f != nil {
				t.add(f)
			}
		case kind&0x20 != 0:
			limit := d.number(5)
			if d.failed = d.failed || limit > headerTableBytes || begun && t.size > 0; !d.failed {
				t.limit = limit
				t.evict()
			}
			continue
		default:
			f = d.readLiteral(t, 4)
		}
		if d.failed, begun = d.failed || f == nil, true; !d.failed {
			emit(f)
		}
	}
	if d.rest, d.literal = nil, (field{}); d.failed {
		return errHPACK
	}
	return nil
}

// number reads an integer that begins in the low bits of a byte.
func (d *decoder) number(bits uint) int {
	const longest = 4 // further bytes, which is more than any size or index needs
	for i, n, full := 0, 0, 1<<bits-1; i <= longest && i < len(d.rest); i++ {
		b := int(d.rest[i])
		more := b&0x80 != 0
		if i == 0 {
			n, more = b&full, b&full == full
		} else {
			n += b & 0x7f << (7 * (i - 1))
		}
		if !more {
			d.rest = d.rest[i+1:]
			return n
		}
	}
	d.failed = true
	return 0
}

func (d *decoder) readLiteral(t *table, bits uint) *field {
	f := &d.literal
	if index := d.number(bits); index == 0 {
		sent, _ := d.text()
		f.fieldName = d.nameOf(sent)
	} else if named := t.at(index); named != nil {
		f.fieldName = named.fieldName
	} else {
		return nil
	}
	value, printable := d.text()
	f.value = string(value)
	f.control = !printable && !httpguts.ValidHeaderFieldValue(f.value)
	return f
}

func (d *decoder) nameOf(sent []byte) fieldName {
	name, known := d.names[string(sent)]
	if !known {
		if len(d.names) == 2*usualFields {
			clear(d.names)
		}
		if name = nameOf(string(sent)); len(sent) <= usualName {
			d.names[string(sent)] = name
		}
	}
	return name
}

// text reads a string, which is valid until the next. printable is true only if all its characters are.
func (d *decoder) text() (text []byte, printable bool) {
	coded := len(d.rest) > 0 && d.rest[0]&0x80 != 0
	length := d.number(7)
	if d.failed = d.failed || length > len(d.rest); d.failed {
		return nil, false
	}
	if text, d.rest = d.rest[:length], d.rest[length:]; !coded {
		return text, false
	}
	if plain, ok := d.undoShortCodes(text); ok {
		return plain, true
	}
	plain, err := hpack.HuffmanDecodeToString(text)
	d.failed = err != nil
	return []byte(plain), false
}

// pairBits hold the codes of any two letters or digits that are common, or that of one of nearly all printable characters.
const pairBits = 12

// pair is the characters whose codes begin some pairBits. It has none if the first code is longer.
type pair struct {
	chars           [2]byte
	firstBits, bits uint8
}

var pairs = sync.OnceValue(func() *[1 << pairBits]pair {
	var all [1 << pairBits]pair
	for char := range byte(0x7f) {
		code := hpack.AppendHuffmanString(nil, strings.Repeat(string(char), 8)) // as many bytes as one code has bits
		if bits := len(code); bits <= pairBits {
			from := (int(code[0])<<8 | int(code[1])) >> (16 - bits) << (pairBits - bits)
			for i := range 1 << (pairBits - bits) {
				all[from+i] = pair{[2]byte{char}, uint8(bits), uint8(bits)}
			}
		}
	}
	for i := range all {
		p := &all[i]
		if next := all[i<<p.firstBits%len(all)]; p.bits > 0 && next.firstBits > 0 && p.bits+next.firstBits <= pairBits {
			p.chars[1], p.bits = next.chars[0], p.bits+next.firstBits
		}
	}
	return &all
})

// undoShortCodes decodes a string that is short, valid and has only such characters.
func (d *decoder) undoShortCodes(coded []byte) (plain []byte, ok bool) {
	if 2*len(coded) >= len(d.scratch) {
		return nil, false
	}
	var window uint64 // its highest bits are the next
	all, have, n := pairs(), uint8(0), 0
	for {
		for ; have <= 56 && len(coded) > 0; have, coded = have+8, coded[1:] {
			window |= uint64(coded[0]) << (56 - have)
		}
		for have >= pairBits {
			p := all[window>>(64-pairBits)]
			if p.bits == 0 {
				return nil, false
			}
			d.scratch[n], d.scratch[n+1] = p.chars[0], p.chars[1]
			n += 1 + int((p.firstBits-p.bits)>>7)
			window, have = window<<(p.bits&63), have-p.bits
		}
		if len(coded) == 0 {
			break
		}
	}
	for p := all[window>>(64-pairBits)]; p.bits > 0 && p.firstBits <= have; p = all[window>>(64-pairBits)] {
		d.scratch[n] = p.chars[0]
		n, window, have = n+1, window<<p.firstBits, have-p.firstBits
	}
	return d.scratch[:n], have < 8 && ^window>>(64-have) == 0 // the padding is all ones
}
