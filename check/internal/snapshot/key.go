package snapshot

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"hash/maphash"
	"reflect"
	"runtime"
	"slices"
	"sync"
	"unsafe"
)

// Hash is the first 128 bits of the SHA-256 of a key.
type Hash [16]byte

// Sum returns the hash of v's key.
func Sum(v any) Hash {
	e := encoders.Get().(*encoder)
	defer encoders.Put(e)
	sum := sha256.Sum256(e.encode(v))
	return Hash(sum[:16])
}

// Fingerprint is like Sum and much faster, but means nothing to another process:
// it is two hashes of 64 bits, with seeds drawn at random.
func Fingerprint(v any) (h Hash) {
	e := encoders.Get().(*encoder)
	defer encoders.Put(e)
	e.padded = true
	encoded := e.encode(v)
	e.padded = false
	key := unsafe.String(&encoded[0], len(encoded)) // hashed in one piece, where Bytes takes 128 at a time
	binary.LittleEndian.PutUint64(h[:8], maphash.Comparable(seeds[0], key))
	binary.LittleEndian.PutUint64(h[8:], maphash.Comparable(seeds[1], key))
	return h
}

var seeds = [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}

// Key returns an encoding of all that can be reached from v. Two values have
// the same key if they hold the same data and their pointers are shared in the
// same way. The order of a map, the capacity of a slice, and the difference
// between nil and empty are left out.
func Key(v any) string {
	e := encoders.Get().(*encoder)
	defer encoders.Put(e)
	return string(e.encode(v))
}

var encoders = sync.Pool{New: func() any { return &encoder{holders: map[*part][2]reflect.Value{}} }}

type encoder struct {
	out  []byte
	seen []target
	// padded writes all the plain bytes of a value at once, with zeros between.
	padded bool
	// holders has a spare key and value for each kind of map.
	holders map[*part][2]reflect.Value
}

func (e *encoder) encode(v any) []byte {
	e.out, e.seen = e.out[:0], e.seen[:0]
	e.dynamic(reflect.ValueOf(v))
	return e.out
}

func (e *encoder) number(n int) { e.out = binary.AppendUvarint(e.out, uint64(n)) }

func (e *encoder) text(s string) {
	e.number(len(s))
	e.out = append(e.out, s...)
}

func (e *encoder) value(p *plan, base unsafe.Pointer) {
	parts := p.parts
	if e.padded && p.mask != nil {
		e.masked(p.mask, base)
		parts = p.others
	}
	for i := range parts {
		part := &parts[i]
		at := unsafe.Add(base, part.offset)
		switch part.kind {
		case reflect.Uint8:
			e.out = append(e.out, unsafe.Slice((*byte)(at), part.size)...)
		case reflect.String:
			e.text(*(*string)(at))
		case reflect.Pointer:
			e.pointer(part.elem, *(*unsafe.Pointer)(at))
		case reflect.Slice:
			s := (*sliceHeader)(at)
			e.number(s.len)
			for i := range uintptr(s.len) {
				e.value(part.elem, unsafe.Add(s.data, i*part.elem.typ.Size()))
			}
		case reflect.Map:
			e.entries(part, part.value(at))
		case reflect.Interface:
			e.dynamic(part.value(at).Elem())
		case reflect.Func:
			e.text(runtime.FuncForPC(part.value(at).Pointer()).Name())
		default:
			if *(*unsafe.Pointer)(at) != nil {
				panic("check: cannot compare a " + part.typ.String() + "; if it holds no state, tag its field `check:\"-\"`")
			}
		}
	}
}

func (e *encoder) masked(mask []uint64, base unsafe.Pointer) {
	start, words := len(e.out), unsafe.Slice((*uint64)(base), len(mask))
	e.out = slices.Grow(e.out, 8*len(mask))[:start+8*len(mask)]
	out := unsafe.Slice((*[8]byte)(e.out[start:]), len(mask))
	for i, keep := range mask {
		binary.LittleEndian.PutUint64(out[i][:], words[i]&keep)
	}
}

// pointer writes 0 for nil, 1 before a new target, or a reference to an old one.
func (e *encoder) pointer(elem *plan, at unsafe.Pointer) {
	if at == nil {
		e.number(0)
	} else if i := slices.Index(e.seen, target{at, elem.typ}); i >= 0 {
		e.number(2 + i)
	} else {
		e.number(1)
		e.seen = append(e.seen, target{at, elem.typ})
		e.value(elem, at)
	}
}

// dynamic writes the content of an interface.
func (e *encoder) dynamic(v reflect.Value) {
	if !v.IsValid() {
		e.text("")
		return
	}
	e.text(v.Type().String())
	if v.Kind() == reflect.Pointer {
		e.pointer(planOf(v.Type().Elem()), v.UnsafePointer())
	} else {
		e.value(planOf(v.Type()), address(addressable(v)))
	}
}

// entries writes a map. Values are visited in the order of their keys, because
// the numbering of pointers depends on that order.
func (e *encoder) entries(p *part, m reflect.Value) {
	e.number(m.Len())
	if m.Len() == 0 {
		return
	} else if m.Len() == 1 {
		e.onlyEntry(p, m)
		return
	}
	type entry struct {
		key   []byte
		value reflect.Value
	}
	entries := make([]entry, 0, 4)
	key, start, seen := reflect.New(p.key.typ).Elem(), len(e.out), len(e.seen)
	for it := m.MapRange(); it.Next(); {
		key.SetIterKey(it)
		e.value(p.key, address(key))
		value := reflect.New(p.elem.typ).Elem()
		value.SetIterValue(it)
		entries = append(entries, entry{bytes.Clone(e.out[start:]), value})
		e.out, e.seen = e.out[:start], e.seen[:seen]
	}
	slices.SortFunc(entries, func(a, b entry) int { return bytes.Compare(a.key, b.key) })
	for _, entry := range entries {
		e.out = append(e.out, entry.key...)
		e.value(p.elem, address(entry.value))
	}
}

// onlyEntry writes the same as entries does, without allocating.
func (e *encoder) onlyEntry(p *part, m reflect.Value) {
	holder := e.holders[p]
	if e.holders[p] = [2]reflect.Value{}; !holder[0].IsValid() { // the value may hold another such map
		holder = [2]reflect.Value{reflect.New(p.key.typ).Elem(), reflect.New(p.elem.typ).Elem()}
	}
	var it reflect.MapIter
	it.Reset(m)
	it.Next()
	holder[0].SetIterKey(&it)
	holder[1].SetIterValue(&it)
	seen := len(e.seen)
	e.value(p.key, address(holder[0]))
	e.seen = e.seen[:seen]
	e.value(p.elem, address(holder[1]))
	e.holders[p] = holder
}
