package client

import (
	"context"
	"maps"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// fullConn leads to a node that has no room for another wait.
type fullConn struct {
	memoryConn
	shed *int // the client's lock guards it
}

func (c fullConn) Send(call stream.Call) {
	if call.Wait == 0 {
		c.memoryConn.Send(call)
		return
	}
	*c.shed++
	go c.shedCall(call)
}

func TestAWaitThatIsShedAsksAgainOnlyAfterAPause(t *testing.T) {
	inMemory(t, func(t *testing.T, c *Client, m *memory) {
		shed, dial := 0, c.dial
		c.dial = func(ctx context.Context, address string) (stream.Caller, access.Binding, error) {
			conn, binding, err := dial(ctx, address)
			return fullConn{conn.(memoryConn), &shed}, binding, err
		}
		began := time.Now()
		time.AfterFunc(time.Minute, func() { m.serve(stream.Call{Kind: stream.Propose, Slot: "slot", Key: "key", Value: "v"}) })
		value, err := c.Wait(t.Context(), "slot")
		c.mu.Lock()
		defer c.mu.Unlock()
		if string(value) != "v" || shed == 0 || shed > 70 {
			t.Errorf("got %q and the error %v, after %d waits were shed in a minute", value, err, shed)
		}
		atMost(t, "the wait", time.Since(began), time.Minute+3*time.Second)
	})
}

// crowdedConn leads to a node that holds so many waits, and sheds the rest.
type crowdedConn struct {
	*simulatedConn
	room int
	held map[string]int // by slot: how often it was asked for again since. The client's lock guards it
}

func (c *crowdedConn) Send(call stream.Call) {
	reply := stream.Reply{ID: call.ID, Outcome: stream.Undecided}
	if _, held := c.held[call.Slot]; held {
		c.held[call.Slot]++
	}
	switch {
	case call.Kind != stream.Read:
		c.simulatedConn.Send(call)
		return
	case call.Wait > 0 && c.room > 0:
		c.room, c.held[call.Slot] = c.room-1, 0
		return
	case call.Wait > 0:
		reply.Outcome = stream.Overloaded
	}
	time.AfterFunc(time.Millisecond, func() {
		select {
		case c.replies <- reply:
		case <-c.open.Done():
		}
	})
}

func TestANodeThatShedsAWaitKeepsThoseThatItHolds(t *testing.T) {
	simulated(t, func(t *testing.T, s *simulation) {
		s.set(down)
		time.Sleep(time.Second)
		held := map[string]int{}
		s.mu.Lock()
		s.dial = func(ctx context.Context, address string) (stream.Caller, access.Binding, error) {
			conn, binding, err := s.accept(ctx, address)
			return &crowdedConn{conn.(*simulatedConn), 10, held}, binding, err
		}
		s.mu.Unlock()
		s.set(usual)
		s.offer(100, 2*time.Second, forever).Wait()
		for i := range 100 {
			go func() { _, _ = s.Wait(t.Context(), strconv.Itoa(i)) }() // it ends with the test
		}
		time.Sleep(longPoll)
		s.Client.mu.Lock()
		defer s.Client.mu.Unlock()
		if len(held) != 50 || slices.Max(slices.Collect(maps.Values(held))) > 0 {
			t.Errorf("the slots whose waits were held, with their repeats: %v", held)
		}
	})
}

// One node has no room for waits, and the other four have room for all.
func TestAWaitThatIsShedGoesToANodeWithRoom(t *testing.T) {
	const waits = 100
	simulated(t, func(t *testing.T, s *simulation) {
		s.set(down)
		time.Sleep(time.Second)
		held, full := map[string]int{}, s.layout.Nodes[0].Address
		s.mu.Lock()
		s.dial = func(ctx context.Context, address string) (stream.Caller, access.Binding, error) {
			conn, binding, err := s.accept(ctx, address)
			crowded := &crowdedConn{conn.(*simulatedConn), waits, held}
			if address == full {
				crowded.room = 0
			}
			return crowded, binding, err
		}
		s.mu.Unlock()
		s.set(usual)
		s.offer(100, 2*time.Second, forever).Wait()
		for i := range waits {
			go func() { _, _ = s.Wait(t.Context(), strconv.Itoa(i)) }() // it ends with the test
		}
		time.Sleep(longPoll)
		s.Client.mu.Lock()
		defer s.Client.mu.Unlock()
		if len(held) < waits {
			t.Errorf("no node holds %d of %d waits", waits-len(held), waits)
		}
	})
}

// roomyConn leads to a node that holds so many waits at a time, each until its end.
type roomyConn struct {
	*simulatedConn
	room, shed, reads *atomic.Int32
}

func (c roomyConn) Send(call stream.Call) {
	reply, after, held := stream.Reply{ID: call.ID, Outcome: stream.Undecided}, time.Millisecond, 0
	switch {
	case call.Kind != stream.Read:
		c.simulatedConn.Send(call)
		return
	case call.Wait == 0:
		c.reads.Add(1)
	case c.room.Add(-1) >= 0:
		after, held = call.Wait, 1
	default:
		c.room.Add(1)
		c.shed.Add(1)
		reply.Outcome = stream.Overloaded
	}
	time.AfterFunc(after, func() {
		c.room.Add(int32(held))
		select {
		case c.replies <- reply:
		case <-c.open.Done():
		}
	})
}

// The nodes have room for 105 waits in all, and one of them for most.
func TestWaitsFindTheirRoomAgainWithoutAPlainRead(t *testing.T) {
	const waits = 100
	simulated(t, func(t *testing.T, s *simulation) {
		s.set(down)
		time.Sleep(time.Second)
		var shed, reads atomic.Int32
		s.mu.Lock()
		s.dial = func(ctx context.Context, address string) (stream.Caller, access.Binding, error) {
			conn, binding, err := s.accept(ctx, address)
			room := new(atomic.Int32)
			if room.Store(5); address == s.layout.Nodes[0].Address {
				room.Store(85)
			}
			return roomyConn{conn.(*simulatedConn), room, &shed, &reads}, binding, err
		}
		s.mu.Unlock()
		s.set(usual)
		s.offer(100, 2*time.Second, forever).Wait()
		for i := range waits {
			go func() { _, _ = s.Wait(t.Context(), strconv.Itoa(i)) }() // it ends with the test
		}
		time.Sleep(time.Minute)
		if polls := int32(waits * time.Minute / longPoll); reads.Load() != waits || shed.Load() == 0 || shed.Load() > polls {
			t.Errorf("%d waits took %d plain reads, and were shed %d times in %d polls", waits, reads.Load(), shed.Load(), polls)
		}
	})
}

// stallingConn leads to a node that holds every wait, and while it stalls answers a plain read only after that time.
type stallingConn struct {
	*simulatedConn
	stall *atomic.Int64
	held  *atomic.Int32
}

func (c stallingConn) Send(call stream.Call) {
	if call.Kind != stream.Read {
		c.simulatedConn.Send(call)
	} else if call.Wait > 0 {
		c.held.Add(1)
	} else {
		time.AfterFunc(time.Millisecond+time.Duration(c.stall.Load()), func() {
			select {
			case c.replies <- stream.Reply{ID: call.ID, Outcome: stream.Undecided}:
			case <-c.open.Done():
			}
		})
	}
}

func TestWaitsLeaveAnOvertakenNodeOnlyIfItStaysSilent(t *testing.T) {
	const waits = 100
	for stall, moves := range map[time.Duration]bool{300 * time.Millisecond: false, time.Hour: true} {
		simulated(t, func(t *testing.T, s *simulation) {
			s.set(down)
			time.Sleep(time.Second)
			var stalled atomic.Int64
			var held atomic.Int32
			s.mu.Lock()
			s.dial = func(ctx context.Context, address string) (stream.Caller, access.Binding, error) {
				conn, binding, err := s.accept(ctx, address)
				stalling := stallingConn{conn.(*simulatedConn), new(atomic.Int64), &held}
				if address == s.layout.Nodes[0].Address {
					stalling.stall = &stalled
				}
				return stalling, binding, err
			}
			s.mu.Unlock()
			s.set(usual)
			s.offer(100, 2*time.Second, forever).Wait()
			for i := range waits {
				go func() { _, _ = s.Wait(t.Context(), strconv.Itoa(i)) }() // it ends with the test
			}
			time.Sleep(time.Second)
			stalled.Store(int64(stall))
			began := time.Now()
			for i := range waits {
				_, _ = s.Read(t.Context(), strconv.Itoa(i)) // the node is overtaken at the first that it gets
				if time.Since(began) > time.Duration(i+2)*time.Millisecond {
					break
				}
			}
			atMost(t, "a read beside the stalled node", time.Since(began), 250*time.Millisecond)
			time.Sleep(maxHedgeDelay + 2*firstWaitPause)
			if moved := held.Load() - waits; moved > 0 != moves {
				t.Errorf("%d waits have left a node that stalled for %v", moved, stall)
			}
		})
	}
}
