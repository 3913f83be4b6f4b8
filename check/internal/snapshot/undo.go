package snapshot

import (
	"maps"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"
)

// Scope knows which objects are shared: those that lie outside any one execution, such
// as a sentinel error, a table of settings or a func that captures nothing. A shared
// object is compared by identity, is never copied or undone, and must never change.
//
// Nothing in an address says who made it. But if the same steps are executed twice,
// whatever both results point to was made by neither, and [Scope.Learn] goes by that.
// The zero Scope is ready, and it is safe for concurrent use.
type Scope struct {
	// IgnoreCapacity leaves out of keys whatever lies beyond the length of a slice.
	IgnoreCapacity bool

	learning sync.Mutex
	known    atomic.Pointer[sharedObjects]
}

// sharedObjects is replaced, never changed.
type sharedObjects struct {
	byAddress map[target]*sharedObject
	inOrder   []*sharedObject
}

// target identifies what a pointer points to. The type matters because a
// struct and its first field have the same address.
type target struct {
	at  unsafe.Pointer
	typ reflect.Type
}

type sharedObject struct {
	// rank tells the object from others with the same content.
	rank    int
	field   string
	value   any
	hidden  paths
	content Hash
}

// The local time zone is loaded when it is first used, which would look like a change.
func init() { _ = time.Local.String() }

func (s *Scope) find(at unsafe.Pointer, typ reflect.Type) *sharedObject {
	if known := s.known.Load(); known != nil {
		return known.byAddress[target{at, typ}]
	}
	return nil
}

// Learn notes as shared whatever a and b both refer to. They must be the results of
// two executions that had no memory of their own in common.
func (s *Scope) Learn(a, b any) {
	first, second := s.NewEncoder(), s.NewEncoder()
	first.encodeLabelled(a)
	second.encode(b)
	s.learning.Lock()
	defer s.learning.Unlock()
	for _, r := range first.regions {
		same := func(other region) bool { return other.at == r.at && other.typ == r.typ }
		if s.find(r.at, r.typ) == nil && slices.ContainsFunc(second.regions, same) {
			s.add(r)
		}
	}
}

func (s *Scope) add(r region) {
	object := &sharedObject{field: r.field, hidden: r.hidden}
	switch r.kind {
	case reflect.Pointer:
		object.value = reflect.NewAt(r.typ, r.at).Interface()
	case reflect.Slice:
		object.value = reflect.SliceAt(r.typ, r.at, r.cap).Interface()
	default: // a map or a func is nothing but its pointer
		object.value = reflect.NewAt(r.typ, unsafe.Pointer(&r.at)).Elem().Interface()
	}
	object.content = sumWithout(object.value, object.hidden)
	next := sharedObjects{byAddress: map[target]*sharedObject{}}
	if known := s.known.Load(); known != nil {
		next = sharedObjects{maps.Clone(known.byAddress), slices.Clip(known.inOrder)}
	}
	for _, other := range next.inOrder {
		if other.content == object.content {
			object.rank++
		}
	}
	next.byAddress[target{r.at, r.typ}], next.inOrder = object, append(next.inOrder, object)
	s.known.Store(&next)
}

// mostWatched bounds the time that Changed takes. A change to a later object still
// shows as a state that cannot be reached again, with a less helpful message.
const mostWatched = 64

// Changed names a field that led to a shared object that has changed since, if any has.
func (s *Scope) Changed() (field string) {
	if known := s.known.Load(); known != nil {
		for _, object := range known.inOrder[:min(len(known.inOrder), mostWatched)] {
			if sumWithout(object.value, object.hidden) != object.content {
				return object.field
			}
		}
	}
	return ""
}

// Unknown appends the addresses, in the value last encoded, that are not known to be shared
// and that lie outside own, which may be nil. Each is either newly allocated or shared. Slices
// and maps are left out of a message, whose copy has its own wherever they came from.
func (e *Encoder) Unknown(list []unsafe.Pointer, own *Mark, message bool) []unsafe.Pointer {
	for i := range e.regions {
		r := &e.regions[i]
		if copied := message && (r.kind == reflect.Slice || r.kind == reflect.Map); !r.shared && !copied && (own == nil || !own.Holds(r.at)) {
			list = append(list, r.at)
		}
	}
	return list
}

// HasUnknown reports whether a message holds any pointer or func that is not known to be shared.
func (s *Scope) HasUnknown(message any) bool {
	e := s.NewEncoder()
	e.encode(message)
	return e.Unknown(nil, nil, true) != nil
}

// Common names a field that leads to memory which an earlier one of the values also leads to,
// and which is not known to be shared. It returns "" if there is none.
func (s *Scope) Common(values []any) (field string) {
	var earlier []region
	for _, v := range values {
		e := s.NewEncoder()
		e.encodeLabelled(v)
		for _, r := range e.regions {
			if !r.shared && slices.ContainsFunc(earlier, r.overlaps) {
				return r.field
			}
		}
		earlier = append(earlier, e.regions...)
	}
	return ""
}

// Closure names a func, in the value last encoded, that captures variables. The scope must
// have learned which funcs are shared, or plain ones are named too.
func (e *Encoder) Closure() (field string) {
	for i := range e.regions {
		if r := &e.regions[i]; r.mayCapture() {
			return r.field
		}
	}
	return ""
}

// Mark remembers the memory that a value occupies, so that changes to it can be
// noticed and undone in place, which keeps every address and all sharing as they
// were. Fields that are not compared are put back too, but not what they point to.
// The zero Mark is ready to be Set.
type Mark struct {
	scope  *Scope
	blocks []block
	maps   []markedMap
	// spares has what earlier calls of Set allocated, to be used again.
	spares map[shape]*spares
}

// block is what a pointer points to, or the storage of a slice up to its capacity.
type block struct {
	plan        *plan
	live, saved unsafe.Pointer
	size        uintptr
}

type markedMap struct {
	live reflect.Value
	// entries has each key and then its value, and now holds a value to compare.
	entries []reflect.Value
	now     reflect.Value
	// loose is set if a key can be replaced by an equal one that differs, as 0 by -0.
	loose bool
}

// shape is a number of values of one type, in a row.
type shape struct {
	plan  *plan
	count int
}

type spares struct {
	values []reflect.Value
	used   int
}

// Set marks all that can be reached from pointer, but for what scope knows to be shared.
func (m *Mark) Set(scope *Scope, pointer any) {
	if m.spares == nil {
		m.spares = map[shape]*spares{}
	}
	for _, s := range m.spares {
		s.used = 0
	}
	m.scope, m.blocks, m.maps = scope, m.blocks[:0], m.maps[:0]
	v := reflect.ValueOf(pointer)
	m.block(planOf(v.Type().Elem()), v.UnsafePointer(), 1)
}

// spare returns the first of count variables of the plan's type.
func (m *Mark) spare(p *plan, count int) reflect.Value {
	s := m.spares[shape{p, count}]
	if s == nil {
		s = new(spares)
		m.spares[shape{p, count}] = s
	}
	if s.used++; s.used > len(s.values) {
		s.values = append(s.values, reflect.MakeSlice(reflect.SliceOf(p.typ), count, count).Index(0))
	}
	return s.values[s.used-1]
}

func (m *Mark) block(p *plan, at unsafe.Pointer, count int) {
	size := uintptr(count) * p.typ.Size()
	marked := func(b block) bool { return b.live == at && b.size == size && b.plan.typ == p.typ }
	if size == 0 || slices.ContainsFunc(m.blocks, marked) || m.scope.find(at, p.typ) != nil {
		return
	}
	b := block{p, at, address(m.spare(p, count)), size}
	b.copy(b.saved, b.live)
	m.blocks = append(m.blocks, b)
	for offset := uintptr(0); offset < size && len(p.deep) > 0; offset += p.typ.Size() {
		m.follow(p, unsafe.Add(at, offset))
	}
}

// copy goes through reflect, so that the garbage collector sees the pointers move.
func (b *block) copy(to, from unsafe.Pointer) {
	if b.plan.plain() {
		copy(unsafe.Slice((*byte)(to), b.size), unsafe.Slice((*byte)(from), b.size))
		return
	}
	for offset := uintptr(0); offset < b.size; offset += b.plan.typ.Size() {
		b.plan.pointer.at(unsafe.Add(to, offset)).Set(b.plan.pointer.at(unsafe.Add(from, offset)))
	}
}

// follow marks what the value at base refers to.
func (m *Mark) follow(p *plan, base unsafe.Pointer) {
	for part, at := range p.references(base) {
		switch part.kind {
		case reflect.Pointer:
			m.block(part.elem, *(*unsafe.Pointer)(at), 1)
		case reflect.Slice:
			m.block(part.elem, (*sliceHeader)(at).data, (*sliceHeader)(at).cap)
		case reflect.Map:
			m.entries(part, reflect.ValueOf(part.value(at).Interface()))
		case reflect.Interface:
			content := addressable(part.value(at).Elem())
			m.follow(planOf(content.Type()), address(content))
		}
	}
}

func (m *Mark) entries(p *part, live reflect.Value) {
	marked := func(old markedMap) bool { return old.live.UnsafePointer() == live.UnsafePointer() }
	if slices.ContainsFunc(m.maps, marked) || m.scope.find(live.UnsafePointer(), p.typ) != nil {
		return
	}
	saved := markedMap{live, make([]reflect.Value, 0, 2*live.Len()), m.spare(p.elem, 1), slices.ContainsFunc(p.key.fields, mayHoldFloat)}
	for it := live.MapRange(); it.Next(); {
		key, value := m.spare(p.key, 1), m.spare(p.elem, 1)
		key.SetIterKey(it)
		value.SetIterValue(it)
		saved.entries = append(saved.entries, key, value)
	}
	m.maps = append(m.maps, saved)
	for entry := range slices.Chunk(saved.entries, 2) {
		m.follow(p.key, address(entry[0]))
		m.follow(p.elem, address(entry[1]))
	}
}

func mayHoldFloat(p part) bool {
	kind := p.typ.Kind()
	return kind >= reflect.Float32 && kind <= reflect.Complex128 || kind == reflect.Interface
}

// Holds reports whether an address lies in the marked memory.
func (m *Mark) Holds(at unsafe.Pointer) bool {
	return slices.ContainsFunc(m.blocks, func(b block) bool { return uintptr(at)-uintptr(b.live) < b.size }) ||
		slices.ContainsFunc(m.maps, func(marked markedMap) bool { return marked.live.UnsafePointer() == at })
}

// Touched reports whether any of the marked memory differs. If not, the value
// has the key that it had.
func (m *Mark) Touched() bool {
	return slices.ContainsFunc(m.blocks, block.touched) || slices.ContainsFunc(m.maps, markedMap.touched)
}

// Undo puts the value back as it was when it was marked.
func (m *Mark) Undo() {
	for _, b := range m.blocks {
		if b.touched() {
			b.copy(b.live, b.saved)
		}
	}
	for _, marked := range m.maps {
		if marked.touched() {
			marked.live.Clear()
			for entry := range slices.Chunk(marked.entries, 2) {
				marked.live.SetMapIndex(entry[0], entry[1])
			}
		}
	}
}

func (b block) touched() bool { return differ(b.live, b.saved, b.size) }

func (m markedMap) touched() bool {
	if 2*m.live.Len() != len(m.entries) {
		return true
	}
	if m.loose && len(m.entries) > 0 {
		return true
	}
	for entry := range slices.Chunk(m.entries, 2) {
		value := m.live.MapIndex(entry[0])
		if !value.IsValid() {
			return true
		}
		if m.now.Set(value); differ(address(m.now), address(entry[1]), m.now.Type().Size()) {
			return true
		}
	}
	return false
}

func differ(a, b unsafe.Pointer, size uintptr) bool {
	return unsafe.String((*byte)(a), size) != unsafe.String((*byte)(b), size)
}
