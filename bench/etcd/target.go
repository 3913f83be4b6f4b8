// Package etcd makes etcd do Verdict's job, under Verdict's load driver.
package etcd

import (
	"context"
	"crypto/tls"
	"errors"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/verdict-project/verdict/internal/lab/load"
	"github.com/verdict-project/verdict/internal/lab/workload"
)

// member is a load.Target for one etcd member. It uses etcd's gRPC API without
// its client library, whose own retries and waits for a connection would give
// etcd another policy than Verdict has.
type member struct {
	conn *grpc.ClientConn
	kv   pb.KVClient
}

func dial(addr string, secure *tls.Config) (*member, error) {
	transport := insecure.NewCredentials()
	if secure != nil {
		transport = credentials.NewTLS(secure)
	}
	// gRPC's default back-off would shun a restarted member for many seconds.
	redial := backoff.DefaultConfig
	redial.BaseDelay, redial.MaxDelay = 100*time.Millisecond, time.Second
	conn, err := grpc.NewClient(addr, grpc.WithTransportCredentials(transport),
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: redial, MinConnectTimeout: 5 * time.Second}))
	if err != nil {
		return nil, err
	}
	return &member{conn, pb.NewKVClient(conn)}, nil
}

// Ask implements load.Target.
func (m *member) Ask(ctx context.Context, r *workload.Request) load.Answer {
	get := &pb.RangeRequest{Key: []byte(r.Slot)} // linearizable, by default
	if r.Kind == workload.Read {
		found, err := m.kv.Range(ctx, get)
		if err != nil {
			return failure(err)
		}
		return answer(r, found)
	}
	created := &pb.Compare{Key: get.Key, Target: pb.Compare_CREATE, Result: pb.Compare_EQUAL, TargetUnion: &pb.Compare_CreateRevision{}}
	put := &pb.PutRequest{Key: get.Key, Value: pack(r)}
	txn, err := m.kv.Txn(ctx, &pb.TxnRequest{
		Compare: []*pb.Compare{created},
		Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: put}}},
		Failure: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: get}}},
	})
	switch {
	case err != nil:
		return failure(err)
	case txn.Succeeded:
		return load.Answer{Outcome: load.Won, Value: r.Value}
	}
	return answer(r, txn.Responses[0].GetResponseRange())
}

// pack stores the proposal's key with its value, as Verdict does. Without it, a
// winner who asks again would be told that it lost.
func pack(r *workload.Request) []byte {
	packed := append(make([]byte, 0, 1+len(r.Key)+len(r.Value)), byte(len(r.Key)))
	return append(append(packed, r.Key...), r.Value...)
}

func answer(r *workload.Request, found *pb.RangeResponse) load.Answer {
	if len(found.Kvs) == 0 {
		return load.Answer{Outcome: load.Undecided}
	}
	packed := found.Kvs[0].Value
	key, value := packed[1:1+packed[0]], packed[1+packed[0]:]
	if r.Kind != workload.Read && string(key) == r.Key {
		return load.Answer{Outcome: load.Won, Value: value}
	}
	return load.Answer{Outcome: load.Decided, Value: value}
}

// failure gives etcd the benefit of the doubt. Only shedding load is a refusal,
// and so a miss. "Leader changed" and the like are tried again.
func failure(err error) load.Answer {
	if status.Code(err) == codes.ResourceExhausted {
		return load.Answer{Outcome: load.Refused, Err: err}
	}
	return load.Answer{Outcome: load.Silent, Err: err}
}

// leader returns the index of the member that says it leads. It waits out an election.
func leader(ctx context.Context, members []*member) (int, error) {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		if i := slices.IndexFunc(members, func(m *member) bool { return m.leads(ctx) }); i >= 0 {
			return i, nil
		}
	}
	return 0, errors.New("no member says that it leads")
}

func (m *member) leads(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, 200*time.Millisecond) // it may be frozen
	defer cancel()
	s, err := pb.NewMaintenanceClient(m.conn).Status(ctx, &pb.StatusRequest{})
	return err == nil && s.Leader == s.Header.MemberId
}
