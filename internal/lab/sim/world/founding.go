package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io/fs"
	"net/http"
	"time"

	"github.com/verdict-project/verdict/internal/admin/bootstrap"
	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/lab/history"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/sim/hook"
)

// foundersRecord is the operator's copy of the record of the founding. It keeps every version, the latest last.
type foundersRecord struct{ versions [][]byte }

func (r *foundersRecord) String() string { return "the operator's record" }

func (r *foundersRecord) Read(context.Context) ([]byte, error) {
	if len(r.versions) == 0 {
		return nil, fs.ErrNotExist
	}
	return r.versions[len(r.versions)-1], nil
}

func (r *foundersRecord) Create(ctx context.Context, record []byte) error {
	if len(r.versions) > 0 {
		return fs.ErrExist
	}
	return r.Replace(ctx, record)
}

func (r *foundersRecord) Replace(_ context.Context, record []byte) error {
	r.versions = append(r.versions, record)
	return nil
}

// bootstrap runs what "verdict bootstrap" runs, for a limited time.
func (w *world) bootstrap(record *foundersRecord, limit time.Duration) error {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	_, err := bootstrap.Bootstrap{Map: w.founding, Record: record}.Run(ctx)
	w.log.Info("bootstrap has ended", "error", err)
	return err
}

// found founds the cluster. For some seeds, a first run is interrupted.
func (w *world) found() bool {
	if r := hook.Random("bootstrap"); r.IntN(4) == 0 {
		_ = w.bootstrap(&w.founders, time.Duration(r.IntN(400))*time.Millisecond) // it may or may not get to its end
	}
	err := w.bootstrap(&w.founders, local.RecoveryTime)
	return w.judge(history.Recovers, err == nil, "", "bootstrap: %v", err)
}

// bootstrapAgain does the worst that a late "verdict bootstrap" can do. It has the record of a run that was killed before
// it saw the groups form, and that run's requests arrive once more.
func (w *world) bootstrapAgain() {
	first := w.founders.versions[0]
	_ = w.bootstrap(&foundersRecord{[][]byte{first}}, 2*time.Second) // the caller judges what the nodes make of it
	var record struct{ Disks map[string]uint64 }
	check(json.Unmarshal(first, &record))
	for _, m := range w.members() {
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		if answer, err := (access.Client{}).Do(ctx, http.MethodPost, m.address(), fmt.Sprint("/v1/founding?disk=", record.Disks[m.name]), nil); err == nil {
			_ = answer.Body.Close() // nothing was read from it
		}
		cancel()
	}
}
