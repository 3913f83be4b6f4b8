// Package timeline works out, from the faults alone, what each node owed its clients at each moment.
// It never asks a node. It takes every node to be in every group, of five seats or of three.
package timeline

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"math"
	"math/bits"
	"slices"
	"strconv"
	"strings"
	"time"
)

// kind is what a fault does to its nodes.
type kind string

const (
	down   kind = "down"   // killed, stopped or frozen, and back with the same disk and its mark
	reboot kind = "reboot" // down, and back without its mark
	forget kind = "forget" // down, and back with an empty, old or damaged disk; or new
	stuck  kind = "stuck"  // running, on a disk that is full or hangs
	cut    kind = "cut"    // no packet passes between them and the others
	mute   kind = "mute"   // no packet passes from them to the others
	note   kind = "note"   // excuses nothing, like a slow disk or a clock that jumps
)

// set has a bit for each node.
type set uint8

const maxNodes = 8

func (s set) has(node int) bool { return s&(1<<node) != 0 }
func (s set) size() int         { return bits.OnesCount8(uint8(s)) }

// moment is when something took effect: between the start of its command and the end.
type moment struct{ earliest, latest time.Duration }

type fault struct {
	from, until   moment
	kind          kind
	nodes, others set
}

// possibly and surely differ while a command runs. The doubt always goes to the service.
func (f fault) possibly(t time.Duration) bool {
	return f.from.earliest <= t+tick && t <= f.until.latest
}
func (f fault) surely(t time.Duration) bool { return f.from.latest <= t && t+tick <= f.until.earliest }

// parse reads lines of the form FROM UNTIL KIND NODES [OTHERS].
func parse(r io.Reader, names []string) ([]fault, error) {
	var faults []fault
	lines := bufio.NewScanner(r)
	for number := 1; lines.Scan(); number++ {
		line, _, _ := strings.Cut(lines.Text(), "#")
		fields := strings.Fields(line)
		if len(fields) == 0 {
			continue
		}
		f, err := parseFault(fields, names)
		if err != nil {
			return nil, fmt.Errorf("line %d of the timeline: %w", number, err)
		}
		faults = append(faults, f)
	}
	return faults, lines.Err()
}

func parseFault(fields, names []string) (f fault, err error) {
	if len(fields) < 4 || len(fields) > 5 {
		return f, errors.New("want FROM UNTIL KIND NODES [OTHERS]")
	}
	if f.kind = kind(fields[2]); !slices.Contains([]kind{down, reboot, forget, stuck, cut, mute, note}, f.kind) {
		return f, fmt.Errorf("%q is no kind of fault", f.kind)
	}
	var errs [4]error
	f.from, errs[0] = parseMoment(fields[0])
	f.until, errs[1] = parseMoment(fields[1])
	f.nodes, errs[2] = parseSet(fields[3], names)
	f.others = ^f.nodes
	if len(fields) == 5 {
		f.others, errs[3] = parseSet(fields[4], names)
	}
	if f.until.latest < f.from.earliest {
		return f, errors.Join(append(errs[:], errors.New("it ends before it begins"))...)
	}
	return f, errors.Join(errs[:]...)
}

func parseMoment(text string) (moment, error) {
	if text == "never" {
		return moment{math.MaxInt64, math.MaxInt64}, nil
	}
	first, last, isRange := strings.Cut(text, "..")
	if !isRange {
		last = first
	}
	earliest, err1 := Time(first)
	latest, err2 := Time(last)
	return moment{earliest, latest}, errors.Join(err1, err2)
}

// Time reads seconds since the Unix epoch, as `date +%s.%N` prints them.
func Time(text string) (time.Duration, error) {
	seconds, err := strconv.ParseFloat(text, 64)
	return time.Duration(seconds * float64(time.Second)), err
}

func parseSet(text string, names []string) (s set, err error) {
	for name := range strings.SplitSeq(text, ",") {
		node := slices.Index(names, name)
		if node < 0 {
			return 0, fmt.Errorf("the record has no node %q", name)
		}
		s |= 1 << node
	}
	return s, nil
}
