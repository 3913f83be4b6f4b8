// Command v3.6 model-checks etcd's Raft library at v3.6.0, which can serve a stale read.
package main

import (
	"os"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/verdict-project/verdict/examples/etcd-raft/raftcheck"
)

func main() { os.Exit(raftcheck.Main(version, os.Args[1:], os.Stdout, os.Stderr)) }

var version = raftcheck.Version{
	Name: "v3.6.0",
	Found: func(storage *raft.MemoryStorage, voters []uint64) error {
		return storage.ApplySnapshot(pb.Snapshot{Metadata: pb.SnapshotMetadata{Index: 1, Term: 1, ConfState: pb.ConfState{Voters: voters}}})
	},
	Encode: func(message any) (uint64, []byte) {
		m := message.(pb.Message)
		wire, _ := m.Marshal()
		return m.To, wire
	},
	Step: func(node *raft.RawNode, wire []byte) error {
		var m pb.Message
		if err := m.Unmarshal(wire); err != nil {
			panic(err)
		}
		return node.Step(m)
	},
	Entry: func(entry any) (uint64, uint64, []byte) {
		e := entry.(pb.Entry)
		return e.Index, e.Term, e.Data
	},
	Term: func(status raft.BasicStatus) uint64 { return status.Term },
}
