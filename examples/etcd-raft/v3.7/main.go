// Command v3.7 model-checks etcd's Raft library at v3.7.0, which fixed the stale read.
package main

import (
	"os"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/examples/etcd-raft/raftcheck"
)

func main() { os.Exit(raftcheck.Main(version, os.Args[1:], os.Stdout, os.Stderr)) }

func init() {
	caches := []string{"state", "sizeCache"} // the protobuf runtime's
	check.Ignore[pb.Message](caches...)
	check.Ignore[pb.Entry](caches...)
	check.Ignore[pb.HardState](caches...)
	check.Ignore[pb.Snapshot](caches...)
	check.Ignore[pb.SnapshotMetadata](caches...)
	check.Ignore[pb.ConfState](caches...)
}

var version = raftcheck.Version{
	Name: "v3.7.0",
	Found: func(storage *raft.MemoryStorage, voters []uint64) error {
		return storage.ApplySnapshot(&pb.Snapshot{Metadata: &pb.SnapshotMetadata{
			Index: new(uint64(1)), Term: new(uint64(1)), ConfState: &pb.ConfState{Voters: voters},
		}})
	},
	Encode: func(message any) (uint64, []byte) {
		m := message.(*pb.Message)
		wire, _ := proto.MarshalOptions{Deterministic: true}.Marshal(m)
		return m.GetTo(), wire
	},
	Step: func(node *raft.RawNode, wire []byte) error {
		var m pb.Message
		if err := proto.Unmarshal(wire, &m); err != nil {
			panic(err)
		}
		return node.Step(&m)
	},
	Entry: func(entry any) (uint64, uint64, []byte) {
		e := entry.(*pb.Entry)
		return e.GetIndex(), e.GetTerm(), e.GetData()
	},
	Term: func(status raft.BasicStatus) uint64 { return status.GetTerm() },
}
