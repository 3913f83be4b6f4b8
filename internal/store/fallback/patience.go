package fallback

import (
	"sync"
	"time"

	"github.com/verdict-project/verdict/internal/store/pinned"
)

// guarded has a func() bool for the directory of each open store. It is one for the process, since an exit ends them all.
var guarded sync.Map

// Guard keeps AwaitStop from giving up while mustSave says so, or the directory holds a deleted file.
func Guard(dir *pinned.Dir, mustSave func() bool) {
	guarded.Store(dir, func() bool { return mustSave() || dir.HoldsDeleted() })
}

// Release ends a Guard, if there is one.
func Release(dir *pinned.Dir) { guarded.Delete(dir) }

// AwaitStop reports whether stopped was closed in time. That time does not run out while a store has files to save,
// whether or not it has noticed yet, nor just after it has saved them.
func AwaitStop(stopped <-chan struct{}, patience time.Duration) bool {
	for saving := false; ; {
		select {
		case <-stopped:
			return true
		case <-time.After(patience):
		}
		was := saving
		if saving = anyMustSave(); !saving && !was {
			return false
		}
	}
}

// anyMustSave does not wait long for a disk that hangs.
func anyMustSave() (found bool) {
	for _, mustSave := range guarded.Range {
		answer := make(chan bool, 1)
		go func() { answer <- mustSave.(func() bool)() }()
		select {
		case must := <-answer:
			found = found || must
		case <-time.After(500 * time.Millisecond):
		}
	}
	return found
}
