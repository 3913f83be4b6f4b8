package admin

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"
	"unicode/utf8"

	strict "github.com/go-json-experiment/json"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/wire"
)

// Export and import move decisions out of one cluster and into another, as lines of JSON. This file holds the
// format, and the loops that "verdict export" and "verdict import" run. What makes an export complete is in
// node.RecordReader.List.

// Decision is a slot with the proposal that won it.
type Decision struct {
	Slot string
	paxos.Proposal
}

// line is a Decision in JSON, whose strings cannot hold what is not UTF-8.
type line struct {
	Slot string `json:"slot"`
	proposal
}

type proposal struct {
	Value       *string   `json:"value,omitempty"`
	ValueBase64 []byte    `json:"value_base64,omitempty"`
	Key         *string   `json:"key,omitempty"`
	KeyBase64   []byte    `json:"key_base64,omitempty"`
	PlainKey    bool      `json:"plain_key,omitempty"` // the key looks like IDENTITY:KEY, and has no owner
	At          time.Time `json:"at,omitzero"`
}

// lastTime is the latest that JSON and gRPC can carry.
var lastTime = time.Date(9999, 12, 31, 23, 59, 59, 999e6, time.UTC)

// Time returns when the winning proposal was first seen, in UTC. A time after the year 9999, which release 0.1.0
// would import, is given as the end of that year.
func (d Decision) Time() time.Time {
	return time.UnixMilli(int64(min(d.At, uint64(lastTime.UnixMilli())))).UTC()
}

// MarshalJSON implements json.Marshaler.
func (d Decision) MarshalJSON() ([]byte, error) {
	return json.Marshal(line{d.Slot, proposalOf(d.Proposal)})
}

func proposalOf(from paxos.Proposal) (p proposal) {
	p.Value, p.ValueBase64 = split(from.Value)
	p.Key, p.KeyBase64 = split(from.JoinedKey())
	_, _, looksOwned := paxos.SplitJoinedKey(from.Key)
	if p.PlainKey = looksOwned && from.Owner == ""; from.At != 0 {
		p.At = Decision{Proposal: from}.Time()
	}
	return p
}

func split(s string) (text *string, binary []byte) {
	if utf8.ValidString(s) {
		return &s, nil
	}
	return nil, []byte(s)
}

// UnmarshalJSON implements json.Unmarshaler. It guesses nothing, since whatever
// is imported stays for ever, and its errors quote no value.
func (d *Decision) UnmarshalJSON(b []byte) error {
	var l line
	// encoding/json would replace bad UTF-8 and lone surrogates, and take the last of "value" and "Value".
	if strict.Unmarshal(b, &l, strict.RejectUnknownMembers(true)) != nil {
		if c := new(Conflict); json.Unmarshal(b, c) == nil && len(c.Choices) > 0 {
			return fmt.Errorf("slot %q was decided more than once: replace the line with the decision to keep", c.Slot)
		}
		return errors.New(`not a decision such as {"slot": "a", "value": "b", "key": "c", "at": "2027-01-31T12:00:00Z"}`)
	}
	value, badValue := join("value", l.Value, l.ValueBase64, 0, topology.MaxValue)
	key, badKey := join("key", l.Key, l.KeyBase64, 1, topology.MaxLabel+len(":")+topology.MaxKey)
	if l.At.UnixMilli() > lastTime.UnixMilli() {
		return errors.New("the time is after the year 9999 in UTC, so it could not be exported again")
	}
	*d = Decision{Slot: l.Slot, Proposal: paxos.Proposal{Key: key, Value: value, At: uint64(max(0, l.At.UnixMilli()))}}
	if l.PlainKey && len(key) > topology.MaxKey {
		return errors.New(`no export has "plain_key" with so long a key`)
	} else if owner, bare, ok := paxos.SplitJoinedKey(key); ok && !l.PlainKey {
		if d.Proposal, ok = paxos.JoinedProposal(owner, bare, value, d.At); !ok {
			return errors.New(`a time in the years 6429 to 6708 is how release 0.1.0 shows a key that has no identity: ` +
				`if that exported it, add "plain_key": true to its line; if not, correct the time`)
		}
	}
	return errors.Join(topology.CheckName(l.Slot), badValue, badKey)
}

func join(field string, text *string, binary []byte, least, most int) (string, error) {
	if (text == nil) == (binary == nil) {
		return "", fmt.Errorf("give either %q or %q", field, field+"_base64")
	}
	joined := either(text, binary)
	if size := len(joined); size < least || size > most {
		return "", fmt.Errorf("the %s has %d bytes, and must have %d to %d", field, size, least, most)
	}
	return joined, nil
}

func either(text *string, binary []byte) string {
	if text != nil {
		return *text
	}
	return string(binary)
}

// Conflict is a slot that was decided more than once. In an export it is a line
// that an import refuses, since only an operator can choose among its decisions.
type Conflict struct {
	Slot    string   `json:"slot"`
	Choices []Choice `json:"conflicting_decisions"`
}

// Choice is one of a Conflict's decisions.
type Choice struct {
	ID string `json:"id"` // see ChoiceID
	proposal
}

// Conflicts is a node's answer to a request for a group's conflicts.
type Conflicts struct {
	Conflicts []Conflict `json:"conflicts"`
	Next      string     `json:"next,omitempty"` // empty on the last page
}

// ConflictOf describes a record that is Conflicted.
func ConflictOf(slot string, record paxos.Record) Conflict {
	c := Conflict{Slot: slot}
	for _, p := range record.Decisions() {
		c.Choices = append(c.Choices, Choice{ChoiceID(slot, p), proposalOf(p)})
	}
	return c
}

// ChoiceID names one decision of one slot, in a form that is easy to type whatever its bytes.
func ChoiceID(slot string, p paxos.Proposal) string {
	sum := sha256.Sum256(wire.AppendString(wire.AppendString(wire.AppendString(nil, slot), p.Key), p.Value))
	return fmt.Sprintf("%x", sum[:8])
}

// String returns the conflict for a terminal.
func (c Conflict) String() string {
	text := fmt.Sprintf("slot %q\n", c.Slot)
	for _, choice := range c.Choices {
		text += fmt.Sprintf("  %s  value %.80q, key %q, proposed %s\n", choice.ID,
			either(choice.Value, choice.ValueBase64), either(choice.Key, choice.KeyBase64), choice.At.Format("2006-01-02 15:04:05.000 MST"))
	}
	return text
}

// Page is a node's answer to a request for a group's decisions.
type Page struct {
	Cluster   string     `json:"cluster"` // the id of the answering node's cluster
	Decisions []Decision `json:"decisions"`
	Conflicts []Conflict `json:"conflicts,omitempty"`
	Next      string     `json:"next,omitempty"` // empty on the last page
}

// Position is how far an export has come. Decisions are in order of group and
// then of name, so the last one written is all that it takes to resume.
type Position struct {
	Group   uint32
	After   string
	Written int
	// Conflicts counts the lines, besides those Written, of slots that were decided more than once.
	Conflicts int
}

// Exporter writes out the decisions of a cluster.
type Exporter struct {
	Map    *topology.Map
	Prefix string // of the slots to export
	// Fetch returns the page of a group that follows a slot.
	Fetch    func(ctx context.Context, group uint32, prefix, after string) (Page, error)
	Progress func(Position)
}

// Export writes the decisions from a position on, and returns where it stopped.
// It stops at the first group that fails, for a gap would go unnoticed.
func (e Exporter) Export(ctx context.Context, at Position, to io.Writer) (Position, error) {
	out := bufio.NewWriter(to)
	lines := json.NewEncoder(out)
	for int(at.Group) < len(e.Map.Groups) {
		page, err := e.Fetch(ctx, at.Group, e.Prefix, at.After)
		if err != nil {
			return at, err
		}
		if page.Cluster != e.Map.Cluster.String() {
			return at, fmt.Errorf("the endpoints belong to two clusters, %s and %s: give those of one", e.Map.Cluster, page.Cluster)
		}
		// Conflicts are written first. Recover stops reading at one, so a resumed export repeats this page, and
		// its conflicts are still counted.
		for _, c := range page.Conflicts {
			if err := lines.Encode(c); err != nil {
				return at, err
			}
			at.Conflicts++
		}
		for _, d := range page.Decisions {
			if err := lines.Encode(d); err != nil {
				return at, err
			}
		}
		if err := out.Flush(); err != nil {
			return at, err
		}
		at.Written += len(page.Decisions)
		if at.After = page.Next; page.Next == "" {
			at.Group++
		}
		e.Progress(at)
	}
	return at, nil
}

// Recover reads what an interrupted export wrote. It returns the position after
// the last good line, and the number of bytes up to there.
func (e Exporter) Recover(from io.Reader) (at Position, size int64, err error) {
	for in := bufio.NewReader(from); ; {
		text, err := in.ReadBytes('\n')
		if err != nil && err != io.EOF {
			return at, size, err
		}
		var d Decision
		if err == io.EOF || json.Unmarshal(text, &d) != nil {
			return at, size, nil
		}
		at = Position{Group: e.Map.Locate(d.Slot).Group, After: d.Slot, Written: at.Written + 1}
		size += int64(len(text))
	}
}

// ToFile exports to a file, which appears only once it is complete. Until then it writes
// beside it, under a name that only an export of the same cluster and prefix would resume.
//
// A lock keeps other exports from that name. Nothing else heeds the lock, so in the end the file is moved out of
// everyone's way and compared with what was written.
func (e Exporter) ToFile(ctx context.Context, path string, resume bool) (at Position, err error) {
	partial := fmt.Sprintf("%s.%08x.partial", path, crc32.ChecksumIEEE([]byte(e.Map.Cluster.String()+e.Prefix)))
	unlock, err := lockPartial(partial, path)
	if err != nil {
		return at, err
	}
	defer unlock()
	if _, err := os.Stat(partial + outdated); !errors.Is(err, fs.ErrNotExist) {
		if err := removePartial(partial); err != nil {
			return at, err
		}
	}
	written := sha256.New()
	if at, err = e.toPartial(ctx, partial, resume, written); err != nil {
		return at, err
	}
	private := partial + "." + rand.Text()
	if err := os.Rename(partial, private); err != nil {
		return at, err
	}
	defer os.Remove(private) // one with a gap must not be resumed
	defer os.Remove(partial + outdated)
	if err := checkSum(private, written.Sum(nil)); err != nil {
		return at, err
	}
	return at, access.RenameDurably(private, path)
}

func lockPartial(partial, path string) (unlock func(), err error) {
	if unlock, err = Lock(partial + ".lock"); err != nil {
		return nil, fmt.Errorf("%w: if another export is writing %s, wait for it or stop it", err, path)
	}
	return unlock, nil
}

// outdated ends the name of an empty file, which says that the partial file beside it must not be resumed.
const outdated = ".outdated"

// DiscardPartial removes what interrupted exports to a file have left. A new export does so before anything that may
// fail. Otherwise its resumption would go on from an older one's place, and lack what was decided between the two.
// The file of an export that still runs is only marked as outdated, and DiscardPartial then fails.
func DiscardPartial(path string) error {
	dir, name := filepath.Split(path)
	entries, err := os.ReadDir(cmp.Or(dir, "."))
	if err != nil {
		return err
	}
	isPartial := regexp.MustCompile(`^\.[0-9a-f]{8}\.partial$`).MatchString
	for _, entry := range entries {
		if suffix, ok := strings.CutPrefix(entry.Name(), name); ok && isPartial(suffix) {
			err = errors.Join(err, discard(path+suffix, path))
		}
	}
	return err
}

func discard(partial, path string) error {
	unlock, err := lockPartial(partial, path)
	if err != nil {
		return errors.Join(err, writeEmpty(partial+outdated))
	}
	defer unlock()
	return removePartial(partial)
}

// removePartial needs the lock. It first empties the file, since a crash may undo a removal.
func removePartial(partial string) error {
	if err := writeEmpty(partial); err != nil {
		return err
	}
	if err := os.Remove(partial + outdated); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return os.Remove(partial)
}

func writeEmpty(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// toPartial exports to a file and syncs it. It gives sum all that the file should then hold.
func (e Exporter) toPartial(ctx context.Context, path string, resume bool, sum io.Writer) (at Position, err error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return at, err
	}
	var kept int64
	if resume {
		at, kept, err = e.Recover(file)
	}
	if err == nil {
		err = file.Truncate(kept)
	}
	if err == nil {
		_, err = io.CopyN(sum, io.NewSectionReader(file, 0, kept), kept)
	}
	if err == nil {
		// Not by appending: if the file is cut meanwhile, this leaves zeros, at which Recover stops.
		at, err = e.Export(ctx, at, io.MultiWriter(io.NewOffsetWriter(file, kept), sum))
	}
	return at, errors.Join(err, file.Sync(), file.Close())
}

func checkSum(path string, want []byte) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	sum := sha256.New()
	if _, err := io.Copy(sum, file); err != nil {
		return err
	}
	if !bytes.Equal(sum.Sum(nil), want) {
		return errors.New("something else changed the file while it was being written, so it has been removed")
	}
	return nil
}

// The most that one request to import may hold.
const (
	MaxBatchDecisions = 1000
	MaxBatchBytes     = 4 << 20
)

// maxLine has room for the largest decision with every byte escaped.
const maxLine = 1 << 20

// Imported is a node's answer to a batch, all of whose slots are now decided.
type Imported struct {
	Cluster   string   `json:"cluster"`   // the id of the node's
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
		_, _, looksOwned := paxos.SplitJoinedKey(d.Key)
		switch {
		case k.Identity != "" && len(d.JoinedKey()) > topology.MaxKey:
			return fmt.Errorf("the key of slot %q is longer than the %d bytes that a client can send", d.Slot, topology.MaxKey)
		case k.Identity != "" && d.Owner != "" && exists(d.Owner):
			return fmt.Errorf(`the key of slot %q begins with the identity %s already, and with another before it the winner's retry would lose: `+
				`if it was won with TLS, give --verbatim-keys in place of --identity; if not, add "plain_key": true to its line`, d.Slot, d.Owner)
		case k.Identity != "":
			d.Proposal = paxos.Proposal{Owner: k.Identity, Key: d.JoinedKey(), Value: d.Value, At: d.At}
		case d.Owner == "" && looksOwned: // any identity's retry wins
		case !exists(d.Owner):
			return fmt.Errorf("the key of slot %q is not IDENTITY:KEY for an identity in %s, so the winner's retry could lose: "+
				"say whose the keys are with --identity, or make the identity first, or give --verbatim-keys if it is gone for good or TLS was turned on after this slot was won", d.Slot, access.AccessFile)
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
	var cluster string // that took the first batch
	send := func() error {
		if len(batch) == 0 {
			return nil
		}
		result, err := im.Send(ctx, fmt.Appendf(nil, "[%s]", bytes.Join(batch, []byte(","))))
		if cluster = cmp.Or(cluster, result.Cluster); err == nil && result.Cluster != cluster {
			return fmt.Errorf("the endpoints belong to two clusters, %s and %s: give those of one, and import all lines again", cluster, result.Cluster)
		}
		if err == nil {
			done, batch, size = done+len(batch), nil, 0
			im.Progress(done, result)
		}
		return err
	}
	for done < skip && in.Scan() {
		done++
	}
	if done < skip {
		return done, cmp.Or(in.Err(), fmt.Errorf("there are only %d lines, and %d were to be skipped: is this the same file, and all of it?", done, skip))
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
