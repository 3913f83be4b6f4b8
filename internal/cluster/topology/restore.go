package topology

import (
	"errors"
	"fmt"
	"slices"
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

// Restore is the state of a cluster that was made for a restore. It is zero in any other.
type Restore struct {
	Stage RestoreStage `json:"stage"`
	// Source is the id of the cluster that was backed up.
	Source string `json:"source,omitempty"`
	// Loaded tells a later run of the restore what it may skip.
	Loaded string `json:"loaded,omitempty"`
	// Complete is the time, in RFC 3339, after which decisions may be missing. Without one, any may be.
	Complete string `json:"complete,omitempty"`
}

// Closed reports whether clients must be refused.
func (r *Restore) Closed() bool { return r.Stage != "" && r.Stage != RestoreOpened }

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
	case r.Stage == "":
		return errors.New("this cluster has been open to clients from the start: make a new one for the restore, with 'verdict init --for-restore'")
	case r.Stage == RestoreOpened:
		return errors.New("this cluster has been restored and opened already")
	case r.Source != "" && next.Source != r.Source:
		return fmt.Errorf("this cluster holds a backup of cluster %s, and cannot take one of %s too", r.Source, next.Source)
	case next.Stage == RestoreOpened && r.Stage != RestoreWhole, next.Stage == RestoreWhole && r.Stage == RestoreAwaited:
		return errors.New("the restore has not ended: run 'verdict restore' until it exits 0")
	case next.Stage == RestoreAwaited || next.Source == "":
		return errors.New("give the source, and the stage loading, whole or opened")
	}
	return next.check()
}

func (r Restore) check() error {
	if _, err := time.Parse(time.RFC3339, r.Complete); err != nil && r.Complete != "" {
		return fmt.Errorf("a restore cannot be complete up to %.40q, which is no time", r.Complete)
	} else if r != (Restore{}) && !slices.Contains([]RestoreStage{RestoreAwaited, RestoreLoading, RestoreWhole, RestoreOpened}, r.Stage) {
		return fmt.Errorf("a restore has no stage %.40q", r.Stage)
	}
	return nil
}

func (r *Restore) fields(f *wire.Fields) {
	wire.Text(f, 1, &r.Stage)
	wire.Text(f, 2, &r.Source)
	wire.Text(f, 3, &r.Loaded)
	wire.Text(f, 4, &r.Complete)
}

// appendLine adds the line of the cluster file, if there is one.
func (r Restore) appendLine(b []byte) []byte {
	if r.Stage == "" {
		return b
	}
	b = fmt.Appendf(b, "restore: {stage: %s", r.Stage)
	for _, field := range [][2]string{{"source", r.Source}, {"complete", r.Complete}, {"loaded", r.Loaded}} {
		if field[1] != "" {
			b = fmt.Appendf(b, ", %s: %+q", field[0], field[1])
		}
	}
	return append(b, "}\n"...)
}
