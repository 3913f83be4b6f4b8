package chaos

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/lab/history"
	"github.com/verdict-project/verdict/internal/lab/workload"
)

// A record file lets several machines load one cluster, and one judge all that they saw.
// It is JSON lines: when the run began, then each request, and last a summary.
type recordLine struct {
	Began   time.Time        `json:"began,omitzero"`
	Request *history.Request `json:"request,omitempty"`
	Summary *summary         `json:"summary,omitempty"`
}

// summary is what a recording run knows besides its requests. Its times count from when it began.
type summary struct {
	Endpoints    []string
	Members      int
	Layout       string  // the last cluster file
	Held         [][]int // see external.held
	Polls        []poll
	LoadEnd, End time.Duration
	Decisions    int
	Unsent       int64
	Findings     history.Findings // from reading back
	Stalls       []history.Span   // of the recorder
	TLS          bool
}

type recordFile struct {
	origin time.Time
	file   io.Closer

	mu  sync.Mutex
	out *bufio.Writer // keeps its first error for finish
}

func createRecord(path string, origin time.Time) (*recordFile, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	return newRecord(file, origin), nil
}

func newRecord(file io.WriteCloser, origin time.Time) *recordFile {
	f := &recordFile{origin: origin, file: file, out: bufio.NewWriterSize(file, 1<<20)}
	f.write(recordLine{Began: origin})
	return f
}

func (f *recordFile) addRequest(r history.Request) {
	// Times follow the monotonic clock, so that setting the machine's clock cannot reorder them.
	r.Start, r.End = f.origin.Add(r.Start.Sub(f.origin)), f.origin.Add(r.End.Sub(f.origin))
	f.write(recordLine{Request: &r})
}

func (f *recordFile) write(line recordLine) {
	text, _ := json.Marshal(line) // none of its types can fail to encode
	f.mu.Lock()
	defer f.mu.Unlock()
	_, _ = f.out.Write(append(text, '\n')) // the buffer keeps its error for finish
}

func (f *recordFile) flush() {
	f.mu.Lock()
	defer f.mu.Unlock()
	_ = f.out.Flush() // the buffer keeps its error for finish
}

func (f *recordFile) finish(s *summary) error {
	f.write(recordLine{Summary: s})
	return errors.Join(f.out.Flush(), f.file.Close())
}

// readRequests passes on each request of a record, and returns its summary.
func readRequests(record *json.Decoder, add func(history.Request)) (*summary, error) {
	for {
		var line recordLine
		if err := record.Decode(&line); err != nil {
			return nil, err
		}
		if line.Request != nil {
			add(*line.Request)
		}
		if line.Summary != nil {
			return line.Summary, nil
		}
	}
}

// Export is a file that "verdict export" wrote.
type Export struct {
	Path  string
	Began time.Time
}

// Judge judges together the record files of runs on one cluster, and exports of that cluster.
// Of cfg it uses FaultLog, without which it judges no deadline, and Dir.
func Judge(cfg Config, records []string, exports []Export) (*Report, error) {
	cfg.Workload = &workload.Workload{Name: "recorded"}
	r := &run{Config: cfg, findings: history.NewFindings()}
	if err := os.MkdirAll(r.Dir, 0o755); err != nil {
		return nil, err
	}
	files, began := make([]*json.Decoder, len(records)), make([]time.Time, len(records))
	for i, path := range records {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		var first recordLine
		if files[i] = json.NewDecoder(bufio.NewReaderSize(file, 1<<20)); files[i].Decode(&first) != nil || first.Began.IsZero() {
			return nil, fmt.Errorf("%s is not a record from 'verdict chaos --record'", path)
		}
		began[i] = first.Began
	}
	r.origin = slices.MinFunc(began, time.Time.Compare)
	r.clients, r.stateLog = &clients{history: history.New(r.origin)}, newStateLog(nil, nil)
	summaries := make([]*summary, len(records))
	var reading errgroup.Group
	for i, path := range records {
		reading.Go(func() (err error) {
			summaries[i], err = readRequests(files[i], func(request history.Request) {
				r.requests.Add(1)
				r.history.Add(request)
			})
			if err != nil {
				return fmt.Errorf("%s is damaged, or its run did not finish: %w", path, err)
			}
			if _, err := files[i].Token(); !errors.Is(err, io.EOF) {
				return fmt.Errorf("%s goes on after the end of its run; give each record as a file of its own", path)
			}
			return nil
		})
	}
	if err := reading.Wait(); err != nil {
		return nil, err
	}
	loadEnd, end, err := r.merge(summaries, began)
	if err == nil && r.FaultLog != "" {
		err = r.external.readFaults(r.FaultLog, r.origin)
	}
	for _, export := range exports {
		err = errors.Join(err, r.judgeExport(export))
	}
	if err != nil {
		return nil, err
	}
	return r.judge(loadEnd, end)
}

// merge takes in the summaries of runs that began at the given times, and returns when the last load and the last run ended.
func (r *run) merge(summaries []*summary, began []time.Time) (loadEnd, end time.Duration, err error) {
	first := summaries[0]
	o := &external{endpoints: first.Endpoints, members: first.Members, held: make([][]int, len(first.Held))}
	if o.layout, err = topology.Parse([]byte(first.Layout)); err != nil {
		return 0, 0, err
	}
	for i, s := range summaries {
		if !slices.Equal(s.Endpoints, o.endpoints) || s.Members != o.members || len(s.Held) != len(o.held) {
			return 0, 0, errors.New("the records must be of the same --endpoints, in the same order, and begin with the same members")
		}
		offset := began[i].Sub(r.origin)
		for _, seen := range s.Polls {
			seen.From, seen.To = seen.From+offset, seen.To+offset
			o.polls = append(o.polls, seen)
		}
		for _, stall := range s.Stalls {
			r.stateLog.hostStall(history.Span{From: stall.From + offset, To: stall.To + offset})
		}
		for group, holders := range s.Held {
			o.held[group] = slices.Compact(slices.Sorted(slices.Values(slices.Concat(o.held[group], holders))))
		}
		loadEnd, end = max(loadEnd, s.LoadEnd+offset), max(end, s.End+offset)
		r.decisions += s.Decisions
		r.unsent.Add(s.Unsent)
		r.findings.Add(s.Findings)
	}
	slices.SortFunc(o.polls, func(a, b poll) int { return cmp.Compare(a.To, b.To) })
	r.external, r.Endpoints, r.stateLog.tls = o, o.endpoints, first.TLS
	return loadEnd, end, nil
}

func (r *run) judgeExport(export Export) error {
	file, err := os.Open(export.Path)
	if err != nil {
		return err
	}
	defer file.Close()
	r.history.CheckExport(func(yield func(history.Decision) bool) {
		for d, bad := range admin.ReadLines(file, 0) {
			if err = bad; err != nil || !yield(history.Decision{Slot: d.Slot, Key: d.JoinedKey(), Value: d.Value}) {
				return
			}
		}
	}, export.Began.Sub(r.origin), r.findings)
	if err != nil {
		return fmt.Errorf("%s: %w", export.Path, err)
	}
	return nil
}
