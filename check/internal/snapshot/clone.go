package snapshot

import (
	"reflect"
	"unsafe"
)

// Clone returns a deep copy of v, in which pointers are shared as they are in v.
//
// It reports false if v holds a func or a channel: a closure would go on using
// the original. Such a value has to be rebuilt from its inputs. Clone cannot
// see two slices or maps that share their storage, nor a pointer into a slice,
// so a search also compares copies with rebuilds.
func Clone[T any](v T) (T, bool) {
	c := copier{ok: true}
	c.unshare(planOf(reflect.TypeFor[T]()), unsafe.Pointer(&v))
	return v, c.ok
}

type copier struct {
	originals []target
	copies    []unsafe.Pointer
	ok        bool
}

// unshare turns the shallow copy at base into a deep one.
func (c *copier) unshare(p *plan, base unsafe.Pointer) {
	for part, at := range p.references(base) {
		switch part.kind {
		case reflect.Pointer:
			*(*unsafe.Pointer)(at) = c.pointer(part.elem, *(*unsafe.Pointer)(at))
		case reflect.Slice:
			c.slice(part, at)
		case reflect.Map:
			c.entries(part, part.value(at))
		case reflect.Interface:
			holder := part.value(at)
			content := addressable(holder.Elem())
			c.unshare(planOf(content.Type()), address(content))
			holder.Set(content)
		default:
			c.ok = false
		}
	}
}

// pointer returns the copy of what original points to, which may be a field of
// something that was copied before.
func (c *copier) pointer(elem *plan, original unsafe.Pointer) unsafe.Pointer {
	for i, old := range c.originals {
		offset := uintptr(original) - uintptr(old.at)
		if offset < old.typ.Size() && offset+elem.typ.Size() <= old.typ.Size() {
			return unsafe.Add(c.copies[i], offset)
		}
		if uintptr(old.at)-uintptr(original) < elem.typ.Size() {
			c.ok = false // a part was copied before the whole
		}
	}
	duplicate := address(addressable(reflect.NewAt(elem.typ, original).Elem()))
	c.originals, c.copies = append(c.originals, target{original, elem.typ}), append(c.copies, duplicate)
	c.unshare(elem, duplicate)
	return duplicate
}

func (c *copier) slice(p *part, at unsafe.Pointer) {
	header := (*sliceHeader)(at)
	if header.len == 0 {
		header.cap = 0
		return
	}
	duplicate := reflect.MakeSlice(p.typ, header.len, header.len)
	reflect.Copy(duplicate, p.value(at))
	header.data, header.cap = duplicate.UnsafePointer(), header.len
	for i := range uintptr(header.len) {
		c.unshare(p.elem, unsafe.Add(header.data, i*p.elem.typ.Size()))
	}
}

func (c *copier) entries(p *part, m reflect.Value) {
	duplicate := reflect.MakeMapWithSize(p.typ, m.Len())
	if m.Len() > 0 {
		key, value := reflect.New(p.key.typ).Elem(), reflect.New(p.elem.typ).Elem()
		for it := m.MapRange(); it.Next(); {
			key.SetIterKey(it)
			value.SetIterValue(it)
			c.unshare(p.key, address(key))
			c.unshare(p.elem, address(value))
			duplicate.SetMapIndex(key, value)
		}
	}
	m.Set(duplicate)
}
