package admin

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/cluster/topology"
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

// Keys says whose the imported keys are. With TLS a key is decided as IDENTITY:KEY
// (access.Identity.Own), so one imported without its identity would never match the
// winner's retry. The zero Keys requires every key to begin with an identity that exists.
type Keys struct {
	Identity string // owns every key, and is put before each
	Verbatim bool   // the keys are imported unchecked, as for identities that have been removed
}

// Apply gives the decisions their final keys, or fails if a winner's retry would lose.
// exists says whether the cluster has an identity, and is nil for a cluster without TLS.
func (k Keys) Apply(decisions []Decision, exists func(identity string) bool) error {
	switch {
	case k.Identity == "" && (exists == nil || k.Verbatim):
		return nil
	case k.Verbatim:
		return errors.New("keys are either verbatim or given an identity")
	case exists == nil:
		return errors.New("a cluster without TLS has no identities: leave out --identity")
	case k.Identity != "" && !exists(k.Identity):
		return fmt.Errorf("%s has no identity %s: make it with 'verdict certs --client'", access.AccessFile, k.Identity)
	}
	for i := range decisions {
		d := &decisions[i]
		owner, _, owned := strings.Cut(d.Key, ":")
		switch {
		case k.Identity != "" && len(d.Key) > topology.MaxKey:
			return fmt.Errorf("the key of slot %q is longer than the %d bytes that a client can send", d.Slot, topology.MaxKey)
		case k.Identity != "":
			d.Key = (&access.Identity{Name: k.Identity}).Own(d.Key)
		case !owned || !exists(owner):
			return fmt.Errorf("the key of slot %q is not IDENTITY:KEY for an identity in %s, so the winner's retry would lose: "+
				"say whose the keys are with --identity, or make the identity first, or give --verbatim-keys if it is gone for good", d.Slot, access.AccessFile)
		}
	}
	return nil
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
