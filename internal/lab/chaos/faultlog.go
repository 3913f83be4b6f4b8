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
// The faults may overlap and be in any order. They are returned in the order of their ends.
func readFaultLog(path string, origin time.Time, nodes int) (log []loggedFault, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	since := func(unix float64) time.Duration { return time.UnixMicro(int64(unix * 1e6)).Sub(origin) }
	decoder := json.NewDecoder(file)
	decoder.DisallowUnknownFields()
	for {
		var line struct {
			workload.Fault
			Until float64 `json:"until_s"`
		}
		err := decoder.Decode(&line)
		if errors.Is(err, io.EOF) {
			slices.SortStableFunc(log, func(a, b loggedFault) int { return cmp.Compare(a.span.To, b.span.To) })
			return log, nil
		}
		f := loggedFault{line.Fault, history.Span{From: since(line.AtSeconds), To: since(line.Until)}}
		if err = cmp.Or(err, fault.Validate(f.Fault, nodes), f.checkTimes()); err != nil {
			return nil, fmt.Errorf("%s, fault %d: %w", path, len(log)+1, err)
		}
		log = append(log, f)
	}
}

func (f loggedFault) checkTimes() error {
	if f.span.From < -24*time.Hour || f.span.To < f.span.From {
		return errors.New(`"at_s" and "until_s" must be Unix times around those of the run, in that order`)
	}
	return nil
}

// mends reports whether a fault can only make things better.
func (f loggedFault) mends() bool {
	return slices.Contains([]string{"start", "resume", "heal", "mend-disk", "settle"}, f.Do) || (f.Do == "delay" || f.Do == "loss") && f.Ms+f.Share == 0
}

// replay returns the chronicle of logged faults, and of what the nodes said meanwhile. While
// some faults are under way, any of them may have taken effect, so a period holds the two
// extremes: only those that harm have, or only those that mend.
func replay(healthy fault.State, log []loggedFault, sightings []sighting) *chronicle {
	times := []time.Duration{-history.Settling} // the cluster is taken to have been up before the run
	c := new(chronicle)
	for _, f := range log {
		times = append(times, f.span.From, f.span.To)
		f.AtSeconds = f.span.From.Seconds()
		c.faults = append(c.faults, f.Fault)
	}
	slices.Sort(times)
	times = append(slices.Compact(times), forever)
	done := firstSituation(healthy)
	for i, now := range times[:len(times)-1] {
		for ; len(log) > 0 && log[0].span.To <= now; log = log[1:] {
			done = done.after(log[0].Fault)
		}
		worst, best, quiet := done, done, true
		for _, f := range log {
			switch {
			case f.span.From > now:
				continue
			case f.mends():
				best = best.after(f.Fault)
			default:
				worst = worst.during(f.Fault)
			}
			quiet = false
		}
		c.periods = append(c.periods, period{now, []situation{best, worst}})
		// A node's word that it is ready is out of date if a fault came while it was being asked.
		for ; len(sightings) > 0 && sightings[0].To < times[i+1]; sightings = sightings[1:] {
			if seen := sightings[0]; quiet && seen.State == ready && seen.From >= now && done.catchingUp(seen.Node) {
				done = done.recovered(seen.Node)
				c.periods = append(c.periods, period{seen.To, []situation{done}})
			}
		}
	}
	return c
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
