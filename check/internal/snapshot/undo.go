package snapshot

import (
	"reflect"
	"slices"
	"unsafe"
)

// Mark remembers the memory that a value occupies, so that changes to it can be
// noticed and undone in place. That is several times faster than making a copy
// for each change. Fields that are not compared are put back too, but not what
// they point to. The zero Mark is ready to be Set.
type Mark struct {
	blocks []block
	maps   []markedMap
	// spares has what earlier calls of Set allocated, to be used again.
	spares map[*plan]*spares
}

// block is what a pointer points to, or an element of a slice.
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
}

type spares struct {
	values []reflect.Value
	used   int
}

// Set marks all that can be reached from pointer. It reports false if that holds
// a func or a channel, behind which a change would go unnoticed.
func (m *Mark) Set(pointer any) bool {
	if m.spares == nil {
		m.spares = map[*plan]*spares{}
	}
	for _, s := range m.spares {
		s.used = 0
	}
	m.blocks, m.maps = m.blocks[:0], m.maps[:0]
	v := reflect.ValueOf(pointer)
	return m.block(planOf(v.Type().Elem()), v.UnsafePointer())
}

// spare returns a variable of the plan's type.
func (m *Mark) spare(p *plan) reflect.Value {
	s := m.spares[p]
	if s == nil {
		s = new(spares)
		m.spares[p] = s
	}
	if s.used++; s.used > len(s.values) {
		s.values = append(s.values, reflect.New(p.typ).Elem())
	}
	return s.values[s.used-1]
}

func (m *Mark) block(p *plan, at unsafe.Pointer) bool {
	if slices.ContainsFunc(m.blocks, func(b block) bool { return b.live == at && b.plan.typ == p.typ }) {
		return true
	}
	b := block{p, at, address(m.spare(p)), p.typ.Size()}
	b.copy(b.saved, b.live)
	m.blocks = append(m.blocks, b)
	return m.follow(p, at)
}

// copy goes through reflect, so that the garbage collector sees the pointers move.
func (b *block) copy(to, from unsafe.Pointer) { b.plan.pointer.at(to).Set(b.plan.pointer.at(from)) }

// follow marks what the value at base refers to.
func (m *Mark) follow(p *plan, base unsafe.Pointer) bool {
	ok := true
	for part, at := range p.references(base) {
		switch part.kind {
		case reflect.Pointer:
			ok = ok && m.block(part.elem, *(*unsafe.Pointer)(at))
		case reflect.Slice:
			s := (*sliceHeader)(at)
			for i := range uintptr(s.len) {
				ok = ok && m.block(part.elem, unsafe.Add(s.data, i*part.elem.typ.Size()))
			}
		case reflect.Map:
			ok = ok && m.entries(part, reflect.ValueOf(part.value(at).Interface()))
		case reflect.Interface:
			content := addressable(part.value(at).Elem())
			ok = ok && m.follow(planOf(content.Type()), address(content))
		default:
			return false
		}
	}
	return ok
}

func (m *Mark) entries(p *part, live reflect.Value) bool {
	if slices.ContainsFunc(m.maps, func(old markedMap) bool { return old.live.UnsafePointer() == live.UnsafePointer() }) {
		return true
	}
	marked := markedMap{live, make([]reflect.Value, 0, 2*live.Len()), m.spare(p.elem)}
	for it := live.MapRange(); it.Next(); {
		key, value := m.spare(p.key), m.spare(p.elem)
		key.SetIterKey(it)
		value.SetIterValue(it)
		marked.entries = append(marked.entries, key, value)
	}
	m.maps = append(m.maps, marked)
	ok := true
	for entry := range slices.Chunk(marked.entries, 2) {
		ok = ok && m.follow(p.key, address(entry[0])) && m.follow(p.elem, address(entry[1]))
	}
	return ok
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
