package snapshot

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"unsafe"
)

// Clone returns a deep copy of v, such as a network would deliver: each slice has storage
// of its own, with no capacity to spare. Nil stays nil, a pointer to what scope knows to
// be shared stays as it is, and a pointer or map that occurs twice is copied once.
func Clone[T any](scope *Scope, v T) T {
	c := copier{scope: scope}
	c.unshare(planOf(reflect.TypeFor[T]()), unsafe.Pointer(&v))
	return v
}

// CloneValues returns a copy of v in which each map and slice has storage of its own, and every
// pointer stays as it is. A map or slice that occurs twice is copied once.
func CloneValues[T any](v T) T {
	c := copier{keepPointers: true}
	c.unshare(planOf(reflect.TypeFor[T]()), unsafe.Pointer(&v))
	return v
}

// Mutable reports whether v refers to any memory that its holder could change.
func Mutable(v any) bool { return v != nil && len(planOf(reflect.TypeOf(v)).deep) > 0 }

type copier struct {
	scope        *Scope
	keepPointers bool
	copies       []copied
}

type copied struct {
	kind     reflect.Kind
	original target
	len      int
	copy     unsafe.Pointer
}

// unshare turns the shallow copy at base into a deep one.
func (c *copier) unshare(p *plan, base unsafe.Pointer) {
	for i := range p.parts {
		part := &p.parts[i]
		at := unsafe.Add(base, part.offset)
		switch {
		case part.kind == reflect.Uint8:
		case part.kind == reflect.String: // it may lie in a strings.Builder, which undoing overwrites
			*(*string)(at) = strings.Clone(*(*string)(at))
		case *(*unsafe.Pointer)(at) == nil:
		case part.kind == reflect.Pointer:
			c.pointer(part.elem, (*unsafe.Pointer)(at))
		case part.kind == reflect.Slice:
			c.slice(part, at)
		case part.kind == reflect.Map:
			c.entries(part, at)
		case part.kind == reflect.Interface:
			holder := part.value(at)
			content := addressable(holder.Elem())
			c.unshare(planOf(content.Type()), address(content))
			holder.Set(content)
		}
	}
}

// redirect points to the copy of something, if it has one.
func (c *copier) redirect(kind reflect.Kind, pointer *unsafe.Pointer, typ reflect.Type, len int) bool {
	for _, old := range c.copies {
		if old.kind == kind && old.original == (target{*pointer, typ}) && old.len == len {
			*pointer = old.copy
			return true
		}
	}
	return false
}

func (c *copier) pointer(elem *plan, pointer *unsafe.Pointer) {
	if c.keepPointers || c.scope.find(*pointer, elem.typ) != nil || c.redirect(reflect.Pointer, pointer, elem.typ, 1) {
		return
	}
	duplicate := address(addressable(elem.pointer.at(*pointer)))
	c.copies, *pointer = append(c.copies, copied{reflect.Pointer, target{*pointer, elem.typ}, 1, duplicate}), duplicate
	c.unshare(elem, duplicate)
}

func (c *copier) slice(p *part, at unsafe.Pointer) {
	header := (*sliceHeader)(at)
	if header.cap = header.len; c.redirect(reflect.Slice, &header.data, p.typ, header.len) {
		return
	}
	duplicate := reflect.MakeSlice(p.typ, header.len, header.len)
	reflect.Copy(duplicate, p.value(at))
	// For a network, the copy is remembered only while it is being made, in case the slice holds itself.
	own := len(c.copies)
	c.copies = append(c.copies, copied{reflect.Slice, target{header.data, p.typ}, header.len, duplicate.UnsafePointer()})
	header.data = duplicate.UnsafePointer()
	for i := 0; i < header.len && !p.elem.plain(); i++ {
		c.unshare(p.elem, unsafe.Add(header.data, uintptr(i)*p.elem.typ.Size()))
	}
	if !c.keepPointers {
		c.copies = slices.Delete(c.copies, own, own+1)
	}
}

func (c *copier) entries(p *part, at unsafe.Pointer) {
	if c.redirect(reflect.Map, (*unsafe.Pointer)(at), p.typ, 0) {
		return
	}
	m := p.value(at)
	duplicate := reflect.MakeMapWithSize(p.typ, m.Len())
	c.copies = append(c.copies, copied{reflect.Map, target{m.UnsafePointer(), p.typ}, 0, duplicate.UnsafePointer()})
	key, value := reflect.New(p.key.typ).Elem(), reflect.New(p.elem.typ).Elem()
	for it := m.MapRange(); it.Next(); {
		key.SetIterKey(it)
		value.SetIterValue(it)
		c.unshare(p.key, address(key))
		c.unshare(p.elem, address(value))
		duplicate.SetMapIndex(key, value)
	}
	m.Set(duplicate)
}

// Text is like fmt's %+v, but tells more values apart and is the same in every run. It
// follows pointers, writes nil for a nil slice or map, leaves out the fields that are not
// compared, and names the type of what an interface holds, unless that is a string.
func Text(v any) string { return text(reflect.ValueOf(&v).Elem(), "", nil) }

// text is given the addresses that lead to v, so as to stop at a cycle.
func text(v reflect.Value, hidden paths, within []unsafe.Pointer) string {
	switch v.Kind() {
	case reflect.Pointer, reflect.Slice, reflect.Map:
		if v.IsNil() && !printsItself(v) {
			return "nil"
		} else if slices.Contains(within, v.UnsafePointer()) && v.Kind() != reflect.Slice || len(within) > deepestText {
			return "..."
		}
		within = append(within, v.UnsafePointer())
	}
	if printsItself(v) {
		return fmt.Sprintf("%+v", v)
	}
	compiling.Lock()
	hidden = hidden.with(ignored[v.Type()])
	compiling.Unlock()
	var pieces []string
	switch v.Kind() {
	case reflect.Interface:
		return dynamicText(v.Elem(), within)
	case reflect.Pointer:
		return "&" + text(v.Elem(), hidden, within)
	case reflect.Func:
		return "func"
	case reflect.Struct:
		for field, value := range v.Fields() {
			if deeper, shown := hidden.enter(field); shown {
				pieces = append(pieces, field.Name+":"+text(value, deeper, within))
			}
		}
		return "{" + strings.Join(pieces, " ") + "}"
	case reflect.Slice, reflect.Array:
		for i := range v.Len() {
			pieces = append(pieces, text(v.Index(i), hidden, within))
		}
		return "[" + strings.Join(pieces, " ") + "]"
	case reflect.Map:
		for key, value := range v.Seq2() {
			pieces = append(pieces, text(key, "", within)+":"+text(value, hidden, within))
		}
		slices.Sort(pieces)
		return "map[" + strings.Join(pieces, " ") + "]"
	}
	return fmt.Sprintf("%+v", v)
}

// deepestText ends the text of a slice that holds itself.
const deepestText = 32

func dynamicText(v reflect.Value, within []unsafe.Pointer) string {
	if !v.IsValid() {
		return "<nil>"
	}
	content, typ := text(v, "", within), v.Type()
	switch {
	case printsItself(v) || v.Kind() == reflect.String || typ.PkgPath() == "" && v.Kind() != reflect.Pointer:
		return content
	case v.Kind() == reflect.Struct:
		return typ.Name() + content
	case v.Kind() == reflect.Pointer && !v.IsNil() && typ.Elem().Kind() == reflect.Struct:
		return "&" + typ.Elem().Name() + strings.TrimPrefix(content, "&")
	}
	return cmp.Or(typ.Name(), typ.String()) + "(" + content + ")"
}

func printsItself(v reflect.Value) bool {
	if v.Kind() == reflect.Interface || !v.CanInterface() {
		return false
	}
	switch v.Interface().(type) {
	case fmt.Formatter, fmt.Stringer, error:
		return true
	}
	return false
}
