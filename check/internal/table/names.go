package table

import "sync"

// AddName puts a name in a set that mostly has it already.
func AddName(names *sync.Map, name string) {
	if _, known := names.Load(name); !known {
		names.Store(name, true)
	}
}

// Names returns the names that were added to a set.
func Names(names *sync.Map) map[string]bool {
	all := map[string]bool{}
	for name := range names.Range {
		all[name.(string)] = true
	}
	return all
}
