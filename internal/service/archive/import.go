package archive

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
)

// The most that one request to import may hold.
const (
	MaxBatchDecisions = 1000
	MaxBatchBytes     = 4 << 20
)

// maxLine has room for the largest decision with every byte escaped.
const maxLine = 1 << 20

// Imported is a node's answer to a batch, all of whose slots are now decided.
type Imported struct {
	Conflicts []string `json:"conflicts"` // slots that had decided something else
}

// Importer proposes the decisions of an export.
type Importer struct {
	// Send proposes a JSON array of decisions.
	Send func(ctx context.Context, batch []byte) (Imported, error)
	// Progress is told of each batch, with the number of its last line.
	Progress func(line int, result Imported)
}

// Import proposes the lines that follow the first skip. It returns how many lines
// are done with, those included.
func (im Importer) Import(ctx context.Context, from io.Reader, skip int) (done int, err error) {
	in := bufio.NewScanner(from)
	in.Buffer(nil, maxLine)
	var batch [][]byte
	var size int
	send := func() error {
		if len(batch) == 0 {
			return nil
		}
		result, err := im.Send(ctx, fmt.Appendf(nil, "[%s]", bytes.Join(batch, []byte(","))))
		if err == nil {
			done, batch, size = done+len(batch), nil, 0
			im.Progress(done, result)
		}
		return err
	}
	for done < skip && in.Scan() {
		done++
	}
	for in.Scan() {
		if err := json.Unmarshal(in.Bytes(), new(Decision)); err != nil {
			bad := fmt.Errorf("line %d: %w", done+len(batch)+1, err)
			err = cmp.Or(send(), bad)
			return done, err
		}
		batch, size = append(batch, bytes.Clone(in.Bytes())), size+len(in.Bytes())+1
		if len(batch) == MaxBatchDecisions || size >= MaxBatchBytes-maxLine {
			if err := send(); err != nil {
				return done, err
			}
		}
	}
	err = cmp.Or(send(), in.Err())
	return done, err
}
