package admin

import (
	"cmp"
	"io"
	"maps"
	"slices"

	"github.com/verdict-project/verdict/internal/core/once"
)

// A claim or a release of once means something only after the records before it. In a log that has gone another way in this cluster,
// a release would free another caller's run, and a claim would displace that run, or wait for an end that never comes.
//
// So such a record is proposed only once the input's earlier records of its log are known to be the cluster's, and a log stops at
// its first conflict. Callers may use the name meanwhile, since whatever they add is such a conflict. An outcome needs no such order:
// it is true of any history, and lets nobody run or wait.

// followers holds the records that must wait for those before them. Their lines are spooled, and only their places are in memory.
type followers struct {
	lines   spool
	spooled io.ReaderAt // once the input has ended
	byName  map[string][]follower
	// leftOut has the slots of those that follow a conflict.
	leftOut []string
}

type follower struct {
	number, position int // in its log, and in the input
	offset           int64
	size             int
}

// add reports whether a decision is such a record, and has been taken.
func (f *followers) add(position int, d Decision, text []byte) (taken bool, _ error) {
	name, n, is := once.CutSlot(d.Slot)
	if !is || n == 0 {
		return false, nil
	} else if record, valid := once.Decode(d.Value, n, once.Record{}); !valid || record.Kind.IsFinal() {
		return false, nil
	}
	f.byName[name] = append(f.byName[name], follower{n, position, f.lines.size, len(text)})
	_, err := f.lines.Write(text)
	return true, err
}

// stopAt leaves out the records that follow a slot which has a conflict.
func (f *followers) stopAt(slot string) {
	name, n, is := once.CutSlot(slot)
	if log := f.byName[name]; is && log != nil {
		f.byName[name] = slices.DeleteFunc(log, func(r follower) bool {
			if r.number > n {
				f.leftOut = append(f.leftOut, once.Slot(name, r.number))
			}
			return r.number > n
		})
	}
}

// rounds yields the first record of every log, then the second, and so on. It has all earlier lines answered before each round.
func (f *followers) rounds(yield func(numbered, error) bool) {
	names := slices.Sorted(maps.Keys(f.byName))
	for _, name := range names {
		slices.SortStableFunc(f.byName[name], func(a, b follower) int { return cmp.Compare(a.number, b.number) })
	}
	for len(names) > 0 && yield(numbered{}, nil) {
		names = slices.DeleteFunc(names, func(name string) bool { return len(f.byName[name]) == 0 })
		for _, name := range names {
			next := f.byName[name][0]
			f.byName[name] = f.byName[name][1:]
			text := make([]byte, next.size)
			if _, err := f.spooled.ReadAt(text, next.offset); !yield(numbered{next.position, text}, err) {
				return
			}
		}
	}
}
