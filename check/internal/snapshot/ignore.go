package snapshot

import (
	"fmt"
	"reflect"
	"strings"
)

type fieldOf struct {
	owner reflect.Type
	name  string
}

// ignored is guarded by compiling.
var ignored = map[fieldOf]bool{}

// Ignore treats the field at the end of a dotted path from typ as if it were
// tagged `check:"-"`, wherever its struct occurs.
func Ignore(typ reflect.Type, path string) error {
	var last fieldOf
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
		last, typ = fieldOf{typ, name}, field.Type
	}
	compiling.Lock()
	defer compiling.Unlock()
	ignored[last] = true
	plans.Clear()
	return nil
}
