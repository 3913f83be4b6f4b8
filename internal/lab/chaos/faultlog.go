package chaos

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/verdict-project/verdict/internal/lab/fault"
	"github.com/verdict-project/verdict/internal/lab/history"
	"github.com/verdict-project/verdict/internal/lab/workload"
)

// loggedFault is a fault that somebody else did. It took effect at some time in its span.
type loggedFault struct {
	workload.Fault
	span history.Span
}

// readFaultLog reads one JSON object for each fault: that of a workload file, but
// with "at_s" and "until_s" in Unix time. Nodes are numbered as the endpoints are.
func readFaultLog(path string, origin time.Time, nodes int) (log []loggedFault, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	since := func(unix float64) time.Duration { return time.UnixMicro(int64(unix * 1e6)).Sub(origin) }
	decoder := json.NewDecoder(file)
	decoder.DisallowUnknownFields()
	for last := time.Duration(0); ; {
		var line struct {
			workload.Fault
			Until float64 `json:"until_s"`
		}
		err := decoder.Decode(&line)
		if errors.Is(err, io.EOF) {
			return log, nil
		}
		f := loggedFault{line.Fault, history.Span{From: since(line.AtSeconds), To: since(line.Until)}}
		if err = cmp.Or(err, fault.Validate(f.Fault, nodes), f.follows(last)); err != nil {
			return nil, fmt.Errorf("%s, fault %d: %w", path, len(log)+1, err)
		}
		log, last = append(log, f), f.span.To
	}
}

func (f loggedFault) follows(last time.Duration) error {
	if f.span.From < last || f.span.To < f.span.From {
		return errors.New(`"at_s" and "until_s" must be Unix times within the run, and each fault must end before the next begins`)
	}
	return nil
}

// replay writes the chronicle of the logged faults, and of what the nodes said meanwhile.
func (c *chronicle) replay(log []loggedFault, sightings []sighting) {
	var now time.Duration
	c.now = func() time.Duration { return now }
	// hear takes in the sightings up to a time. One that a fault has overtaken is out of date.
	hear := func(since, until time.Duration) {
		for ; len(sightings) > 0 && sightings[0].To < until; sightings = sightings[1:] {
			seen := sightings[0]
			if s, version := c.current(); seen.state == ready && seen.From >= since && s.catchingUp(seen.node) {
				now = seen.To
				c.recovered(seen.node, version)
			}
		}
	}
	var quietSince time.Duration
	for _, f := range log {
		hear(quietSince, f.span.From)
		now = f.span.From
		c.begin(f.Fault)
		now, quietSince = f.span.To, f.span.To
		c.end()
	}
	hear(quietSince, forever)
}

// concerned returns the nodes of each fault. One that names none, as a heal
// does, concerns those of the last.
func concerned(log []loggedFault) [][]int {
	nodes := make([][]int, len(log))
	for i, f := range log {
		if nodes[i] = slices.Concat(f.Nodes.Numbers, f.To); len(nodes[i]) == 0 && i > 0 {
			nodes[i] = nodes[i-1]
		}
	}
	return nodes
}
