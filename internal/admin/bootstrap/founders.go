package bootstrap

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/vfs"
)

// founders is the record of a cluster's founding.
type founders struct {
	Note    string `json:"note"`
	Cluster string `json:"cluster"`
	// Formed is set once every group has formed. No permit is given after that.
	Formed bool `json:"formed"`
	// Disks has each founder's disk, by the node's name. It never changes, and is empty if the cluster was found running.
	Disks map[string]replica.DiskID `json:"disks,omitempty"`
}

func (f founders) encode() []byte {
	f.Note = "Written by verdict bootstrap. Keep it with the cluster file for good: it keeps this cluster from being founded twice."
	text, _ := json.MarshalIndent(f, "", "  ") // strings and numbers always encode
	return append(text, '\n')
}

// readFounders returns nil if there is no record.
func readFounders(ctx context.Context, place RecordPlace, cluster string) (*founders, error) {
	text, err := place.Read(ctx)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	var f founders
	if err == nil {
		err = json.Unmarshal(text, &f)
	}
	if err == nil && f.Cluster != cluster {
		err = fmt.Errorf("it names the cluster %q, and not %s", f.Cluster, cluster)
	}
	if err != nil {
		return nil, fmt.Errorf("cannot read the record of the founding, %s: %w", place, err)
	}
	return &f, nil
}

// A RecordPlace keeps the record of one cluster's founding, outside the nodes' disks. All that a method returns or has
// written is whole and durable.
type RecordPlace interface {
	fmt.Stringer
	// Read fails with [fs.ErrNotExist] if there is no record.
	Read(ctx context.Context) ([]byte, error)
	// Create fails with [fs.ErrExist] if there is a record. Of two calls at once, only one succeeds.
	Create(ctx context.Context, record []byte) error
	Replace(ctx context.Context, record []byte) error
}

// RecordFile is a [RecordPlace] at a path.
type RecordFile string

// RecordBeside returns the place of the record for a cluster file. It is named after the cluster and not after the
// file, so a renamed file keeps its record, and a new cluster under an old file name gets its own.
func RecordBeside(clusterFile string, cluster topology.ClusterID) RecordFile {
	return RecordFile(filepath.Join(filepath.Dir(clusterFile), "founders-"+cluster.String()+".json"))
}

func (f RecordFile) String() string { return string(f) }

// Read implements [RecordPlace].
func (f RecordFile) Read(context.Context) ([]byte, error) {
	record, err := os.ReadFile(string(f))
	if err != nil {
		return nil, err
	}
	return record, vfs.SyncDir(vfs.Default, filepath.Dir(string(f))) // its writer may have been killed before it did
}

// Create implements [RecordPlace].
func (f RecordFile) Create(_ context.Context, record []byte) error {
	return vfs.Publish(string(f), record, 0o644, os.Link)
}

// Replace implements [RecordPlace].
func (f RecordFile) Replace(_ context.Context, record []byte) error {
	return vfs.Publish(string(f), record, 0o644, os.Rename)
}
