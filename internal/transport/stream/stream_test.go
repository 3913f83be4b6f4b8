package stream

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"net"
	"reflect"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/verdict-project/verdict/internal/core/wire"
)

// pipe joins two ends by a connection without a buffer, so that each write of
// one end is one read of the other.
func pipe(t *testing.T) (*ClientEnd, *NodeEnd) {
	a, b := net.Pipe()
	client := newConn[Call](a, bufio.NewReader(a), decodeReply, maxReplyBytes)
	node := newConn[Reply](b, bufio.NewReader(b), decodeCall, maxCallBytes)
	t.Cleanup(client.Close)
	t.Cleanup(node.Close)
	return client, node
}

func expect[Out, In message](t *testing.T, c *Conn[Out, In], want ...In) {
	t.Helper()
	if got, err := c.Receive(); err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("received %.200v, error %v; want %.200v", got, err, want)
	}
}

func TestALoneCallLeavesAtOnceAndThoseBehindItLeaveTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, node := pipe(t)
		lone := Call{ID: 1, Kind: Propose, Direct: true, Slot: "s", Key: "k", Value: "v"}
		client.Send(lone)
		synctest.Wait() // no time passes, and the write has begun
		others := []Call{{ID: 2, Kind: Read, Slot: "s", Wait: MaxWait}, {ID: 3, Kind: GetMap}}
		for _, call := range others {
			client.Send(call)
		}
		expect(t, node, lone)
		expect(t, node, others...)
	})
}

func TestACallCarriesATraceOfBoundedSize(t *testing.T) {
	call := Call{Kind: Read, Slot: "s", Trace: &Trace{Parent: "p", RequestID: strings.Repeat("r", MaxTraceID)}}
	if got, err := decodeCall(call.append(nil)); err != nil || !reflect.DeepEqual(got, call) {
		t.Errorf("got %v, error %v", got, err)
	}
	call.Trace.RequestID += "r"
	if _, err := decodeCall(call.append(nil)); !errors.Is(err, wire.ErrMalformed) {
		t.Errorf("too long an id gives %v", err)
	}
}

func TestSpacedWritesWaitOutTheGapAndLeaveTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const gap = 8 * time.Millisecond
		client, node := pipe(t)
		client.Space(gap)
		calls, began := []Call{{ID: 1, Kind: GetMap}, {ID: 2, Kind: GetMap}, {ID: 3, Kind: GetMap}}, time.Now()
		client.Send(calls[0])
		expect(t, node, calls[0])
		for _, call := range calls[1:] {
			time.Sleep(gap / 4)
			client.Send(call)
		}
		expect(t, node, calls[1:]...)
		if took := time.Since(began); took != gap {
			t.Errorf("the second write came %v after the first, want %v", took, gap)
		}
		time.Sleep(gap) // the writer cannot end before
	})
}

func TestANodeWaitsForAClientThatTakesNoReplies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, node := pipe(t)
		reply := Reply{ID: 1, Outcome: Decided, Value: strings.Repeat("v", maxBacklogBytes), MapVersion: 7}
		for range 2 {
			node.Send(reply)
			synctest.Wait()
		}
		room := false
		go func() { node.AwaitRoom(func() {}); room = true }()
		if synctest.Wait(); room {
			t.Fatal("there is room, although the client has read nothing")
		}
		expect(t, client, reply)
		if synctest.Wait(); !room {
			t.Fatal("there is no room, although the client has caught up")
		}
	})
}

func TestAHugeLengthIsRefusedBeforeAnythingIsAllocated(t *testing.T) {
	client, node := pipe(t)
	go client.socket.Write(binary.BigEndian.AppendUint32(nil, 1<<31))
	if _, err := node.Receive(); !errors.Is(err, wire.ErrMalformed) {
		t.Errorf("got %v", err)
	}
}

func FuzzMessages(f *testing.F) {
	f.Add(Call{ID: 9, Kind: Read, Slot: "s", Wait: MaxWait}.append(nil))
	f.Add(Call{ID: 9, Kind: Read, Slot: "s", Trace: &Trace{RequestID: "r7"}}.append(nil))
	f.Add(Reply{ID: 9, Outcome: Invalid, Value: "why", MapVersion: 3}.append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		roundTrip(t, b, decodeCall)
		roundTrip(t, b, decodeReply)
	})
}

func roundTrip[M message](t *testing.T, b []byte, decode func([]byte) (M, error)) {
	m, err := decode(b)
	if err != nil {
		return
	}
	if again, err := decode(m.append(nil)); err != nil || !bytes.Equal(again.append(nil), m.append(nil)) {
		t.Errorf("%+v came back as %+v, error %v", m, again, err)
	}
}

func TestACallCarriesItsTimeout(t *testing.T) {
	client, node := pipe(t)
	call := Call{ID: 1, Kind: Read, Slot: "s", Timeout: time.Second}
	client.Send(call)
	expect(t, node, call)
}
