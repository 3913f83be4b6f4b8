package main

import (
	"cmp"
	"context"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/lab/load"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/workload"
)

// TestMain lets the test binary be a member.
func TestMain(m *testing.M) {
	if args := os.Args; len(args) == 9 && args[1] == "--endpoints" {
		panic(serveEtcd(strings.Split(args[2], ","), args[4], args[6], args[8]))
	}
	m.Run()
}

// The load driver holds etcd to the same promises as Verdict.
func TestEtcdDoesVerdictsJobWhileItsLeaderDies(t *testing.T) {
	w, err := workload.Parse([]byte(`{"nodes": 3, "faults": [{"at_s": 0.5, "do": "kill", "nodes": "leader"}],
		"phases": [{"seconds": 1, "rate": 200, "racers": {"1": 1, "3": 1}, "same_value_share": 0.5, "reads_per_slot": 1, "undecided_reads_per_slot": 1}]}`))
	if err != nil {
		t.Fatal(err)
	}
	report, err := driveLocalEtcd(t.Context(), os.Args[:1], local.Config{Dir: t.TempDir(), TLS: true, Mutual: true},
		load.Config{Workload: w, ReadBack: true, Policy: load.Policy{Timeout: time.Minute}})
	if err != nil {
		t.Fatal(err)
	}
	if report.Wrong.Count+report.Missed.Count > 0 || report.Retries == 0 || report.ReadBack.Unchanged != report.Decisions {
		t.Fatal(report)
	}
}

// leaderless is a member that reads, but never knows of a leader.
type leaderless struct{ pb.UnimplementedKVServer }

func (*leaderless) Range(context.Context, *pb.RangeRequest) (*pb.RangeResponse, error) {
	return new(pb.RangeResponse), nil
}

func TestARunGoesOnThoughSomeoneElseHasStruckTheLeader(t *testing.T) {
	w, err := workload.Parse([]byte(`{"faults": [{"do": "kill", "nodes": "leader"}], "phases": [{"seconds": 0.1, "rate": 0}]}`))
	listener, listenErr := net.Listen("tcp", "127.0.0.1:0")
	if err := cmp.Or(err, listenErr); err != nil {
		t.Fatal(err)
	}
	member := grpc.NewServer()
	pb.RegisterKVServer(member, new(leaderless))
	go func() { _ = member.Serve(listener) }()
	defer member.Stop()

	report, err := driveEtcd(t.Context(), []string{listener.Addr().String()}, access.Client{}, load.Config{Workload: w, Policy: load.Policy{Timeout: time.Minute}})
	if err != nil || len(report.Faults) != 1 {
		t.Fatal(report, err)
	}
}
