package failstop

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2"
)

// Fatalf is for Pebble's logger. Pebble calls it for a broken invariant, and expects the process to end: if the call
// returned, Pebble might hang or loop with its locks held. So Fatalf notes the damage for the next start, and exits.
//
// It returns only if the fuse had blown already, since the store is then being closed, and neither writes nor believes
// anything. For example, Pebble reports a table of the wrong size as a background error, and then again here.
func (f *Fuse) Fatalf(format string, args ...any) {
	if f.Err() != nil {
		return
	}
	f.Blow(fmt.Errorf("%w: %s", ErrDamaged, fmt.Sprintf(format, args...)))
	pebble.DefaultLogger.Fatalf("%v; start the node again", f.Err())
}
