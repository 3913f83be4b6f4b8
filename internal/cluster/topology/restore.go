package topology

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/verdict-project/verdict/internal/core/wire"
)

// A cluster that is filled from a backup must answer no client until it holds all of that backup: it would call a paid
// slot undecided, or let a rival win it. So its founding map is closed, and a later version opens it for good. A node
// with a stale map, an old disk or an empty one can thus err only towards refusing. The founding map's fingerprint
// covers this, so a node whose file has lost the line cannot join the others.

// RestoreStage is how far a restore has come.
type RestoreStage string

// The stages, in order. Until the cluster is opened, a further run of the restore may go back to RestoreLoading.
const (
	RestoreAwaited RestoreStage = "awaited"
	RestoreLoading RestoreStage = "loading"
	RestoreWhole   RestoreStage = "whole"
	RestoreOpened  RestoreStage = "opened"
)

// RecoveryStage says whether a recovered cluster answers callers that do not name it. They may mean the old cluster,
// whose decisions this one may lack until an import.
type RecoveryStage string

// A recovered cluster begins at one of the first two. RecoveryWithGaps also has logs of once that may need gap fillers.
const (
	RecoveryClosed   RecoveryStage = "closed"
	RecoveryWithGaps RecoveryStage = "closed with gaps"
	RecoveryOpened   RecoveryStage = "opened"
)

// Restore is the state of a cluster that was made for a restore, or by a recovery. It is zero in any other.
type Restore struct {
	Stage RestoreStage `json:"stage,omitempty"`
	// Source is the id of the cluster that was backed up.
	Source string `json:"source,omitempty"`
	// Loaded tells a later run of the restore what it may skip.
	Loaded string `json:"loaded,omitempty"`
	// Complete is the time, in RFC 3339, after which decisions may be missing. Without one, any may be.
	Complete string `json:"complete,omitempty"`
	// Recovery is no Stage, since a client of 0.2.0 refuses a map with a stage that it does not know.
	Recovery RecoveryStage `json:"recovery,omitempty"`
}

// Imported is the state of any other cluster, once it has begun to import an export. The exported cluster may have given terms that
// this one knows nothing of. AskImported is the request for that, which changes no other state.
var Imported, AskImported = Restore{Stage: RestoreOpened}, Restore{Stage: RestoreOpened, Loaded: "export"}

// Closed reports whether clients must be refused.
func (r *Restore) Closed() bool { return r.Stage != "" && r.Stage != RestoreOpened }

// LoadingTables begins the first word of Loaded while the cluster takes tables. A request that changes that word must have
// Replacing and the former word as another, so that no run of the restore forgets a load which a second has begun.
const LoadingTables, Replacing = "tables", "replacing/"

// ErrOtherRun refuses a request that does not.
var ErrOtherRun = errors.New("another 'verdict restore' has been loading tables meanwhile: let it end, or stop it and run this one again")

// TablesWord returns the word of the tables, if there is one.
func (r *Restore) TablesWord() string {
	if word, _, _ := strings.Cut(r.Loaded, " "); r.TakesTables() {
		return word
	}
	return ""
}

// TablesPeriod returns the end of that word, which stays the same until the cluster takes imports again.
func (r *Restore) TablesPeriod() string {
	_, period, _ := strings.Cut(r.TablesWord(), "@")
	return period
}

// TakesTables reports whether a restore may write decisions with no ballot. Nothing may be imported meanwhile.
func (r *Restore) TakesTables() bool {
	return r.Stage == RestoreLoading && strings.HasPrefix(r.Loaded, LoadingTables)
}

// HasLosses reports whether the cluster may lack any decisions of its source, and not only the latest.
func (r *Restore) HasLosses() bool { return r.Recovery != "" || r.Source != "" && r.Complete == "" }

// NeedsName reports whether callers that do not name the cluster must be refused.
func (r *Restore) NeedsName() bool { return r.Recovery != "" && r.Recovery != RecoveryOpened }

// Then returns the state that a request asks for. To open a cluster, that gives only the stage.
func (r Restore) Then(asked Restore) Restore {
	if asked == AskImported {
		return cmp.Or(r, Imported)
	} else if asked.Stage != RestoreOpened {
		asked.Recovery = r.Recovery
		return asked
	}
	next := Restore{Source: r.Source, Complete: r.Complete}
	if r.Recovery != "" {
		next.Recovery = RecoveryOpened
	}
	if r.Recovery == "" || r.Stage != "" {
		next.Stage = RestoreOpened
	}
	return next
}

// ForRestore returns a founding map as that of a closed cluster.
func (m *Map) ForRestore() *Map {
	closed := *m
	closed.Restore.Stage = RestoreAwaited
	closed.fingerprint = closed.hashPlacement()
	return &closed
}

// String says in a sentence or two what an operator must know.
func (r Restore) String() string {
	missing := "Decisions made there after " + r.Complete + " may be missing."
	if r.Complete == "" {
		missing = "The backup was damaged, so decisions of any time may be missing."
	}
	if r.NeedsName() && !r.Closed() {
		return "Recovered, and CLOSED to callers that do not name this cluster until 'verdict open'."
	}
	if r.Stage == RestoreOpened && r.Source == "" {
		return "Has imported an export of another cluster."
	}
	switch r.Stage {
	case RestoreAwaited:
		return "CLOSED to clients: the cluster waits for 'verdict restore'."
	case RestoreLoading:
		return "CLOSED to clients: the restore of cluster " + r.Source + " has not ended. If 'verdict restore' has stopped, run it again."
	case RestoreWhole:
		return "CLOSED to clients until 'verdict open': the restore of cluster " + r.Source + " has ended. " + missing
	case RestoreOpened:
		return "Restored from cluster " + r.Source + ". " + missing
	}
	return ""
}

// CheckNext says why a restore cannot go on to a state.
func (r Restore) CheckNext(next Restore) error {
	switch {
	case r.NeedsName() && !r.Closed() && next.Recovery == RecoveryOpened:
	case r.Stage == "" || r == Imported:
		return errors.New("this cluster has been open to clients from the start: make a new one for the restore, with 'verdict init --for-restore'")
	case r.Stage == RestoreOpened:
		return errors.New("this cluster has been restored and opened already")
	case r.Source != "" && next.Source != r.Source:
		return fmt.Errorf("this cluster holds a backup of cluster %s, and cannot take one of %s too", r.Source, next.Source)
	case next.Stage == RestoreOpened && r.Stage != RestoreWhole, next.Stage == RestoreWhole && r.Stage == RestoreAwaited:
		return errors.New("the restore has not ended: run 'verdict restore' until it exits 0")
	case next.Stage == RestoreAwaited || next.Source == "":
		return errors.New("give the source, and the stage loading, whole or opened")
	case next.TablesWord() != r.TablesWord() && !slices.Contains(strings.Fields(next.Loaded), Replacing+r.TablesWord()):
		return ErrOtherRun
	}
	return next.check()
}

func (r Restore) check() error {
	if _, err := time.Parse(time.RFC3339, r.Complete); err != nil && r.Complete != "" {
		return fmt.Errorf("a restore cannot be complete up to %.40q, which is no time", r.Complete)
	} else if r != (Restore{Recovery: r.Recovery}) && !slices.Contains([]RestoreStage{RestoreAwaited, RestoreLoading, RestoreWhole, RestoreOpened}, r.Stage) {
		return fmt.Errorf("a restore has no stage %.40q", r.Stage)
	} else if !slices.Contains([]RecoveryStage{"", RecoveryClosed, RecoveryWithGaps, RecoveryOpened}, r.Recovery) {
		return fmt.Errorf("a recovery has no stage %.40q", r.Recovery)
	}
	return nil
}

func (r *Restore) fields(f *wire.Fields) {
	wire.Text(f, 1, &r.Stage)
	wire.Text(f, 2, &r.Source)
	wire.Text(f, 3, &r.Loaded)
	wire.Text(f, 4, &r.Complete)
	wire.Text(f, 5, &r.Recovery)
}

// appendLine adds the line of the cluster file, if there is one.
func (r Restore) appendLine(b []byte) []byte {
	if r == (Restore{}) {
		return b
	}
	var fields []string
	if r.Stage != "" {
		fields = []string{"stage: " + string(r.Stage)}
	}
	for _, field := range [][2]string{{"source", r.Source}, {"complete", r.Complete}, {"loaded", r.Loaded}, {"recovery", string(r.Recovery)}} {
		if field[1] != "" {
			fields = append(fields, fmt.Sprintf("%s: %+q", field[0], field[1]))
		}
	}
	return fmt.Appendf(b, "restore: {%s}\n", strings.Join(fields, ", "))
}

// FillsGapsAtOpening reports whether the cluster is closed, and fills the gaps in logs of once by itself. Nodes of release 0.2.0 do not.
func (m *Map) FillsGapsAtOpening() bool { return m.Restore.Closed() && m.Level >= StrictLevel }
