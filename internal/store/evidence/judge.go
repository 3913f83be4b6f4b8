// Package evidence finds out whether a store holds every commit that its node has confirmed. It has three sources:
//
//   - the rollback counter, outside the data directory, which names the last commit until the machine reboots (rollback.go);
//   - the lasting counter, which outlasts a reboot and names the last disk that may have voted (lasting.go);
//   - the identity of the store's files, which tells them from copies (identity.go, progress.go).
//
// It reads and writes no database. The store keeps a [Position] and a [History] for it.
package evidence

import (
	"fmt"

	"github.com/verdict-project/verdict/internal/core/replica"
)

// Why an old copy of the data is never judged Current. No commit is confirmed before the rollback counter names
// it, and Open does not return before it has moved the counter to its own lineage. So a store that has the commit
// named by the counter either has all that was confirmed, or else records that an earlier Open found it in doubt:
// that is written in the same commit as the new lineage.
//
// That needs a counter which was not itself lost or restored. So a store is also behind if its files are copies
// (identity.go), or if it has not reached the lasting counter (lasting.go).

// Finding says how far a store can be trusted, and why.
type Finding struct {
	Standing replica.Standing
	Reason   string
}

// facts is all that a judgement rests on.
type facts struct {
	position Position
	history  *History
	blank    bool   // the store holds no group
	dataDir  uint64 // hashOf its path

	rollback *counterValue // nil if there is no intact one
	// expired is set if commits may have been confirmed after the one that rollback names. A store that has not
	// reached such a counter is still known to be old, but a store that has reached it is not known to be current.
	expired bool
	lasting []lastingFile
}

// judge returns the worst that the counters show of a store.
func judge(f facts) Finding {
	found := f.judgeByRollbackCounter()
	if sign := f.signOfLoss(); sign != "" && found.Standing != replica.Behind {
		return Finding{replica.Behind, sign}
	}
	return found
}

// judgeByRollbackCounter calls an empty store new only if no counter shows that the node has run before, in
// whatever directory.
//
// A counter that names a commit of the store's own past was out of use for a while. It shows neither that the store is
// old nor that it is current, since it missed the later commits.
func (f *facts) judgeByRollbackCounter() Finding {
	p, blank, found := f.position, f.blank, f.rollback
	reached := found == nil || p.judged == found.Stamp || p.Lineage == found.Lineage && p.Flushes >= found.Flushes
	switch {
	case p.Lineage == 0 && p.doubts.behindAt > 0:
		return Finding{replica.Behind, "it replaces damaged files"}
	case reached && blank:
		return Finding{replica.Current, "it is new"}
	case reached && (found == nil || f.expired):
		return Finding{replica.Unknown, "there is no rollback counter to compare it with, as after a reboot"}
	case reached:
		return Finding{replica.Current, "it has reached its rollback counter"}
	case blank && found.dataDir != f.dataDir:
		return Finding{replica.Behind, "it is empty, and this node last ran in another directory: check --data"}
	case blank:
		return Finding{replica.Behind, "it is empty, and was not before"}
	case p.Lineage == found.Lineage:
		return Finding{replica.Behind, fmt.Sprintf("it ends at flush %d of %d", p.Flushes, found.Flushes)}
	case f.history.descendsFrom(found.Stamp):
		return Finding{replica.Unknown, "its rollback counter is one that it had stopped using"}
	}
	return Finding{replica.Behind, "it is not the copy that this node last ran on"}
}
