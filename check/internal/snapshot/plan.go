// Package snapshot compares and copies any Go value by reflection, so that the
// code being checked needs no methods for it, and a field added to that code
// cannot be left out by mistake.
//
// Each type is compiled once into a plan of offsets, which is several times
// faster than walking reflect.Values and can reach unexported fields.
package snapshot

import (
	"bytes"
	"iter"
	"reflect"
	"sync"
	"unsafe"
)

// plan is the layout of a type, with its structs and arrays flattened.
type plan struct {
	typ     reflect.Type
	pointer pointerType
	// parts are the pieces that are compared, and deep those among them that a
	// shallow copy would share.
	parts, deep []part
	// mask, if the type is made of whole words, picks out its plain bytes from
	// them. Others are the parts that it leaves out.
	mask   []uint64
	others []part
}

// part is a piece of a value. Its kind is Uint8 for any run of plain bytes.
type part struct {
	kind         reflect.Kind
	offset, size uintptr
	typ          reflect.Type
	pointer      pointerType
	key, elem    *plan
}

var (
	plans     sync.Map // reflect.Type to finished *plan
	compiling sync.Mutex
)

func planOf(typ reflect.Type) *plan {
	if p, ok := plans.Load(typ); ok {
		return p.(*plan)
	}
	compiling.Lock()
	defer compiling.Unlock()
	started := compiler{}
	p := started.compile(typ)
	for typ, p := range started {
		plans.Store(typ, p)
	}
	return p
}

// compiler holds the plans under way, so that a recursive type finds its own.
type compiler map[reflect.Type]*plan

func (c compiler) compile(typ reflect.Type) *plan {
	if p, ok := c[typ]; ok {
		return p
	}
	p := &plan{typ: typ, pointer: pointerTo(typ)}
	c[typ] = p
	c.flatten(p, typ, 0)
	if typ.Align() == 8 && typ.Size() > 0 {
		p.makeMask()
	}
	return p
}

func (p *plan) makeMask() {
	p.mask = make([]uint64, p.typ.Size()/8)
	mask := unsafe.Slice((*byte)(unsafe.Pointer(&p.mask[0])), p.typ.Size())
	for _, part := range p.parts {
		if part.kind == reflect.Uint8 {
			copy(mask[part.offset:], bytes.Repeat([]byte{0xff}, int(part.size)))
		} else {
			p.others = append(p.others, part)
		}
	}
}

func (c compiler) flatten(p *plan, typ reflect.Type, offset uintptr) {
	next := part{kind: typ.Kind(), offset: offset, size: typ.Size(), typ: typ}
	switch typ.Kind() {
	case reflect.Struct:
		for i := range typ.NumField() {
			if field := typ.Field(i); field.Tag.Get("check") != "-" && !ignored[fieldOf{typ, field.Name}] {
				c.flatten(p, field.Type, offset+field.Offset)
			}
		}
	case reflect.Array:
		for i := range uintptr(typ.Len()) {
			c.flatten(p, typ.Elem(), offset+i*typ.Elem().Size())
		}
	case reflect.String:
		p.parts = append(p.parts, next)
	case reflect.Map:
		next.key = c.compile(typ.Key())
		fallthrough
	case reflect.Pointer, reflect.Slice:
		next.elem = c.compile(typ.Elem())
		fallthrough
	case reflect.Interface, reflect.Func, reflect.Chan, reflect.UnsafePointer:
		next.pointer = pointerTo(typ)
		p.parts, p.deep = append(p.parts, next), append(p.deep, next)
	default:
		p.addBytes(offset, typ.Size())
	}
}

func (p *plan) addBytes(offset, size uintptr) {
	if n := len(p.parts); n > 0 {
		if last := &p.parts[n-1]; last.kind == reflect.Uint8 && last.offset+last.size == offset {
			last.size += size
			return
		}
	}
	p.parts = append(p.parts, part{kind: reflect.Uint8, offset: offset, size: size})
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

// target identifies what a pointer points to. The type matters because a
// struct and its first field have the same address.
type target struct {
	at  unsafe.Pointer
	typ reflect.Type
}
