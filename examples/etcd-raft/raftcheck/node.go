// Package raftcheck shows etcd's Raft library to the model checker, through the
// public API of both. It compiles against v3.6 and v3.7; what differs is a Version.
package raftcheck

import (
	"fmt"
	"hash/crc32"
	"io"
	"log"
	"math"
	"strings"

	"go.etcd.io/raft/v3"

	"github.com/verdict-project/verdict/check"
)

// Version is what depends on the release, whose protobuf types differ.
type Version struct {
	Name string
	// Found gives an empty storage the voters, in a snapshot at index 1.
	Found func(storage *raft.MemoryStorage, voters []uint64) error
	// Encode returns the receiver and the bytes of one of Ready.Messages.
	Encode func(message any) (to uint64, wire []byte)
	// Step hands the node a message that Encode has encoded.
	Step func(node *raft.RawNode, wire []byte) error
	// Entry reads one of Ready.CommittedEntries.
	Entry func(entry any) (index, term uint64, data []byte)
	Term  func(status raft.BasicStatus) uint64
}

func init() {
	// Elections are started by an action, so the random timeout is never reached.
	check.Ignore[raft.RawNode]("raft.randomizedElectionTimeout", "raft.logger", "raft.raftLog.logger", "raft.raftLog.unstable.logger")
	check.Ignore[raft.MemoryStorage]("callStats")
}

var silent = &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}

// node is an application around a RawNode.
type node struct {
	*scenario `check:"-"`
	id        int
	storage   *raft.MemoryStorage
	raw       *raft.RawNode
	// unsaved is a Ready whose messages have left before it was stored.
	unsaved  *raft.Ready
	requests int
}

type message struct{ text, wire string }

func (m message) String() string { return m.text }

func newNode(s *scenario, id int) *node {
	n := &node{scenario: s, id: id, storage: raft.NewMemoryStorage()}
	must(s.Found(n.storage, []uint64{1, 2, 3}))
	n.restart()
	return n
}

func (n *node) restart() {
	raw, err := raft.NewRawNode(&raft.Config{
		ID: uint64(n.id + 1), Storage: n.storage, Logger: silent, ReadOnlyOption: raft.ReadOnlySafe,
		ElectionTick: math.MaxInt32 / 2, HeartbeatTick: 1, MaxSizePerMsg: 1 << 20, MaxInflightMsgs: 8,
	})
	must(err)
	n.raw, n.unsaved = raw, nil
}

func (n *node) Actions() []check.Action {
	actions := []check.Action{{Name: "propose", Budget: proposals}, {Name: "read", Budget: reads}, {Name: "crash", Budget: crashes}}
	if n.raw.BasicStatus().RaftState == raft.StateLeader {
		actions = append(actions, check.Action{Name: "heartbeat", Budget: heartbeats})
	} else {
		actions = append(actions, check.Action{Name: "campaign", Budget: elections})
	}
	if n.unsaved != nil {
		actions = append(actions, check.Action{Name: "store"})
	}
	return actions
}

// Act and Receive drop the library's errors, which only say that it ignored the input.
func (n *node) Act(env *check.Env, action string) {
	switch action {
	case "campaign":
		_ = n.raw.Campaign()
	case "heartbeat":
		n.raw.Tick()
	case "propose":
		_ = n.raw.Propose([]byte(n.newRequest()))
	case "read":
		request := n.newRequest()
		env.Observe(readBegan{request})
		n.raw.ReadIndex([]byte(request))
	case "crash":
		n.restart()
	case "store":
		ready := *n.unsaved
		n.unsaved = nil
		n.finish(env, ready)
	}
	n.drain(env)
}

func (n *node) Receive(env *check.Env, _ int, m any) {
	_ = n.Step(n.raw, []byte(m.(message).wire))
	n.drain(env)
}

// newRequest returns a name that no other request has, as ReadIndex demands.
func (n *node) newRequest() string {
	n.requests++
	return fmt.Sprint(nodeNames[n.id], n.requests)
}

func (n *node) drain(env *check.Env) {
	for n.unsaved == nil && n.raw.HasReady() {
		ready := n.raw.Ready()
		if early := misuses[n.misuse]; early != "" && n.send(env, ready, early) {
			n.unsaved = &ready
		} else {
			n.finish(env, ready)
		}
	}
}

// finish handles a Ready as the library's documentation says: store, then send, then apply.
func (n *node) finish(env *check.Env, ready raft.Ready) {
	if !raft.IsEmptyHardState(ready.HardState) {
		must(n.storage.SetHardState(ready.HardState))
	}
	must(n.storage.Append(ready.Entries))
	n.send(env, ready, "")
	if ready.SoftState != nil && ready.RaftState == raft.StateLeader {
		env.Observe(leads{n.Term(n.raw.BasicStatus())})
		env.Reach(goalElected)
	}
	for _, entry := range ready.CommittedEntries {
		index, term, data := n.Entry(entry)
		env.Observe(applies{index, fmt.Sprintf("%q of term %d", data, term)})
		env.Reach(goalCommitted)
	}
	for _, read := range ready.ReadStates {
		env.Observe(readServed{string(read.RequestCtx), read.Index})
		env.Reach(goalRead)
	}
	n.raw.Advance(ready)
}

// send sends the messages whose description holds kind, and reports whether there were any.
func (n *node) send(env *check.Env, ready raft.Ready, kind string) (sent bool) {
	for _, m := range ready.Messages {
		to, wire := n.Encode(m)
		_, text, _ := strings.Cut(raft.DescribeMessage(m, nil), " ")
		if strings.Contains(text, kind) {
			// The description leaves out some fields, and a trace knows a message by its text.
			text = fmt.Sprintf("%s #%08x", strings.Join(strings.Fields(text), " "), crc32.ChecksumIEEE(wire))
			env.Send(int(to)-1, message{text, string(wire)})
			sent = true
		}
	}
	return sent
}

func (n *node) String() string {
	status := n.raw.BasicStatus()
	last, _ := n.storage.LastIndex()
	return fmt.Sprintf("role: %v\nterm: %d\nstored up to: %d\napplied up to: %d", status.RaftState, n.Term(status), last, status.Applied)
}

func must(err error) {
	if err != nil {
		panic(err)
	}
}
