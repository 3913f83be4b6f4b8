module github.com/verdict-project/verdict/examples/etcd-raft/v3.7

go 1.26.0

require (
	github.com/verdict-project/verdict v0.0.0
	github.com/verdict-project/verdict/examples/etcd-raft/raftcheck v0.0.0
	go.etcd.io/raft/v3 v3.7.0
	google.golang.org/protobuf v1.36.12
)

replace github.com/verdict-project/verdict => ../../..

replace github.com/verdict-project/verdict/examples/etcd-raft/raftcheck => ../raftcheck
