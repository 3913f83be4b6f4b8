package notes

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/verdict-project/verdict/audit/timeline"
)

// note is a line of the form FROM..UNTIL ACTION MACHINES [OTHERS], with an action of round/schedule.
type note struct{ when, action, machines, others string }

// spell is a line of the timeline.
type spell struct{ from, until, kind, machines string }

// story holds the spells that have ended, and those that go on: at most one for each part of a machine, and the network's.
type story struct {
	ended         []spell
	process, disk map[string]spell
	network       []spell
	started       map[string]bool
	troubled      bool // so a machine that now starts for the first time is no founder
}

// Timeline writes the timeline that the notes amount to. They may be in any order.
func Timeline(in io.Reader, out io.Writer) error {
	notes, err := read(in)
	if err != nil {
		return err
	}
	s := story{process: map[string]spell{}, disk: map[string]spell{}, started: map[string]bool{}}
	for _, n := range notes {
		if err := s.add(n); err != nil {
			return fmt.Errorf("the note %q: %w", n, err)
		}
	}
	s.heal("never")
	for _, part := range []map[string]spell{s.process, s.disk} {
		for _, machine := range slices.Sorted(maps.Keys(part)) {
			s.end(part, machine, "never")
		}
	}
	for _, f := range s.ended {
		if _, err := fmt.Fprintln(out, f.from, f.until, f.kind, f.machines); err != nil {
			return err
		}
	}
	return nil
}

func read(in io.Reader) (notes []note, err error) {
	began := map[note]int64{}
	lines := bufio.NewScanner(in)
	for lines.Scan() {
		line, _, _ := strings.Cut(lines.Text(), "#")
		fields := strings.Fields(line)
		if len(fields) == 0 {
			continue
		}
		first, _, _ := strings.Cut(fields[0], "..")
		t, err := timeline.Time(first)
		if err != nil || len(fields) < 3 || len(fields) > 4 {
			return nil, fmt.Errorf("the note %q: want FROM..UNTIL ACTION MACHINES [OTHERS]", line)
		}
		n := note{fields[0], fields[1], fields[2], strings.Join(fields[3:], "")}
		notes, began[n] = append(notes, n), int64(t)
	}
	slices.SortStableFunc(notes, func(a, b note) int { return cmp.Compare(began[a], began[b]) })
	return notes, lines.Err()
}

func (s *story) add(n note) error {
	s.troubled = s.troubled || n.action != "start"
	switch n.action {
	case "HEAL":
		s.heal(n.when)
	case "CUT", "MUTE":
		s.heal(n.when)
		s.network = []spell{{from: n.when, kind: strings.ToLower(n.action), machines: strings.TrimSpace(n.machines + " " + n.others)}}
	case "SPLIT":
		s.heal(n.when)
		s.network = []spell{{from: n.when, kind: "cut", machines: n.machines}, {from: n.when, kind: "cut", machines: n.others}}
	default:
		for machine := range strings.SplitSeq(n.machines, ",") {
			if err := s.befall(machine, n); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *story) befall(machine string, n note) error {
	switch n.action {
	case "kill", "term", "pause", "POWER", "DESTROY":
		return begin(s.process, spell{from: n.when, kind: "down", machines: machine})
	case "restore", "wipe", "corrupt":
		return s.worsen(machine, "forget")
	case "boot":
		if err := s.worsen(machine, "reboot"); err != nil {
			return err
		}
		return s.end(s.process, machine, n.when)
	case "start", "resume":
		if !s.started[machine] {
			s.firstStart(machine)
		}
		return s.end(s.process, machine, n.when)
	case "fill", "HANG":
		return begin(s.disk, spell{from: n.when, kind: "stuck", machines: machine})
	case "SLOW", "CRAWL":
		return begin(s.disk, spell{from: n.when, kind: "note", machines: machine})
	case "free", "MEND":
		return s.end(s.disk, machine, n.when)
	case "snapshot", "copy", "ahead", "behind":
		return nil
	}
	return fmt.Errorf("%q is no action", n.action)
}

func (s *story) firstStart(machine string) {
	s.started[machine] = true
	s.process[machine] = spell{from: "0", kind: "down", machines: machine}
	if s.troubled {
		s.worsen(machine, "forget")
	}
}

// worsen says what a machine that is down will have lost when it returns.
func (s *story) worsen(machine, kind string) error {
	f, down := s.process[machine]
	if !down {
		return fmt.Errorf("%s is not down; is a note missing?", machine)
	}
	if f.kind != "forget" {
		f.kind = kind
	}
	s.process[machine] = f
	return nil
}

func begin(part map[string]spell, f spell) error {
	if earlier, ok := part[f.machines]; ok {
		return fmt.Errorf("what befell %s at %s has not ended; is a note missing?", f.machines, earlier.from)
	}
	part[f.machines] = f
	return nil
}

func (s *story) end(part map[string]spell, machine, when string) error {
	f, ok := part[machine]
	if !ok {
		return fmt.Errorf("nothing had befallen %s; is a note missing?", machine)
	}
	delete(part, machine)
	f.until = when
	s.ended = append(s.ended, f)
	return nil
}

func (s *story) heal(when string) {
	for _, f := range s.network {
		f.until = when
		s.ended = append(s.ended, f)
	}
	s.network = nil
}
