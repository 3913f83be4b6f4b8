package recovery

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/verdict-project/verdict/internal/cluster/textfile"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/store/failstop"
	"github.com/verdict-project/verdict/internal/vfs"
)

// File is a survey or a plan, which an operator carries between machines.
type File interface{ kind() string }

func (*Survey) kind() string { return "recovery survey" }
func (*Plan) kind() string   { return "recovery plan" }

// envelope is a File as JSON. It has a checksum because the machines must all apply the very same plan.
type envelope struct {
	Kind     string `json:"verdict"`
	Checksum string `json:"checksum"`
	Content  File   `json:"content"`
}

func enclose(f File) (envelope, error) {
	content, err := json.Marshal(f)
	return envelope{f.kind(), fmt.Sprintf("%.16x", sha256.Sum256(content)), f}, err
}

// Encode writes a file's content.
func Encode(w io.Writer, f File) error {
	e, err := enclose(f)
	if err != nil {
		return err
	}
	return json.NewEncoder(w).Encode(e)
}

// The files that Save writes.
const (
	PlanFile    = "plan.json"
	ClusterFile = "cluster.yaml"
	ReportFile  = "report.txt"
)

// Save makes the plan, the new cluster file and the report durable in dir. It never replaces another plan, which
// may have been applied to some directories already.
func (p *Plan) Save(dir string, report *Report) error {
	path := filepath.Join(dir, PlanFile)
	if _, err := os.Stat(path); err == nil {
		return fmt.Errorf("%s is another plan: go on with it by 'verdict recover apply', or name another directory with --out", path)
	}
	if file, err := topology.Load(filepath.Join(dir, ClusterFile)); err == nil && file.Cluster.String() == p.From {
		return fmt.Errorf("%s holds the old cluster file, which would be replaced: name another directory with --out", dir)
	}
	var plan strings.Builder
	if err := errors.Join(Encode(&plan, p), failstop.MakeDir(vfs.Default, dir)); err != nil {
		return err
	}
	const draft = PlanFile + ".new"
	for name, content := range map[string]string{ClusterFile: p.Map, ReportFile: report.String(), draft: plan.String()} {
		file, err := os.Create(filepath.Join(dir, name))
		if err != nil {
			return err
		}
		_, err = file.WriteString(content)
		if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
			return err
		}
	}
	return vfs.RenameDurably(filepath.Join(dir, draft), path)
}

// Load reads a file that Encode wrote.
func Load(path string, into File) error {
	b, err := textfile.Read(path)
	if err != nil {
		return err
	}
	if err := decode(b, into); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

var errEdited = errors.New("it has been edited, or was not written by this release of 'verdict recover'")

func decode(b []byte, into File) error {
	found := envelope{Content: into}
	err := json.Unmarshal(b, &found)
	if found.Kind != "" && found.Kind != into.kind() {
		return fmt.Errorf("it is a %s, not a %s", found.Kind, into.kind())
	}
	if _, wrongType := errors.AsType[*json.UnmarshalTypeError](err); wrongType {
		return errEdited
	}
	if err != nil {
		return fmt.Errorf("it is not a whole %s: %w", into.kind(), err)
	}
	want, err := enclose(into)
	if err == nil && found != want {
		return errEdited
	}
	return err
}

// Records holds a record for each of some slots.
type Records map[string]paxos.Record

func (r Records) merge(slot string, record paxos.Record) { r[slot] = r[slot].Merge(record) }

// MarshalJSON encodes each record as the store does, since keys and values need not be text.
func (r Records) MarshalJSON() ([]byte, error) {
	encoded := map[string][]byte{}
	for slot, record := range r {
		encoded[slot] = record.Append(nil)
	}
	return json.Marshal(encoded)
}

// UnmarshalJSON reads what MarshalJSON wrote.
func (r *Records) UnmarshalJSON(b []byte) error {
	var encoded map[string][]byte
	err := json.Unmarshal(b, &encoded)
	*r = Records{}
	for slot, record := range encoded {
		reader := wire.NewReader(record)
		(*r)[slot] = paxos.ReadRecord(&reader)
		err = errors.Join(err, reader.Finish())
	}
	return err
}
