package wire

import (
	"encoding/binary"
	"errors"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// Tagged fields, in protobuf's wire format, are for everything that a later release may add to. A field that is zero
// is left out. A reader skips a field whose number it does not know, unless that number is Required or more.
// A number that has been released is never given another meaning.

// Number names a field within its value.
type Number = protowire.Number

// Required is the least number of a field that must be understood. A later release may write such a field only once
// the cluster map has reached its format level: see CONTRIBUTING.md.
const Required = 1000

// ErrTooNew reports a field that must be understood, and is not.
var ErrTooNew = errors.New("a later release wrote this, with a field that this release does not know; upgrade verdict")

// Fields writes or reads the fields of one value. A type lists its fields once, in a function that serves both:
//
//	func (p *Point) fields(f *wire.Fields) {
//		wire.Uint(f, 1, &p.X)
//		wire.Text(f, 2, &p.Name)
//	}
type Fields struct {
	out []byte

	// In reading, the function is called once for each field of the input.
	reading bool
	number  Number
	kind    protowire.Type
	value   []byte // well formed for its kind
	known   bool
	err     error
	content Reader // of a compact value; kept here so that each costs no allocation
}

// AppendFields appends the fields that list names.
func AppendFields(b []byte, list func(*Fields)) []byte {
	f := Fields{out: b}
	list(&f)
	return f.out
}

// DecodeFields reads all of b into the fields that list names. Nothing that it stores refers to b.
func DecodeFields(b []byte, list func(*Fields)) error {
	f := Fields{reading: true}
	for len(b) > 0 && f.err == nil {
		number, kind, tagSize := protowire.ConsumeTag(b)
		if tagSize < 0 || kind == protowire.StartGroupType {
			return ErrMalformed
		}
		size := protowire.ConsumeFieldValue(number, kind, b[tagSize:])
		if size < 0 {
			return ErrMalformed
		}
		f.number, f.kind, f.value, f.known, b = number, kind, b[tagSize:][:size], false, b[tagSize+size:]
		if list(&f); !f.known && number >= Required {
			return ErrTooNew
		}
	}
	return f.err
}

// found reports whether the field being read has this number.
func (f *Fields) found(number Number, kind protowire.Type) bool {
	if !f.reading || f.number != number {
		return false
	}
	if f.known = true; f.kind != kind {
		f.err = ErrMalformed
	}
	return f.err == nil
}

func (f *Fields) bytes() []byte {
	b, _ := protowire.ConsumeBytes(f.value)
	return b
}

// appendSized writes a field whose content is what add appends.
func (f *Fields) appendSized(number Number, add func([]byte) []byte) {
	f.out = appendSized(protowire.AppendTag(f.out, number, protowire.BytesType), add)
}

// appendSized appends what add does, behind its length.
func appendSized(b []byte, add func([]byte) []byte) []byte {
	start := len(b)
	b = add(b)
	var length [binary.MaxVarintLen64]byte
	return slices.Insert(b, start, AppendUint(length[:0], uint64(len(b)-start))...)
}

type unsigned interface{ ~uint8 | ~uint32 | ~uint64 }

// Uint lists a number.
func Uint[T unsigned](f *Fields, number Number, v *T) { UpTo(f, number, v, ^T(0)) }

// UpTo lists a number that may not exceed limit.
func UpTo[T unsigned](f *Fields, number Number, v *T, limit T) {
	if f.found(number, protowire.VarintType) {
		if read, _ := protowire.ConsumeVarint(f.value); read <= uint64(limit) {
			*v = T(read)
		} else {
			f.err = ErrMalformed
		}
	} else if !f.reading && *v != 0 {
		f.out = AppendUint(protowire.AppendTag(f.out, number, protowire.VarintType), uint64(*v))
	}
}

// Bool lists a flag.
func Bool(f *Fields, number Number, v *bool) {
	var bit uint8
	if *v {
		bit = 1
	}
	if UpTo(f, number, &bit, 1); f.reading {
		*v = bit == 1
	}
}

// Text lists a string of any bytes.
func Text[T ~string](f *Fields, number Number, v *T) {
	if f.found(number, protowire.BytesType) {
		*v = T(f.bytes())
	} else if !f.reading && *v != "" {
		f.out = AppendString(protowire.AppendTag(f.out, number, protowire.BytesType), string(*v))
	}
}

// Nested lists a value that has tagged fields of its own.
func Nested[T comparable](f *Fields, number Number, v *T, list func(*T, *Fields)) {
	var zero T
	inner := func(f *Fields) { list(v, f) }
	if f.found(number, protowire.BytesType) {
		f.err = DecodeFields(f.bytes(), inner)
	} else if !f.reading && *v != zero {
		f.appendSized(number, func(b []byte) []byte { return AppendFields(b, inner) })
	}
}

// Compact lists a value that has a fixed encoding without tags.
func Compact[T comparable](f *Fields, number Number, v *T, write func(*T, []byte) []byte, read func(*Reader) T) {
	var zero T
	if f.found(number, protowire.BytesType) {
		*v = readWhole(f, read)
	} else if !f.reading && *v != zero {
		f.appendSized(number, func(b []byte) []byte { return write(v, b) })
	}
}

// Repeated is Compact for each element of a slice.
func Repeated[T any](f *Fields, number Number, all *[]T, write func(*T, []byte) []byte, read func(*Reader) T) {
	if f.found(number, protowire.BytesType) {
		*all = append(*all, readWhole(f, read))
	} else if !f.reading {
		for i := range *all {
			f.appendSized(number, func(b []byte) []byte { return write(&(*all)[i], b) })
		}
	}
}

func readWhole[T any](f *Fields, read func(*Reader) T) T {
	f.content = NewReader(f.bytes())
	v := read(&f.content)
	f.err = f.content.Finish()
	return v
}

// AppendSizedFields is AppendFields behind a length, by which a reader knows that none is missing from the end.
func AppendSizedFields(b []byte, list func(*Fields)) []byte {
	return appendSized(b, func(b []byte) []byte { return AppendFields(b, list) })
}

// SizedFields reads what AppendSizedFields wrote. A bad length is reported by Finish.
func (r *Reader) SizedFields(list func(*Fields)) error {
	return DecodeFields(r.Bytes(), list)
}

// SkipFields is Finish for an input to which a later release may append tagged fields.
func (r *Reader) SkipFields() error {
	if r.Len() == 0 {
		return r.Finish()
	}
	return DecodeFields(r.input[r.at:], func(*Fields) {})
}
