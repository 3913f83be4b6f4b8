package admin

import (
	"bytes"
	"context"
	"errors"
	"os"
	"unicode/utf8"

	"github.com/verdict-project/verdict/internal/cluster/topology"
)

// The record is a file of its own, which a clean-up deletes and a copy leaves behind. So the cluster file gets a comment
// too, which goes wherever that file is taken afterwards. Without the record, a file with that mark founds nothing.

func foundedMark(cluster topology.ClusterID) string {
	return "# Cluster " + cluster.String() + " has been founded."
}

// KeepRecordBeside has the record kept beside the cluster file, and has that file marked.
func (b *Bootstrap) KeepRecordBeside(clusterFile string) {
	record := markingRecord{RecordBeside(clusterFile, b.Map.Cluster), clusterFile, foundedMark(b.Map.Cluster)}
	b.Record, b.RecordOnly = record, bytes.Contains(record.clusterText(), []byte(record.mark))
}

type markingRecord struct {
	RecordFile
	clusterFile, mark string
}

// clusterText returns nil for a file that cannot take a mark, such as a pipe or one in UTF-16.
func (r markingRecord) clusterText() []byte {
	if info, err := os.Stat(r.clusterFile); err != nil || !info.Mode().IsRegular() {
		return nil
	} else if text, err := os.ReadFile(r.clusterFile); err == nil && utf8.Valid(text) {
		return text
	}
	return nil
}

// Read marks the cluster file if there is a record. Every permit follows such a read.
func (r markingRecord) Read(ctx context.Context) ([]byte, error) {
	record, err := r.RecordFile.Read(ctx)
	if text := r.clusterText(); err != nil || text == nil || bytes.Contains(text, []byte(r.mark)) {
		return record, err
	}
	file, err := os.OpenFile(r.clusterFile, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return record, nil // a file that is read-only has the record alone
	}
	_, err = file.WriteString("\n" + r.mark + " Keep this line: it stops `verdict bootstrap` from doing that twice.\n")
	return record, errors.Join(err, file.Sync(), file.Close())
}
