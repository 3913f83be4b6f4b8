package mesh_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/verdict-project/verdict/internal/node/mesh"
	"github.com/verdict-project/verdict/internal/transport/peer"
	"github.com/verdict-project/verdict/internal/transport/socket/sockettest"
)

// machine counts how often its disk is told to flush, and its network to write.
type machine struct {
	*mesh.Outbox
	roundTrip       time.Duration
	flushes, writes atomic.Int64
}

func (m *machine) Wake()                          { m.flushes.Add(1) }
func (m *machine) Send(uint32, peer.Lane, []byte) {}
func (m *machine) SendPack(uint32, *peer.Pack)    {}
func (m *machine) Flush(uint32)                   { m.writes.Add(1) }
func (m *machine) Nearest() time.Duration         { return m.roundTrip }

func newMachine(roundTrip time.Duration) *machine {
	m := &machine{Outbox: mesh.NewOutbox(), roundTrip: roundTrip}
	m.Connect(m)
	time.Sleep(time.Second)
	return m
}

// busy ends batches that each need a write and a flush, a given time apart.
func (m *machine) busy(batches int, apart time.Duration) {
	for range batches {
		time.Sleep(apart)
		out := m.Begin()
		out.Send(1, peer.Urgent, nil)
		out.NeedFlush(m)
		out.End()
	}
}

func TestLightTrafficIsNeverHeldAndHeavyTrafficSharesItsFlushes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMachine(80 * time.Millisecond)
		if m.busy(4, 0); m.flushes.Load() != 4 || m.writes.Load() != 4 {
			t.Errorf("4 batches had %d flushes and %d writes at once", m.flushes.Load(), m.writes.Load())
		}
		m.busy(1000, 0)
		flushes := m.flushes.Load()
		if flushes > 10 {
			t.Errorf("1,000 batches in one instant had %d flushes", flushes)
		}
		time.Sleep(5 * time.Millisecond)
		if later := m.flushes.Load() - flushes; later != 1 || m.writes.Load() != flushes+1 {
			t.Errorf("those that were held had %d flushes in 5 ms, want one flush and one write for all", later)
		}
	})
}

func TestTheSameTrafficIsBatchedOnlyWherePacketsAreSlow(t *testing.T) {
	const batches, apart = 1000, 200 * time.Microsecond
	synctest.Test(t, func(t *testing.T) {
		quick, slow := newMachine(apart/2), newMachine(10*apart)
		quick.busy(batches, apart)
		slow.busy(batches, apart)
		if quick.writes.Load() != batches || slow.writes.Load() > batches/8 {
			t.Errorf("%d batches had %d writes on a quick network, and %d on a slow one", batches, quick.writes.Load(), slow.writes.Load())
		}
	})
}

func TestDenseTrafficIsBatchedOnAQuickNetworkToo(t *testing.T) {
	const batches, apart = 5000, 20 * time.Microsecond
	synctest.Test(t, func(t *testing.T) {
		small, large := newMachine(apart), newMachine(apart)
		large.Cores = 4
		if large.busy(batches, apart); large.writes.Load() != batches {
			t.Errorf("on four cores, %d batches had %d writes", batches, large.writes.Load())
		}
		small.busy(batches, apart)
		small.writes.Store(0)
		if small.busy(batches, apart); small.writes.Load() < 240 || small.writes.Load() > 260 {
			t.Errorf("on one core, 100 ms had %d writes, and not one in each 0.4 ms", small.writes.Load())
		}
		small.busy(500, 5*apart)
		small.writes.Store(0)
		if small.busy(500, 5*apart); small.writes.Load() != 500 {
			t.Errorf("once the traffic had thinned, 500 batches had %d writes", small.writes.Load())
		}
	})
}

// disk takes a while for each flush, and then has a vote to send.
type disk struct {
	*machine
	takes            time.Duration
	hung             atomic.Bool
	votes, leftAtEnd atomic.Int64
}

func (d *disk) Wake() {
	if d.hung.Load() {
		return
	}
	time.AfterFunc(d.takes, func() {
		before, out := d.writes.Load(), d.Begin()
		out.Flushed()
		out.Send(1, peer.Urgent, nil)
		out.End()
		d.votes.Add(1)
		d.leftAtEnd.Add(d.writes.Load() - before)
	})
}

// busy asks for a flush and a write ten times in each millisecond.
func (d *disk) busy(milliseconds int) {
	for range 10 * milliseconds {
		time.Sleep(100 * time.Microsecond)
		out := d.Begin()
		out.Send(1, peer.Urgent, nil)
		out.NeedFlush(d)
		out.End()
	}
}

func TestVotesLeaveAsTheirFlushEndsAndCostNoWriteOfTheirOwn(t *testing.T) {
	for _, takes := range []time.Duration{650 * time.Microsecond, 1950 * time.Microsecond, 2550 * time.Microsecond} {
		t.Run(takes.String(), func(t *testing.T) { testVotesLeave(t, takes) })
	}
}

func testVotesLeave(t *testing.T, takes time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		d := &disk{machine: newMachine(2 * time.Millisecond), takes: takes}
		d.busy(200)
		if votes, left, writes := d.votes.Load(), d.leftAtEnd.Load(), d.writes.Load(); left < votes-5 || writes > 105 {
			t.Errorf("in 100 gaps there were %d writes, and %d of %d votes left at once", writes, left, votes)
		}
		d.hung.Store(true)
		before := d.writes.Load()
		if d.busy(200); d.writes.Load()-before < 98 {
			t.Errorf("with the disk hung, 100 gaps had only %d writes", d.writes.Load()-before)
		}
	})
}

func TestAForcedGapHoldsBatchesOnAFastNetwork(t *testing.T) {
	t.Setenv(mesh.GapVariable, "2ms")
	synctest.Test(t, func(t *testing.T) {
		m := newMachine(0)
		if m.busy(1000, 100*time.Microsecond); m.flushes.Load() < 45 || m.flushes.Load() > 56 {
			t.Errorf("100 ms had %d flushes, want one in 2 ms", m.flushes.Load())
		}
	})
}

func TestWhileALoopLeadsBatchesAreARoundApartAndNoneIsLeftBehindWhenItStops(t *testing.T) {
	m := &machine{Outbox: mesh.NewOutbox()}
	m.Connect(m)
	var beats, unled atomic.Int64
	beat := m.Rhythm.Beat
	m.Rhythm.Beat = func() time.Duration {
		if beats.Add(1); !m.Rhythm.Leads() {
			unled.Add(1)
		}
		return beat()
	}
	leave := sockettest.Lead(t, &m.Rhythm)
	for steady := false; !steady; { // on a busy machine the loop may stop leading for a time
		before, beatsBefore, unledBefore := m.writes.Load(), beats.Load(), unled.Load()
		led := m.Rhythm.Leads()
		m.busy(1000, 0)
		writes := m.writes.Load() - before
		if steady = led && m.Rhythm.Leads() && unled.Load() == unledBefore; steady && writes > beats.Load()-beatsBefore+1 {
			t.Errorf("%d rounds had %d writes", beats.Load()-beatsBefore, writes)
		}
	}
	leave()
	for led := true; led; {
		led = m.Rhythm.Leads()
		before := m.flushes.Load()
		for m.busy(1, 0); m.flushes.Load() == before; {
			time.Sleep(time.Millisecond)
		}
	}
}

func TestARoundIsNotPutOffForWritesWhileAFlushMayBegin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := &disk{machine: newMachine(2 * time.Millisecond), takes: 650 * time.Microsecond}
		d.busy(20)
		for range 5 {
			time.Sleep(time.Millisecond)
			out := d.Begin()
			out.Flushed()
			out.Send(1, peer.Urgent, nil)
			out.End()
		}
		if pause := d.Rhythm.Beat(); pause > 0 {
			t.Errorf("no flush has begun for a gap, and the next round is %v away", pause)
		}
	})
}
