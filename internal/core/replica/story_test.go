package replica_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/seal"
)

// TestStories runs the scripts in testdata. Each tells of one race, in a formed
// group of five replicas a to e that are asked about one slot. The checker
// searches all races; these are for people to read. Regenerate with -rewrite.
//
//	propose a VALUE | read a | timeout a | vouch a | standing a
//	propose-in-run a VALUE
//	try-end a         a ends its catch-up without a current majority, if the rules allow
//	catch-up a b c    a copies all that it can while only these reach each other; the messages are not shown
//	form a b c        begin again, with a group of these
//	park a [b c] | resume a   b and c are its sponsors
//	lose a e          a is told that e is lost for good
//	backup a          for "restart a restored", which otherwise goes back to just before the group formed
//	pull a b c        a pulls from b and c; "probe" brings no records
//	deliver a b       what is in flight to these, once
//	flush a b
//	run a b c         deliver among these, and flush them, until nothing moves
//	rehome a VERSION b   a learns a map that makes b the slot's home
//	turn b a          b passes the seat of a over, or gives it its slots back
//	permit a          "verdict bootstrap" gives a the permit for its first disk
//	drop              all that is in flight
//	cut a b c         from now on, messages between a and each of these are lost; "cut a" ends that
//	restart a [empty|restored] [unknown|behind]
//	restart a low     with a boot id below all earlier ones
//	restart a reticent   as in a server: a disk that counts for nothing withholds its claim until it can catch up
//	restart a stamped    as in a server: it notes which seats it has met
//	restart a reseated   under a later map, by which its seat has left it and come back
//	restart a returning  the same, but that move has not finished
//	restart f empty   a sixth node starts, to take the seat of c over
//	restart f empty enrolled   as a learner, until "grant f"
//	restart f finished   under a map by which that move has finished
//	restart f learner    under a map by which the seat has moved on from f, and f is its learner again
//	restart g empty   so does a seventh, to which a later map gives that seat
//	restart h empty for e   a new node takes over another seat than that of c
//	unfit f [a b]     f's links to these, and no others, are down just now
//	close a | retire a   the span that holds the slot; a retired record is deleted as soon as that is flushed
//	sweep a           a sweeps that span, or ends the sweep whose read has been answered
//	swap a            a goes to its other machine, with the next restart
func TestStories(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		g := formGroup(t)
		datadriven.RunTest(t, path, func(_ *testing.T, d *datadriven.TestData) string {
			var args []string
			for _, arg := range d.CmdArgs {
				args = append(args, arg.Key)
			}
			g.transcript.Reset()
			g.command(d.Cmd, args)
			return g.transcript.String()
		})
	})
}

const (
	names     = "abcde"
	newHolder = "fgh"
	slot      = "batch/3" // its home is a

	firstDisk replica.DiskID = 1
	// bootShift keeps boot ids as far apart as random ones are.
	bootShift = 24
)

type group struct {
	t          testing.TB
	absent     int // of the five seats
	members    [len(names + newHolder)]member
	inFlight   []replica.Message
	runs       storyRuns
	requests   replica.RequestID
	transcript strings.Builder
	// tooOld names the nodes whose pages are those of release 0.2.0, which drops the doubts of a pull and gives no boot id.
	tooOld string
}

type member struct {
	*replica.Replica
	disk   *memoryDisk
	backup *memoryDisk
	diskID replica.DiskID
	other  *memoryDisk // of its other machine
	boots  uint64
	voting bool
	cutOff paxos.Seats
	sweep  *replica.Sweep
	run    *replica.Run // the latest
}

func formGroup(t testing.TB) *group {
	g := &group{t: t}
	g.form(strings.Split(names, ""))
	return g
}

func (g *group) form(all []string) {
	*g = group{t: g.t, absent: len(names) - len(all)}
	for _, name := range all {
		g.command("restart", []string{name, "empty"})
		g.command("permit", []string{name})
		g.command("flush", []string{name})
		g.command("backup", []string{name})
	}
	for range 3 {
		for _, name := range all {
			g.command("pull", append([]string{name}, all...))
		}
		g.command("run", all)
	}
	g.transcript.Reset()
}

func (g *group) catchUp(among []string) {
	for range 6 {
		g.command("pull", append(among[:1:1], strings.Split(names[:len(names)-g.absent], "")...))
		g.command("run", among)
		g.command("try-end", among[:1])
		g.command("run", among)
		g.command("drop", nil)
	}
	told := g.transcript.String()
	g.transcript.Reset()
	for line := range strings.Lines(told) {
		if !strings.Contains(line, " -> ") {
			g.transcript.WriteString(line)
		}
	}
}

func index(name string) int { return strings.Index(names+newHolder, name) }

func nameOf(id replica.NodeID) string { return (names + newHolder)[id-1 : id] }

func seats(named []string) (set paxos.Seats) {
	for _, name := range named {
		set = set.With(paxos.Seat(index(name)))
	}
	return set
}

// tell runs commands that are separated by semicolons.
func (g *group) tell(story string) {
	for line := range strings.SplitSeq(story, ";") {
		words := strings.Fields(line)
		g.command(words[0], words[1:])
	}
}

func (g *group) command(verb string, args []string) {
	switch verb {
	case "form":
		g.form(args)
	case "catch-up":
		g.catchUp(args)
	case "drop":
		g.inFlight, g.runs.inFlight = nil, nil
	case "deliver":
		g.deliver(names+newHolder, strings.Join(args, ""))
	case "flush":
		g.flush(strings.Join(args, ""))
	case "run":
		among := strings.Join(args, "")
		for g.flush(among)+g.deliver(among, among) > 0 {
		}
	default:
		g.event(verb, index(args[0]), args[1:])
		g.collect(index(args[0]))
	}
}

func (g *group) event(verb string, i int, args []string) {
	m := &g.members[i]
	switch verb {
	case "propose":
		g.requests++
		m.Propose(g.requests, slot, paxos.Proposal{Key: "key of " + args[0], Value: args[0]})
	case "propose-in-run":
		g.proposeInRun(i, args[0])
	case "read":
		g.requests++
		m.Read(g.requests, slot)
	case "timeout":
		m.Timeout(slot)
	case "close":
		m.Close(span)
	case "retire":
		m.Retire(span)
	case "sweep":
		g.sweep(i)
	case "permit":
		m.Permit(firstDisk)
	case "grant":
		m.Grant()
	case "vouch":
		m.Vouch()
	case "park":
		m.ParkWith(seats(args))
	case "resume":
		m.Resume()
	case "lose":
		m.Lose(replica.NodeID(index(args[0]) + 1))
	case "unfit":
		m.SetUnfit(seats(args))
	case "cut":
		m.cutOff = seats(args)
	case "swap":
		m.disk, m.other = m.other, m.disk
	case "standing":
		fmt.Fprintln(&g.transcript, m.Header().Standing)
	case "try-end":
		m.TryEndCatchUp()
	case "backup":
		m.backup = &memoryDisk{m.disk.header, maps.Clone(m.disk.records), m.disk.markers}
	case "rehome":
		var zones [paxos.MaxSeats]string
		zones[index(args[1])] = "home"
		m.Rehome(paxos.NewHomes(uint32(args[0][0]-'0'), []paxos.HomeRule{{Zone: "home"}}, zones))
	case "turn":
		m.NextTurn(paxos.Seat(index(args[0])), true)
	case "pull", "probe":
		for _, source := range args {
			m.Pull(paxos.Seat(index(source)), verb == "probe")
		}
	case "restart":
		if slices.Contains(args, "empty") {
			m.disk = &memoryDisk{records: map[string]paxos.Record{}}
			m.diskID++
		}
		if slices.Contains(args, "restored") {
			m.disk = m.backup
		}
		evidence := replica.Current
		for _, standing := range []replica.Standing{replica.Unknown, replica.Behind} {
			if slices.Contains(args, standing.String()) {
				evidence = standing
			}
		}
		m.boots++
		cfg := replica.Config{Self: replica.NodeID(i + 1), Boot: m.boots << bootShift, Disk: m.diskID, Seat: paxos.Seat(i)}
		for seat := range len(names) - g.absent {
			cfg.Holders[seat].Holder = replica.NodeID(seat + 1)
		}
		if i >= len(names) {
			cfg.Seat, cfg.Term = paxos.Seat(index("c")), uint32(1+i-len(names))
		}
		if at := slices.Index(args, "for"); at >= 0 {
			cfg.Seat = paxos.Seat(index(args[at+1]))
		}
		if slices.Contains(args, "low") {
			cfg.Boot = m.boots
		}
		if slices.Contains(args, "reseated") {
			cfg.Term, cfg.Holders[i].Term = 3, 3
		}
		if slices.Contains(args, "returning") {
			cfg.Term = 3
		}
		if slices.Contains(args, "finished") {
			cfg.Holders[cfg.Seat] = replica.Incarnation{Term: cfg.Term, Holder: cfg.Self}
		}
		cfg.Learner = slices.Contains(args, "enrolled")
		if slices.Contains(args, "learner") {
			cfg.Term, cfg.Learner = 5, true
		}
		cfg.Markers, cfg.Reticent = m.disk.markers, slices.Contains(args, "reticent")
		cfg.Stamped = slices.Contains(args, "stamped")
		m.Replica, m.run = replica.Start(cfg, m.disk, m.disk.header, evidence), nil
	default:
		g.t.Fatalf("unknown command %q", verb)
	}
}

var span = seal.Prefix("batch/")

func (g *group) sweep(i int) {
	m := &g.members[i]
	if m.sweep == nil {
		if m.sweep, _ = m.BeginSweep(span); m.sweep == nil {
			fmt.Fprintln(&g.transcript, "not ready")
			return
		}
		m.sweep.Found(replica.Entry{Slot: slot, Record: m.disk.records[slot]})
	}
	if len(m.sweep.Unfinished()) > 0 {
		g.event("read", i, nil)
		fmt.Fprintln(&g.transcript, "reads the slot")
		return
	}
	_, _, attests := m.EndSweep(m.sweep)
	m.sweep = nil
	fmt.Fprintf(&g.transcript, "%v, attests: %v\n", m.Markers().StageOf(span), attests)
}

func (g *group) deliver(senders, receivers string) (delivered int) {
	inFlight := g.inFlight
	g.inFlight = nil
	delivered = g.deliverRuns(senders, receivers)
	for _, sent := range inFlight {
		if !strings.Contains(senders, nameOf(sent.From)) || !strings.Contains(receivers, nameOf(sent.To)) {
			g.inFlight = append(g.inFlight, sent)
			continue
		}
		if g.members[sent.From-1].cutOff.Has(paxos.Seat(sent.To-1)) || g.members[sent.To-1].cutOff.Has(paxos.Seat(sent.From-1)) {
			continue
		}
		m, err := replica.DecodeMessage(sent.From, sent.To, sent.Append(nil))
		if err != nil {
			g.t.Fatal(err)
		}
		if m.Kind == replica.Page && strings.Contains(g.tooOld, nameOf(m.From)) {
			m.Pull.Doubts, m.Page.Unclaimed, m.Page.Succession.Granted = "", 0, replica.Epoch{}
		}
		g.members[m.To-1].Receive(&m)
		g.collect(int(m.To - 1))
		delivered++
	}
	return delivered
}

func (g *group) flush(which string) (flushed int) {
	for _, name := range which {
		i := index(string(name))
		if m := &g.members[i]; m.Urgency() != replica.Clean {
			m.disk.write(m.BeginFlush())
			m.EndFlush()
			g.collect(i)
			flushed++
		}
	}
	return flushed
}

// collect writes a member's effects into the transcript, a broadcast on one line.
func (g *group) collect(i int) {
	m := &g.members[i]
	effects, to := m.Effects(), ""
	g.collectRuns(i, &effects.Runs)
	for n, sent := range effects.Messages {
		for id := range effects.Messages[n].Recipients {
			sent.To = id
			g.inFlight, to = append(g.inFlight, sent), to+nameOf(id)
		}
		if n+1 == len(effects.Messages) || describe(effects.Messages[n+1]) != describe(sent) {
			fmt.Fprintf(&g.transcript, "%c -> %s: %s\n", (names + newHolder)[i], to, describe(sent))
			to = ""
		}
	}
	for _, s := range effects.Runs.Answered {
		effects.Answers = append(effects.Answers, s.Answer())
	}
	for _, answer := range effects.Answers {
		if m.sweep != nil {
			m.sweep.Answered(slot, answer.Outcome)
		}
		fmt.Fprintln(&g.transcript, strings.TrimSpace(fmt.Sprintf("%c answers %v %s", (names + newHolder)[i], answer.Outcome, answer.Decision.Value)))
	}
	if m.voting != m.Voting() {
		m.voting = m.Voting()
		fmt.Fprintf(&g.transcript, "%c votes: %v\n", (names + newHolder)[i], m.voting)
	}
}

func describe(m replica.Message) string {
	words := []string{m.Kind.String()}
	for _, b := range []paxos.Ballot{m.Ballot, m.Other} {
		if !b.IsZero() {
			b.Boot = b.Boot>>bootShift + b.Boot%(1<<bootShift) // the start, plus the renewals
			words = append(words, b.String())
		}
	}
	return strings.TrimSpace(strings.Join(append(words, m.Proposal.Value), " "))
}

// memoryDisk hands over all its records in every page.
type memoryDisk struct {
	header  replica.Header
	records map[string]paxos.Record
	markers *seal.Markers
}

func (d *memoryDisk) write(batch replica.Batch) {
	if batch.Header != nil {
		d.header = *batch.Header
	}
	for w := range batch.AllWrites {
		d.records[w.Slot] = w.Now
	}
	if batch.Markers != nil {
		d.markers = batch.Markers
		maps.DeleteFunc(d.records, func(slot string, _ paxos.Record) bool { return d.markers.Stage(slot) == seal.Retired })
	}
}

func (d *memoryDisk) Record(slot string) (paxos.Record, error) { return d.records[slot], nil }

func (d *memoryDisk) Summary(replica.Cursor, bool) replica.Summary { return "" }

func (d *memoryDisk) Changes(_ replica.Cursor, _ replica.Summary, probe bool) (replica.Changes, error) {
	if probe {
		return replica.Changes{End: len(d.records) == 0}, nil
	}
	changes := replica.Changes{End: true}
	for _, slot := range slices.Sorted(maps.Keys(d.records)) {
		changes.Entries = append(changes.Entries, replica.Entry{Slot: slot, Record: d.records[slot]})
	}
	return changes, nil
}
