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
	object := &sharedObject{field: r.field}
	switch r.kind {
	case reflect.Pointer, reflect.Slice:
		object.value = reflect.SliceAt(r.typ, r.at, r.cap).Interface()
	default: // a map or a func is nothing but its pointer
		object.value = reflect.NewAt(r.typ, unsafe.Pointer(&r.at)).Elem().Interface()
	}
	object.content = Sum(object.value)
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
			if Sum(object.value) != object.content {
				return object.field
			}
		}
	}
	return ""
}

// Strangers appends the pointers and funcs, in the value last encoded, that are not known
// to be shared and that lie outside own, which may be nil. Each is either new or shared.
func (e *Encoder) Strangers(list []unsafe.Pointer, own *Mark) []unsafe.Pointer {
	for i := range e.regions {
		if r := &e.regions[i]; !r.shared && (r.kind == reflect.Pointer || r.kind == reflect.Func) && (own == nil || !own.Holds(r.at)) {
			list = append(list, r.at)
		}
	}
	return list
}

// HasStrangers reports whether v holds any pointer or func that is not known to be shared.
func (s *Scope) HasStrangers(v any) bool {
	e := s.NewEncoder()
	e.encode(v)
	return e.Strangers(nil, nil) != nil
}

// Closure names a func, in the value last encoded, that is not known to be shared. If
// the scope has learned what there is to learn, that func captures variables.
func (e *Encoder) Closure() (field string) {
	for i := range e.regions {
		if r := &e.regions[i]; r.kind == reflect.Func && !r.shared {
			return r.field
		}
	}
	return ""
}
