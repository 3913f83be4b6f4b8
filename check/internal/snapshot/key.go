package snapshot

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"sync"
	"unsafe"
)

// Hash is 128 bits that stand for a key.
type Hash [16]byte

// Encoder makes keys. Two values have the same key only if a program cannot tell them
// apart: they hold the same data, nil where the other has nil, in slices of the same
// capacity with the same contents beyond their length; their pointers, slices and maps
// overlap in the same way; and they point to the same shared objects (see [Scope]).
// The order of a map is left out. An Encoder is not safe for concurrent use.
type Encoder struct {
	// Problem describes the first thing met that has no key. It is never reset.
	Problem string

	scope   *Scope
	out     []byte
	regions []region
	methods []method
	// root and path lead to the part that is being written.
	root reflect.Type
	path []*part
	// hidden is left out of the root.
	hidden paths
	// labelled notes in labels where each field begins, and names each region.
	labelled bool
	labels   []label
	// holders has a spare key and value for each kind of map.
	holders map[*part][2]reflect.Value
}

// region is memory that a value refers to.
type region struct {
	kind reflect.Kind // Pointer, Slice, Map or Func
	at   unsafe.Pointer
	// typ is that of the elements, or else that of the map or func.
	typ      reflect.Type
	len, cap int
	size     uintptr
	shared   bool
	// open is set while what a pointer leads to is being written.
	open  bool
	field string
	// hidden is what was left out of the elements.
	hidden paths
}

// mayCapture reports whether r is a func that may have captured variables. One that has none
// is part of the binary, and so is shared and lies near its code. Go puts the heap far from
// there, except on 32-bit systems, where a shared closure thus passes for a plain func.
func (r *region) mayCapture() bool {
	const largestBinary = 1 << 30
	if r.kind != reflect.Func {
		return false
	}
	code := *(*uintptr)(r.at)
	return !r.shared || min(uintptr(r.at)-code, code-uintptr(r.at)) > largestBinary
}

func (r *region) overlaps(other region) bool {
	ahead := uintptr(r.at) - uintptr(other.at)
	return r.size > 0 && other.size > 0 && (ahead < other.size || -ahead < r.size)
}

// method is a func such as r.tick, which captures nothing but the pointer r.
type method struct {
	receiver unsafe.Pointer
	field    string
}

type label struct {
	offset int
	field  string
}

// NewEncoder returns an encoder for values that share what s knows to be shared.
func (s *Scope) NewEncoder() *Encoder {
	return &Encoder{scope: s, holders: map[*part][2]reflect.Value{}}
}

var encoders = sync.Pool{New: func() any { return (&Scope{IgnoreCapacity: true}).NewEncoder() }}

// Key returns a key that is the same in any process and with any release of Go. It
// leaves out the capacity of slices and the identity of shared objects, so it names
// things but must not decide that two states are one.
func Key(v any) string {
	e := encoders.Get().(*Encoder)
	defer encoders.Put(e)
	return e.Key(v)
}

// Sum returns the hash of the key that [Key] returns.
func Sum(v any) Hash { return sumWithout(v, "") }

func sumWithout(v any, hidden paths) Hash {
	e := encoders.Get().(*Encoder)
	e.hidden = hidden
	defer func() { e.hidden = ""; encoders.Put(e) }()
	return e.Sum(v)
}

// Key returns an encoding of all that can be reached from v.
func (e *Encoder) Key(v any) string { return string(e.encode(v)) }

// Sum returns the first 128 bits of the SHA-256 of v's key.
func (e *Encoder) Sum(v any) Hash {
	e.Encode(v)
	return e.LastSum()
}

// Encode makes v the value last encoded, without hashing it.
func (e *Encoder) Encode(v any) { e.encode(v) }

// LastSum is the [Encoder.Sum] of the value last encoded.
func (e *Encoder) LastSum() Hash {
	sum := sha256.Sum256(e.out)
	return Hash(sum[:16])
}

// Difference names the first field in which v differs from the value with that key,
// or returns "" if there is none.
func (e *Encoder) Difference(key string, v any) string {
	own := e.encodeLabelled(v)
	if string(own) == key {
		return ""
	}
	same := 0
	for same < min(len(own), len(key)) && own[same] == key[same] {
		same++
	}
	for _, l := range slices.Backward(e.labels) {
		if l.offset <= same {
			return l.field
		}
	}
	return fmt.Sprintf("the type (%T)", v)
}

// Addresses returns those that the pointers and funcs in the value last encoded hold. They
// tell apart two values with one key, for a caller that does not know what is shared.
func (e *Encoder) Addresses() string {
	var all []byte
	for i := range e.regions {
		if r := &e.regions[i]; r.kind == reflect.Pointer || r.kind == reflect.Func {
			all = binary.AppendUvarint(all, uint64(uintptr(r.at)))
		}
	}
	return string(all)
}

// LargestMap returns the most entries that any map had in the value last encoded.
func (e *Encoder) LargestMap() (entries int) {
	for i := range e.regions {
		if r := &e.regions[i]; r.kind == reflect.Map {
			entries = max(entries, r.len)
		}
	}
	return entries
}

func (e *Encoder) encodeLabelled(v any) []byte {
	e.labelled = true
	defer func() { e.labelled = false }()
	return e.encode(v)
}

func (e *Encoder) encode(v any) []byte {
	e.out, e.regions, e.methods, e.labels, e.root = e.out[:0], e.regions[:0], e.methods[:0], e.labels[:0], reflect.TypeOf(v)
	e.dynamic(reflect.ValueOf(v), e.hidden)
	for _, m := range e.methods {
		i := slices.IndexFunc(e.regions, func(r region) bool { return uintptr(m.receiver)-uintptr(r.at) < r.size })
		if i < 0 {
			e.complain(m.field, "is a method of something that no other field leads to")
			continue
		}
		e.number(i)
		e.number(int(uintptr(m.receiver) - uintptr(e.regions[i].at)))
	}
	return e.out
}

// field names the part that is being written, as in "node.disk.votes".
func (e *Encoder) field() string {
	name := e.root.String()
	if !strings.ContainsAny(name, "[{ ") {
		name = name[strings.LastIndex(name, ".")+1:]
	}
	for _, p := range e.path {
		name += p.path
	}
	return name
}

func (e *Encoder) complain(field, what string) {
	if e.Problem == "" {
		e.Problem = field + " " + what
	}
}

func (e *Encoder) number(n int) { e.out = binary.AppendUvarint(e.out, uint64(n)) }

func (e *Encoder) text(s string) {
	e.number(len(s))
	e.out = append(e.out, s...)
}

func (e *Encoder) value(p *plan, base unsafe.Pointer) {
	parts := p.parts
	if e.labelled {
		parts = p.fields
	}
	for i := range parts {
		part := &parts[i]
		at := unsafe.Add(base, part.offset)
		if e.labelled {
			e.labels = append(e.labels, label{len(e.out), e.field() + part.path})
		}
		switch {
		case part.kind == reflect.Uint8:
			e.out = append(e.out, unsafe.Slice((*byte)(at), part.size)...)
		case part.kind == reflect.String:
			e.text(*(*string)(at))
		case *(*unsafe.Pointer)(at) == nil: // the first word of each of the other kinds
			e.out = append(e.out, 0)
		default:
			e.path = append(e.path, part)
			e.reference(part, at)
			e.path = e.path[:len(e.path)-1]
		}
	}
}

// reference writes a deep part that is not nil. It never begins with a zero.
func (e *Encoder) reference(p *part, at unsafe.Pointer) {
	switch p.kind {
	case reflect.Pointer:
		e.pointer(p.elem, *(*unsafe.Pointer)(at))
	case reflect.Slice:
		e.slice(p.elem, (*sliceHeader)(at))
	case reflect.Map:
		if m := p.value(at); e.enter(region{kind: reflect.Map, at: m.UnsafePointer(), typ: p.typ, len: m.Len(), size: 1, hidden: p.elem.hidden}) {
			e.entries(p, m)
		}
	case reflect.Interface:
		e.dynamic(p.value(at).Elem(), "")
	case reflect.Func:
		e.function(p.typ, *(*unsafe.Pointer)(at))
	default:
		e.number(1)
		e.complain(e.field(), "is a "+p.typ.String()+", which the checker cannot look into")
	}
}

// The first byte of a reference. Nil is 0.
const (
	tagPrivate  = 1 + iota // then the contents
	tagShared              // then the object's rank, and the contents
	tagOverlaps            // then the number of an earlier region, the distance from it, and another tag
	tagRepeats             // then the number of an earlier region, and nothing more
)

// enter writes how a region relates to those met before, and reports whether its
// contents have yet to be written.
func (e *Encoder) enter(r region) bool {
	for i := range e.regions {
		old := &e.regions[i]
		if old.at == r.at && old.kind == r.kind && old.typ == r.typ && old.len == r.len && old.cap == r.cap {
			// A pointer back to an owner is no second way there.
			if !old.open && r.hidden.with(old.hidden) != r.hidden {
				e.complain(e.field(), fmt.Sprintf("leads to memory whose %s is ignored on another path, but not on this one", old.hidden))
			}
			e.out = append(e.out, tagRepeats)
			e.number(i)
			return false
		}
		if r.overlaps(*old) {
			e.out = append(e.out, tagOverlaps)
			e.number(i)
			e.number(int(uintptr(r.at) - uintptr(old.at)))
		}
	}
	// A shared slice or map must differ from a private copy too, or a search might go on from
	// the copy alone, and never see the write that changes it for everyone.
	if object := e.scope.find(r.at, r.typ); object != nil {
		r.shared, e.out = true, append(e.out, tagShared)
		e.number(object.rank)
	} else {
		e.out = append(e.out, tagPrivate)
	}
	if e.labelled || r.mayCapture() {
		r.field = e.field()
	}
	e.regions = append(e.regions, r)
	return true
}

func (e *Encoder) pointer(elem *plan, at unsafe.Pointer) {
	if e.enter(region{kind: reflect.Pointer, at: at, typ: elem.typ, len: 1, cap: 1, size: elem.typ.Size(), hidden: elem.hidden, open: true}) {
		own := len(e.regions) - 1
		e.value(elem, at)
		e.regions[own].open = false
	}
}

func (e *Encoder) slice(elem *plan, s *sliceHeader) {
	count, step := s.cap, elem.typ.Size()
	if e.scope.IgnoreCapacity {
		count = s.len
	}
	if count == 0 || step == 0 {
		e.out = append(e.out, tagPrivate) // it has no memory to share
	} else if !e.enter(region{kind: reflect.Slice, at: s.data, typ: elem.typ, len: s.len, cap: s.cap, size: uintptr(s.cap) * step, hidden: elem.hidden}) {
		return
	}
	e.number(s.len)
	e.number(count)
	if elem.plain() {
		e.out = append(e.out, unsafe.Slice((*byte)(s.data), uintptr(count)*step)...)
		return
	}
	for i := range uintptr(count) {
		e.value(elem, unsafe.Add(s.data, i*step))
	}
}

// function writes a func, which points to the address of its code and then to what it
// captures. The types of those are not known, unless it is a method of a pointer.
func (e *Encoder) function(typ reflect.Type, closure unsafe.Pointer) {
	name := runtime.FuncForPC(*(*uintptr)(closure)).Name()
	if strings.HasSuffix(name, "-fm") && strings.Contains(name, ".(*") {
		e.out = append(e.out, tagPrivate)
		e.methods = append(e.methods, method{(*[2]unsafe.Pointer)(closure)[1], e.field()})
		if strings.Contains(name, "[...]") {
			// All instances of a generic type have one name, but each has code of its own.
			// Its distance from other code is the same in every process of one binary.
			name += fmt.Sprint(int64(*(*uintptr)(closure) - reflect.ValueOf(Mutable).Pointer()))
		}
	} else if !e.enter(region{kind: reflect.Func, at: closure, typ: typ}) {
		return
	}
	e.text(name)
}

// dynamic writes the content of an interface.
func (e *Encoder) dynamic(v reflect.Value, hidden paths) {
	if !v.IsValid() {
		e.number(0)
		return
	}
	p := view{v.Type(), hidden}.plan()
	e.text(p.name)
	if v.Kind() != reflect.Pointer {
		e.value(p, address(addressable(v)))
	} else if v.IsNil() {
		e.number(0)
	} else {
		e.pointer(p.parts[0].elem, v.UnsafePointer())
	}
}

// entries writes a map in the order of its keys' encodings. Keys that are alike, as
// pointers and NaNs can be, go in the order of their values.
func (e *Encoder) entries(p *part, m reflect.Value) {
	e.number(m.Len())
	if m.Len() == 0 {
		return
	} else if m.Len() == 1 {
		e.onlyEntry(p, m)
		return
	}
	type entry struct {
		order      []byte
		key, value reflect.Value
	}
	entries := make([]entry, 0, 4)
	for it := m.MapRange(); it.Next(); {
		key, value := reflect.New(p.key.typ).Elem(), reflect.New(p.elem.typ).Elem()
		key.SetIterKey(it)
		value.SetIterValue(it)
		entries = append(entries, entry{e.preview(p.key, key), key, value})
	}
	slices.SortFunc(entries, func(a, b entry) int {
		if order := bytes.Compare(a.order, b.order); order != 0 {
			return order
		}
		return bytes.Compare(e.preview(p.elem, a.value), e.preview(p.elem, b.value))
	})
	for _, entry := range entries {
		e.value(p.key, address(entry.key))
		e.value(p.elem, address(entry.value))
	}
}

// preview returns what would be written if v came next.
func (e *Encoder) preview(p *plan, v reflect.Value) []byte {
	start, regions, methods, labels := len(e.out), len(e.regions), len(e.methods), len(e.labels)
	e.value(p, address(v))
	written := bytes.Clone(e.out[start:])
	e.out, e.regions, e.methods, e.labels = e.out[:start], e.regions[:regions], e.methods[:methods], e.labels[:labels]
	return written
}

// onlyEntry writes the same as entries does, without allocating.
func (e *Encoder) onlyEntry(p *part, m reflect.Value) {
	holder := e.holders[p]
	if e.holders[p] = [2]reflect.Value{}; !holder[0].IsValid() { // the value may hold another such map
		holder = [2]reflect.Value{reflect.New(p.key.typ).Elem(), reflect.New(p.elem.typ).Elem()}
	}
	var it reflect.MapIter
	it.Reset(m)
	it.Next()
	holder[0].SetIterKey(&it)
	holder[1].SetIterValue(&it)
	e.value(p.key, address(holder[0]))
	e.value(p.elem, address(holder[1]))
	e.holders[p] = holder
}
