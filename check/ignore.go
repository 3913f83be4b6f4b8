package check

import (
	"reflect"

	"github.com/verdict-project/verdict/check/internal/snapshot"
)

// Ignore leaves fields of a type that you cannot edit out of every comparison of
// states, as the tag `check:"-"` does in your own. It suits loggers, statistics,
// and random numbers that nothing in the scenario looks at. Ignoring a field
// that does affect a handler makes a search miss runs.
//
// Each path leads from T through exported or unexported fields, as in
// "log.stats". Call Ignore before any search. It panics if a field does not
// exist, so that a new version of a library cannot silently undo it.
func Ignore[T any](paths ...string) {
	for _, path := range paths {
		if err := snapshot.Ignore(reflect.TypeFor[T](), path); err != nil {
			panic("check.Ignore: " + err.Error())
		}
	}
}
