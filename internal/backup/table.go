package backup

import (
	"bufio"
	"cmp"
	"compress/gzip"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"runtime"
	"slices"
	"strings"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/archive"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/store/codec"
)

// A table is all the decisions of one group, in order, as a majority showed them at some time after the backup's first cursor.
// Its data is a series of pieces (pieces.go), each the zstd of some entries for [codec.ReadSorted]. Its index is a gzip file of JSON,
// which is written afterwards, and has all that a restore must know before it loads anything. Of two copies of the command that
// take the same group, the one whose index gets the name wins.
//
//	table-M5VN3Q6ZL2C7HXKD4WJRBYTA2E-00017.json.gz
//	table-M5VN3Q6ZL2C7HXKD4WJRBYTA2E-00017-P3F7QWCN.data

// tableSet names the tables with which a backup begins. It is zero if the backup has none, and all its decisions are in segments.
type tableSet struct {
	ID     string `json:"id"` // random
	Groups int    `json:"groups"`
}

const dataSuffix = ".data"

func (t tableSet) prefix() string { return "table-" + t.ID + "-" }

func (t tableSet) stem(group uint32) string { return fmt.Sprintf("%s%05d", t.prefix(), group) }

func (t tableSet) indexName(group uint32) string { return t.stem(group) + ".json.gz" }

// table is an index.
type table struct {
	Tables    tableSet `json:"verdict_backup_table"`
	Group     uint32   `json:"group"`
	Data      string   `json:"data,omitempty"` // the name of that file, unless there are no decisions
	Bytes     int64    `json:"bytes"`
	Decisions int      `json:"decisions"`
	Encrypted bool     `json:"encrypted,omitempty"`
	// Summary is the JSON of summary, encrypted like the data.
	Summary []byte `json:"summary"`

	summary summary          // empty without the private key
	files   []archive.Object // the index and the data, as they were listed
	fault   error
	indexed bool // the index is sound
	// salvaged is a hash of the slots that can be read despite the fault.
	salvaged uint64
}

// summary is what a restore would otherwise have to read the whole table for.
type summary struct {
	Conflicts []admin.Conflict `json:"conflicts,omitempty"`
	// Winners has a slot of each owner, and a doubted one if there is any.
	Winners map[string]winner `json:"winners,omitempty"`
	// Logs has the last slot of each long log of once, with the number of its records.
	Logs map[string]int `json:"logs,omitempty"`
}

type winner struct {
	Slot    string `json:"slot"`
	Doubted bool   `json:"doubted,omitempty"`
}

func (w winner) decision(owner string) admin.Decision {
	d := admin.Decision{Slot: w.Slot, Proposal: paxos.Proposal{Owner: owner}}
	if w.Doubted {
		d.Format4 = paxos.Doubted
	}
	return d
}

// tablesAtOnce keeps every core at work while some tables wait for a node or for the storage.
func tablesAtOnce() int { return min(4*runtime.GOMAXPROCS(0), 64) }

var errRewritten = errors.New("a table has been read anew since the backup was complete, and may lack decisions")

// sumOfTables stands for the contents of tables, since the name of their data is random.
func sumOfTables(tables []table) string {
	sum := sha256.New()
	for i := range tables {
		sum.Write([]byte(tables[i].Data + "\n"))
	}
	return sumOf(sum)
}

// findTables reads the index of each group, and compares the size of its data. With whole, it checks the data too.
// A table that is missing or unsound has a fault. Unless they are owed, one that is not listed is taken for missing.
func (f Folder) findTables(ctx context.Context, set tableSet, owed, whole bool) ([]table, error) {
	listed, err := f.List(ctx, set.prefix())
	if err != nil {
		return nil, err
	}
	tables := make([]table, set.Groups)
	reading, ctx := errgroup.WithContext(ctx)
	reading.SetLimit(tablesAtOnce())
	for group := range uint32(set.Groups) {
		reading.Go(func() error {
			t := &tables[group]
			if _, t.fault = lookUp(listed, set.indexName(group)); t.fault == nil || owed {
				t.fault = twice(func() error { return f.readTable(ctx, set, group, listed, whole, t) })
			}
			if t.Tables, t.Group = set, group; !isDamage(t.fault) {
				return t.fault
			}
			return nil
		})
	}
	return tables, reading.Wait()
}

func (f Folder) readTable(ctx context.Context, set tableSet, group uint32, listed []archive.Object, whole bool, into *table) error {
	into.fault = nil
	if err := f.readIndex(ctx, set, group, listed, into); err != nil || !whole {
		return err
	}
	return f.scan(ctx, into, func(admin.Decision) error { return nil })
}

// find is lookUp for a file that should be there.
func (f Folder) find(ctx context.Context, listed []archive.Object, name string) (archive.Object, error) {
	if found, err := lookUp(listed, name); err == nil {
		return found, nil
	}
	return archive.Object{}, f.unlisted(ctx, name)
}

func lookUp(listed []archive.Object, name string) (archive.Object, error) {
	i, found := slices.BinarySearchFunc(listed, name, func(o archive.Object, name string) int { return strings.Compare(o.Name, name) })
	if !found {
		return archive.Object{}, fmt.Errorf("%s: %w", name, fs.ErrNotExist)
	}
	return listed[i], nil
}

func (f Folder) readIndex(ctx context.Context, set tableSet, group uint32, listed []archive.Object, into *table) error {
	index, err := f.find(ctx, listed, set.indexName(group))
	if err != nil {
		return err
	}
	t := table{files: []archive.Object{index}}
	if err := f.readJSON(ctx, index.Name, &t); err != nil {
		return fmt.Errorf("%s: %w", index.Name, err)
	} else if t.Tables != set || t.Group != group {
		return fmt.Errorf("%s: it is the index of another table", index.Name)
	}
	if !t.Encrypted || f.Keys.Decrypts() {
		if text, err := f.decrypt(t.Encrypted, t.Summary); err != nil {
			return fmt.Errorf("%s: %w", index.Name, err)
		} else if err := json.Unmarshal(text, &t.summary); err != nil {
			return fmt.Errorf("%s: %w", index.Name, err)
		}
	}
	t.indexed = true
	if *into = t; t.Data == "" {
		return nil
	}
	data, err := f.find(ctx, listed, t.Data)
	if into.files = append(t.files, data); err == nil && data.Size != t.Bytes {
		return fmt.Errorf("%s: %w", t.Data, errChecksum)
	}
	return err
}

func (f Folder) readJSON(ctx context.Context, name string, into any) error {
	file, err := f.open(ctx, name)
	if err != nil {
		return err
	}
	defer file.Close()
	z, err := gzip.NewReader(file)
	if err != nil {
		return err
	}
	text, err := io.ReadAll(z)
	if err != nil {
		return err
	}
	return json.Unmarshal(text, into)
}

// tableReader goes through a table's entries. It shows none of a piece before that has passed its checksum.
type tableReader struct {
	codec.Sorted
	folder Folder
	table  *table
	file   *file
	in     io.Reader
	zstd   *zstd.Decoder

	pieces, decisions int
	stored, entries   []byte
	ahead             []byte // of nextSoundPiece
	// err is the first fault. A reader of a table that is known to be damaged goes on past unsound pieces.
	err error
}

func (f Folder) openTable(ctx context.Context, t *table) *tableReader {
	r := &tableReader{folder: f, table: t}
	if t.Data != "" {
		if r.file, r.err = f.open(ctx, t.Data); r.err == nil {
			r.in = bufio.NewReader(r.file)
			r.zstd, r.err = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxPieceBytes))
		}
	}
	return r
}

// close returns the first fault.
func (r *tableReader) close() error {
	if r.file != nil {
		r.file.Close()
	}
	if r.err != nil {
		return fmt.Errorf("%s: %w", r.table.Data, r.err)
	}
	return nil
}

// next is like [codec.Sorted.Next]. Without the private key it only checks the pieces.
func (r *tableReader) next() bool {
	for !r.Next() {
		if r.in == nil {
			return false
		}
		err := cmp.Or(r.Finish(), r.nextPiece())
		if err == nil {
			continue
		} else if r.in, r.Sorted = nil, (codec.Sorted{}); err != io.EOF {
			r.err = err
		} else if r.opens() && r.decisions != r.table.Decisions {
			r.err = fmt.Errorf("it has %d decisions, and its index says %d", r.decisions, r.table.Decisions)
		}
	}
	r.decisions++
	return true
}

func (r *tableReader) opens() bool { return !r.table.Encrypted || r.folder.Keys.Decrypts() }

func (r *tableReader) nextPiece() (err error) {
	if r.pieces++; r.table.fault != nil {
		r.stored, err = r.nextSoundPiece()
	} else {
		r.stored, err = readPiece(r.in, fmt.Sprint(r.table.Data, r.pieces), r.stored)
	}
	if err != nil || !r.opens() {
		return err
	}
	packed, err := r.folder.decrypt(r.table.Encrypted, r.stored)
	if err == nil {
		r.entries, err = r.zstd.DecodeAll(packed, r.entries[:0])
	}
	if err == nil {
		r.Sorted = codec.ReadSorted(r.entries)
	}
	return err
}

// scan reads each decision of a table as a restore does. What it shows is valid only during the call.
func (f Folder) scan(ctx context.Context, t *table, visit func(admin.Decision) error) (err error) {
	r := f.openTable(ctx, t)
	for err == nil && r.next() {
		var record paxos.Record
		if record, r.err = admin.DecisionIn(&r.Sorted); r.err != nil {
			break
		}
		err = visit(admin.Decision{Slot: r.Slot, Proposal: record.Proposal})
	}
	if fault := r.close(); err == nil && (t.fault == nil || !isDamage(fault)) {
		return fault
	}
	return err
}
