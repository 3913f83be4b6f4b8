package replica_test

import (
	"fmt"
	"strings"
	"testing"
	"unsafe"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
)

// runOf has the first replica of a formed group propose a value for each of its slots among some names, as one run.
func runOf(t testing.TB, names int, value string) (*replica.Run, []byte) {
	var b replica.RunBuilder
	b.Begin(new(replica.Run), replica.RunID{Home: 1, Boot: 7, Number: 300}, nil, names, 0)
	home := formGroup(t).members[0]
	for i := range names {
		home.ProposeInRun(&b, uint32(i), replica.WithTLS, replica.RequestID(i+1), fmt.Sprint("batch/", i), paxos.Proposal{Key: "k", Value: value})
	}
	run, message := b.End()
	return run, []byte(message)
}

func runOfReads(t testing.TB) (*replica.Run, []byte) {
	var b replica.RunBuilder
	b.Begin(new(replica.Run), replica.RunID{Home: 2, Boot: 7, Number: 300}, nil, 2, 0)
	reader := formGroup(t).members[1]
	reader.ReadInRun(&b, 3, 200, "x")
	reader.ReadInRun(&b, 4, 201, "y")
	run, message := b.End()
	return run, []byte(message)
}

func TestAFullRunAndItsBitsSurviveTheWire(t *testing.T) {
	sent, message := runOf(t, 2000, "v")
	run, err := replica.DecodeRun(1, message)
	if err != nil || run.ID != sent.ID || len(run.Slots) != replica.MaxRunSlots {
		t.Fatalf("got %d slots of the run %v: %v", len(run.Slots), run.ID, err)
	}
	for i := range run.Slots {
		got, want := &run.Slots[i], &sent.Slots[i]
		if got.Name() != want.Name() || got.Group() != want.Group() || got.Stamp() != want.Stamp() || got.Vote() != want.Vote() {
			t.Fatalf("slot %d arrived as %+v, and was sent as %+v", i, got, want)
		}
		votes := (&replica.RunEffects{Voted: []*replica.RunSlot{got}}).Gather(nil)
		bits, err := replica.DecodeRunBits(2, 1, votes[0].Append(nil))
		if slots := sent.Select(nil, bits.Slots); err != nil || bits.Run != sent.ID || len(slots) != 1 || slots[0] != want {
			t.Fatalf("the vote for slot %d arrived as %+v: %v", i, bits, err)
		}
	}
}

func TestWhatAReplicaKeepsOfASlotThatHasLeftOutlastsItsRun(t *testing.T) {
	sent, message := runOf(t, 20, "v")
	follower, run := formGroup(t).members[1], new(replica.Run)
	if err := run.Decode(1, nil, message, unsafe.String(&message[0], len(message))); err != nil {
		t.Fatal(err)
	}
	for i := range run.Slots {
		if !follower.ReceiveInRun(replica.Accept, 1, &run.Slots[i]) {
			t.Fatalf("slot %d did not enter", i)
		}
	}
	follower.LeaveRuns()
	run.Erase()
	clear(message)
	writes := follower.BeginFlush().Writes
	if len(writes) != len(sent.Slots) {
		t.Fatalf("%d slots have %d writes", len(sent.Slots), len(writes))
	}
	for i, w := range writes {
		if s := &sent.Slots[i]; w.Slot != s.Name() || w.Now != s.Vote() {
			t.Errorf("the vote for %s is written as %+v", s.Name(), w)
		}
	}
}

func TestAThousandSlotsOfOneGroupAreEachFoundInTheirRuns(t *testing.T) {
	group := formGroup(t)
	home, follower := group.members[0], group.members[1]
	var slots []*replica.RunSlot
	for name := 0; len(slots) < 1000; {
		var b replica.RunBuilder
		b.Begin(new(replica.Run), replica.RunID{Home: 1, Number: uint64(name)}, nil, 100, 0)
		for ; b.Len() < 100; name++ {
			home.ProposeInRun(&b, 0, replica.WithTLS, replica.RequestID(name+1), fmt.Sprint("slot/", name), paxos.Proposal{Key: "k", Value: fmt.Sprint(name)})
		}
		_, message := b.End()
		run, err := replica.DecodeRun(1, []byte(message))
		if err != nil {
			t.Fatal(err)
		}
		slots = run.Select(slots, replica.AllSlots)
	}
	for _, s := range slots {
		if !follower.ReceiveInRun(replica.Accept, 1, s) || follower.ReceiveInRun(replica.Accept, 1, s) {
			t.Fatalf("%s did not enter exactly once", s.Name())
		}
	}
	for i, s := range slots { // a third are decided and flushed, a third leave, and the rest move up
		if i%3 == 0 && !follower.ReceiveInRun(replica.Mark, 1, s) {
			t.Fatalf("the mark of %s did not find it", s.Name())
		} else if i%3 == 1 {
			follower.LeaveRun(s.Name())
		}
	}
	follower.BeginFlush()
	follower.EndFlush()
	for i, s := range slots {
		if stays := i%3 == 2; follower.HasVoteInRun(s.Name()) != stays || follower.ReceiveInRun(replica.Mark, 1, s) != stays {
			t.Errorf("slot %d, %s, should be in its run: %v", i, s.Name(), stays)
		}
	}
}

func TestAProposalThatIsTooLargeStaysOutOfARun(t *testing.T) {
	if run, _ := runOf(t, 20, strings.Repeat("v", 64<<10)); run != nil {
		t.Errorf("%d slots joined the run", len(run.Slots))
	}
}

func TestTheEncodingsOfRunsNeverChange(t *testing.T) {
	run, message := runOf(t, 4, "v")
	bits := replica.RunBits{Kind: replica.Mark, Run: run.ID, Slots: replica.SlotSet{0, 5}}
	const want = "030700000000000000ac02" +
		"003f4ef1c4baa9eae80762617463682f3000000000000100000000010001016b017600" +
		"023f4ef1c4baa9eae80762617463682f3200000000000100000000010001016b017600" +
		"033f4ef1c4baa9eae80762617463682f3300000000000100000000010001016b017600" +
		" 0c0700000000000000ac0200000000000000000500000000000000"
	if got := fmt.Sprintf("%x %x", message, bits.Append(nil)); got != want {
		t.Errorf("got %s", got)
	}
	const wantReads = "030700000000000000ac02" + "033f4ef1c4baa9eae801787f010000000100000000c801" + "043f4ef1c4baa9eae801797f010000000100000000c901"
	if _, got := runOfReads(t); fmt.Sprintf("%x", got) != wantReads {
		t.Errorf("got %x", got)
	}
}

func FuzzRun(f *testing.F) {
	_, message := runOf(f, 12, "v")
	_, reads := runOfReads(f)
	for _, message := range [][]byte{message, reads} {
		for n := range len(message) + 1 {
			f.Add(message[:n])
		}
	}
	f.Fuzz(func(t *testing.T, message []byte) {
		_, _ = replica.DecodeRunBits(1, 2, message)
		run, err := replica.DecodeRun(1, message)
		for i := 0; err == nil && i < len(run.Slots); i++ {
			if s := &run.Slots[i]; !s.IsRead() && !s.Vote().Voted.IsHome() || !strings.Contains(string(message), s.Name()) {
				t.Errorf("slot %q has the vote %+v", s.Name(), s.Vote())
			}
		}
	})
}
