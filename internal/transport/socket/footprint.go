package socket

import (
	"crypto/tls"
	"net"
	"reflect"
	"unsafe"
)

// A footprint is the memory that a connection's reader uses for each input. That of a quiet connection has left the processor's
// caches by the next, and each object is found only through the one before. So a loop first reads all of it at once, for all the
// connections of a round, and the waits overlap.
type footprint struct {
	objects [14]unsafe.Pointer
	sizes   [14]uint16
	count   int
}

// Uses adds to the connection's footprint what some pointers point to. It must be called before the first Rest.
func (c *Conn) Uses(pointers ...any) {
	for _, p := range pointers {
		c.footprint.add(reflect.ValueOf(p))
	}
}

// UsesTop adds the connection above any TLS, with its keys. It knows crypto/tls's private fields, and finds less if those change.
func (c *Conn) UsesTop(top net.Conn) {
	if secured, ok := top.(*tls.Conn); ok {
		fields := c.footprint.add(reflect.ValueOf(secured))
		for _, half := range []string{"in", "out"} {
			c.footprint.add(field(c.footprint.add(field(field(fields, half), "cipher")), "aead"))
		}
	}
}

func field(of reflect.Value, name string) reflect.Value {
	if of.Kind() != reflect.Struct {
		return reflect.Value{}
	}
	return of.FieldByName(name)
}

// add returns the object, or nothing if v is no pointer to one.
func (f *footprint) add(v reflect.Value) reflect.Value {
	if v.Kind() == reflect.Interface {
		v = v.Elem()
	}
	if v.Kind() != reflect.Pointer || v.IsNil() || f.count == len(f.objects) {
		return reflect.Value{}
	}
	f.objects[f.count], f.sizes[f.count] = v.UnsafePointer(), uint16(v.Type().Elem().Size())
	f.count++
	return v.Elem()
}

// touch reads a byte of each cache line. Others may write them meanwhile, since the result means nothing.
//
//go:norace
//go:noinline
func (f *footprint) touch() (sum byte) {
	const line = 64
	for i, object := range f.objects[:f.count] {
		size := uintptr(f.sizes[i])
		for at := uintptr(0); at+1 < size+line && size > 0; at += line {
			sum += *(*byte)(unsafe.Add(object, min(at, size-1)))
		}
	}
	return sum
}
