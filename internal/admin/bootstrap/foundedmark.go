package bootstrap

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"unicode/utf8"
)

// The record is a file of its own, which a clean-up deletes and a copy leaves behind. So whatever else the command is
// given gets a mark: the cluster file a comment, which goes wherever that file is taken afterwards, and some directories
// an empty file. Without the record, a run that sees any mark founds nothing.

// KeepRecordBeside has the record kept beside the cluster file, and has that file and some directories marked.
func (b *Bootstrap) KeepRecordBeside(clusterFile string, dirs ...string) {
	id := b.Map.Cluster.String()
	record := markingRecord{RecordFile: RecordBeside(clusterFile, b.Map.Cluster), clusterFile: clusterFile, mark: "# Cluster " + id + " has been founded."}
	for _, dir := range dirs {
		path := filepath.Join(dir, "founded-"+id)
		if record.markFiles = append(record.markFiles, path); exists(path) {
			b.marked = path
		}
	}
	if bytes.Contains(record.clusterText(), []byte(record.mark)) {
		b.marked = clusterFile
	}
	b.Record = record
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

type markingRecord struct {
	RecordFile
	clusterFile, mark string
	markFiles         []string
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

// Read leaves the marks if there is a record. Every permit follows such a read. A place that is read-only goes without.
func (r markingRecord) Read(ctx context.Context) ([]byte, error) {
	record, err := r.RecordFile.Read(ctx)
	if err != nil {
		return nil, err
	}
	for _, path := range r.markFiles {
		if !exists(path) && os.MkdirAll(filepath.Dir(path), 0o700) == nil {
			_ = RecordFile(path).Create(ctx, nil)
		}
	}
	if text := r.clusterText(); text == nil || bytes.Contains(text, []byte(r.mark)) {
		return record, nil
	}
	file, err := os.OpenFile(r.clusterFile, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return record, nil
	}
	_, err = file.WriteString("\n" + r.mark + " Keep this line: it stops `verdict bootstrap` from doing that twice.\n")
	return record, errors.Join(err, file.Sync(), file.Close())
}
