// Package snapshot compares, restores and copies any Go value by reflection, so that
// the code being checked needs no methods for it, and a field added to that code
// cannot be left out by mistake.
//
// A key (key.go) holds all that a program could learn from a value. A node is never
// copied, since a copy would have to share memory just as the original does: a [Mark]
// puts its own memory back instead. Only messages and events are copied (clone.go).
//
// Each type is compiled once into a plan of offsets, which is several times
// faster than walking reflect.Values and can reach unexported fields.
package snapshot

import (
	"fmt"
	"iter"
	"reflect"
	"slices"
	"strings"
	"sync"
	"unsafe"
)

// plan is the layout of a type, with its structs and arrays flattened.
type plan struct {
	typ     reflect.Type
	pointer pointerType
	// name is different for each type, even for two that are declared alike.
	name string
	// hidden is what the way to this value leaves out of it.
	hidden paths
	// fields are the pieces that are compared. Parts are the same with adjacent plain
	// bytes joined, and deep are those that a shallow copy would share.
	fields, parts, deep []part
}

// part is a piece of a value. Its kind is Uint8 for any run of plain bytes.
type part struct {
	kind         reflect.Kind
	offset, size uintptr
	typ          reflect.Type
	pointer      pointerType
	key, elem    *plan
	// path leads to the part from the plan's type, as in ".disk.votes".
	path string
}

var (
	plans     sync.Map // view.key to finished *plan
	compiling sync.Mutex
	// namesakes and ignored are guarded by compiling.
	namesakes = map[string][]reflect.Type{}
	ignored   = map[reflect.Type]paths{}
)

// view is a type as it is seen in one place, where [Ignore] may hide some of its fields.
type view struct {
	typ    reflect.Type
	hidden paths
}

// key spares the usual view an allocation.
func (v view) key() any {
	if v.hidden == "" {
		return v.typ
	}
	return v
}

func planOf(typ reflect.Type) *plan { return view{typ: typ}.plan() }

func (v view) plan() *plan {
	if p, ok := plans.Load(v.key()); ok {
		return p.(*plan)
	}
	compiling.Lock()
	defer compiling.Unlock()
	started := compiler{}
	p := started.compile(v)
	for v, p := range started {
		plans.Store(v.key(), p)
	}
	return p
}

// compiler holds the plans under way, so that a recursive type finds its own.
type compiler map[view]*plan

func (c compiler) compile(v view) *plan {
	if p, ok := c[v]; ok {
		return p
	}
	p := &plan{typ: v.typ, pointer: pointerTo(v.typ), name: uniqueName(v.typ), hidden: v.hidden}
	c[v] = p
	c.flatten(p, v.typ, v.hidden, 0, "")
	return p
}

func uniqueName(typ reflect.Type) string {
	name := typ.String()
	if !slices.Contains(namesakes[name], typ) {
		namesakes[name] = append(namesakes[name], typ)
	}
	return name + strings.Repeat("'", slices.Index(namesakes[name], typ))
}

func (c compiler) flatten(p *plan, typ reflect.Type, hidden paths, offset uintptr, path string) {
	hidden = hidden.with(ignored[typ])
	next := part{kind: typ.Kind(), offset: offset, size: typ.Size(), typ: typ, path: path}
	switch typ.Kind() {
	case reflect.Struct:
		for field := range typ.Fields() {
			if within, compared := hidden.enter(field); compared {
				c.flatten(p, field.Type, within, offset+field.Offset, path+"."+field.Name)
			}
		}
	case reflect.Array:
		for i := range uintptr(typ.Len()) {
			c.flatten(p, typ.Elem(), hidden, offset+i*typ.Elem().Size(), path)
		}
	case reflect.String:
		p.add(next)
	case reflect.Map:
		next.key = c.compile(view{typ: typ.Key()})
		fallthrough
	case reflect.Pointer, reflect.Slice:
		next.elem = c.compile(view{typ.Elem(), hidden})
		fallthrough
	case reflect.Interface, reflect.Func, reflect.Chan, reflect.UnsafePointer:
		next.pointer = pointerTo(typ)
		p.add(next)
		p.deep = append(p.deep, next)
	default:
		next.kind = reflect.Uint8
		p.add(next)
	}
}

func (p *plan) add(next part) {
	p.fields = append(p.fields, next)
	if n := len(p.parts); n > 0 && next.kind == reflect.Uint8 {
		if last := &p.parts[n-1]; last.kind == reflect.Uint8 && last.offset+last.size == next.offset {
			last.size += next.size
			return
		}
	}
	p.parts = append(p.parts, next)
}

// plain reports whether every byte of the type is compared as it is.
func (p *plan) plain() bool {
	return len(p.parts) == 1 && p.parts[0].kind == reflect.Uint8 && p.parts[0].size == p.typ.Size()
}

// paths is a set of dotted paths to fields, sorted and parted by spaces.
type paths string

func (p paths) with(more paths) paths {
	if more == "" {
		return p
	}
	return paths(strings.Join(slices.Compact(slices.Sorted(strings.FieldsSeq(string(p+" "+more)))), " "))
}

// enter returns the paths that go on within a field, or false if the field itself is left out.
func (p paths) enter(field reflect.StructField) (within paths, compared bool) {
	for path := range strings.FieldsSeq(string(p)) {
		if path == field.Name {
			return "", false
		} else if rest, ok := strings.CutPrefix(path, field.Name+"."); ok {
			within = within.with(paths(rest))
		}
	}
	return within, field.Tag.Get("check") != "-"
}

// Ignore treats the field at the end of a dotted path from root as if it were tagged
// `check:"-"`. The same field of a struct that is reached another way still counts.
func Ignore(root reflect.Type, path string) error {
	for root.Kind() == reflect.Pointer {
		root = root.Elem()
	}
	typ := root
	for name := range strings.SplitSeq(path, ".") {
		for kind := typ.Kind(); kind == reflect.Pointer || kind == reflect.Slice || kind == reflect.Map; kind = typ.Kind() {
			typ = typ.Elem()
		}
		if typ.Kind() != reflect.Struct {
			return fmt.Errorf("%v is not a struct, so it has no field %q", typ, name)
		}
		field, ok := typ.FieldByName(name)
		if !ok || len(field.Index) > 1 {
			return fmt.Errorf("%v has no field %q", typ, name)
		}
		typ = field.Type
	}
	compiling.Lock()
	defer compiling.Unlock()
	ignored[root] = ignored[root].with(paths(path))
	plans.Clear()
	return nil
}

// references yields each deep part of the value at base that is not nil, with its address.
func (p *plan) references(base unsafe.Pointer) iter.Seq2[*part, unsafe.Pointer] {
	return func(yield func(*part, unsafe.Pointer) bool) {
		for i := range p.deep {
			at := unsafe.Add(base, p.deep[i].offset)
			isNil := *(*unsafe.Pointer)(at) == nil // the first word of each of these kinds
			if !isNil && !yield(&p.deep[i], at) {
				return
			}
		}
	}
}

// value returns the part, which lies at address at, as a settable value.
func (p *part) value(at unsafe.Pointer) reflect.Value { return p.pointer.at(at) }

// pointerType is a nil pointer to some type. It does what reflect.NewAt does,
// without looking up the pointer's type each time.
type pointerType struct{ nil any }

func pointerTo(typ reflect.Type) pointerType {
	return pointerType{reflect.Zero(reflect.PointerTo(typ)).Interface()}
}

func (p pointerType) at(address unsafe.Pointer) reflect.Value {
	(*[2]unsafe.Pointer)(unsafe.Pointer(&p.nil))[1] = address // an interface is a type and then a pointer
	return reflect.ValueOf(p.nil).Elem()
}

// sliceHeader is how Go lays out a slice.
type sliceHeader struct {
	data     unsafe.Pointer
	len, cap int
}

// addressable returns a shallow copy of v that has an address.
func addressable(v reflect.Value) reflect.Value {
	box := reflect.New(v.Type()).Elem()
	box.Set(v)
	return box
}

func address(v reflect.Value) unsafe.Pointer { return unsafe.Pointer(v.UnsafeAddr()) }
