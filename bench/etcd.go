package main

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdmain"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/lab/load"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/workload"
	"github.com/verdict-project/verdict/internal/process"
)

// This file makes etcd do Verdict's job, under Verdict's load driver.

func newServeEtcdCommand() *cobra.Command {
	var endpoints []string
	var self, dir, certificate string
	cmd := &cobra.Command{
		Use:   "serve-etcd --endpoints HOST:PORT,... --self HOST:PORT --data DIR",
		Short: "Run one etcd member, on default settings",
		Args:  cobra.NoArgs,
		RunE:  func(*cobra.Command, []string) error { return serveEtcd(endpoints, self, dir, certificate) },
	}
	cmd.Flags().StringSliceVar(&endpoints, "endpoints", nil, "where all members serve clients; each also takes PORT+1")
	cmd.Flags().StringVar(&self, "self", "", "which of the endpoints this member is")
	cmd.Flags().StringVar(&dir, "data", "", "this member's data directory")
	cmd.Flags().StringVar(&certificate, "certificate", "", "require mutual TLS, with this node's `FILE` from 'verdict certs'")
	for _, flag := range []string{"endpoints", "self", "data"} {
		_ = cmd.MarkFlagRequired(flag)
	}
	return cmd
}

// etcdDriver is to etcd what `verdict bench` is to Verdict, with the same flags.
type etcdDriver struct {
	endpoints      []string
	dir            string
	overrides      workload.Overrides
	startAt        int64
	json, deployed bool
	ca, credential string
}

func newDriveEtcdCommand() *cobra.Command {
	var d etcdDriver
	cmd := &cobra.Command{
		Use:   "drive-etcd WORKLOAD",
		Short: "Run one workload on etcd, as 'verdict bench' does on Verdict",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			report, err := d.run(cmd, args[0])
			if err != nil {
				return err
			}
			if d.json {
				return json.NewEncoder(cmd.OutOrStdout()).Encode(report)
			}
			_, err = fmt.Fprint(cmd.OutOrStdout(), report)
			return err
		},
	}
	cmd.Flags().StringSliceVar(&d.endpoints, "endpoints", nil, "drive these running members, and leave the faults to you")
	cmd.Flags().StringVar(&d.dir, "data", ".", "the `DIR` under which a local cluster lives")
	cmd.Flags().Int64Var(&d.startAt, "start-at", 0, "start at this Unix time in `SECONDS`")
	cmd.Flags().BoolVar(&d.json, "json", false, "print the report as JSON")
	// As in "verdict bench": off so that a plain run needs few cores, and for any figure that is to be published
	// (journal/measuring.md).
	cmd.Flags().BoolVar(&d.deployed, "deployed", false, "persistent callers and, on a local cluster, mutual TLS and a core for each member")
	cmd.Flags().StringVar(&d.ca, "ca", "", "with --endpoints, speak TLS and trust the authority in `FILE`")
	cmd.Flags().StringVar(&d.credential, "credential", "", "the `FILE` with your certificate and key")
	d.overrides.AddFlags(cmd.Flags())
	return cmd
}

func (d *etcdDriver) run(cmd *cobra.Command, name string) (*load.Report, error) {
	ctx, stop := untilInterrupted(cmd)
	defer stop()
	w, err := workload.Open(name)
	if err == nil {
		err = d.overrides.Apply(w)
	}
	if err != nil {
		return nil, err
	}
	cfg := load.Config{Workload: w, Start: time.Unix(d.startAt, 0)}
	if d.deployed {
		cfg.Policy = load.Callers["persistent"]
	}
	if len(d.endpoints) > 0 {
		var as access.Client
		if d.ca != "" {
			if as, err = access.LoadClient(d.ca, d.credential); err != nil {
				return nil, err
			}
		}
		return driveEtcd(ctx, d.endpoints, as, cfg)
	}
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	dir, err := os.MkdirTemp(d.dir, ".etcd-bench-")
	if err != nil {
		return nil, err
	}
	defer func() { _ = os.RemoveAll(dir) }()
	shape := local.Config{Dir: dir, TLS: d.deployed, Mutual: d.deployed}
	if d.deployed {
		if shape.Cores, err = local.SetAsideCores(w.Nodes); err != nil {
			return nil, err
		}
	}
	return driveLocalEtcd(ctx, []string{self, "serve-etcd"}, shape, cfg)
}

// serveEtcd is etcd's own main function, for the member of a cluster that is at the
// given endpoint. Like a Verdict node, a member meets its peers on PORT+1. It is
// given its addresses and a directory, and every other setting is etcd's default.
//
// With a certificate, which is a file as `verdict certs` makes for a node and has
// ca.pem beside it, the member requires mutual TLS of clients and peers.
func serveEtcd(endpoints []string, self, dir, certificate string) error {
	if !slices.Contains(endpoints, self) {
		return fmt.Errorf("%s is not one of the endpoints", self)
	}
	args := []string{"etcd", "--name", self, "--data-dir", dir}
	scheme := "http://"
	if certificate != "" {
		scheme = "https://"
		for _, side := range []string{"--", "--peer-"} {
			args = append(args, side+"cert-file", certificate, side+"key-file", certificate, side+"client-cert-auth",
				side+"trusted-ca-file", filepath.Join(filepath.Dir(certificate), access.CAFile))
		}
	}
	var peers []string
	for _, endpoint := range endpoints {
		// Etcd listens only on IP addresses.
		addr, err := net.ResolveTCPAddr("tcp", endpoint)
		if err != nil {
			return err
		}
		client, peer := scheme+addr.String(), scheme+net.JoinHostPort(addr.IP.String(), strconv.Itoa(addr.Port+1))
		if peers = append(peers, endpoint+"="+peer); endpoint == self {
			args = append(args, "--listen-client-urls", client, "--advertise-client-urls", client,
				"--listen-peer-urls", peer, "--initial-advertise-peer-urls", peer)
		}
	}
	etcdmain.Main(append(args, "--initial-cluster", strings.Join(peers, ",")))
	return nil
}

// driveEtcd drives the members at the given endpoints. Without cfg.Inject someone else does the
// faults. No leader is then looked for: at the time of a fault it has just been struck.
func driveEtcd(ctx context.Context, endpoints []string, as access.Client, cfg load.Config) (*load.Report, error) {
	defer runtime.KeepAlive(process.WarmBallast()) // as in "verdict bench", so that both systems have the same load
	var members []*member
	for _, endpoint := range endpoints {
		m, err := dial(endpoint, as.TLS)
		if err != nil {
			return nil, err
		}
		defer m.conn.Close()
		members, cfg.Targets = append(members, m), append(cfg.Targets, m)
	}
	if cfg.Inject == nil {
		cfg.Inject = func(workload.Fault) error { return nil }
	} else {
		cfg.Leader = func(ctx context.Context) (int, error) { return leader(ctx, members) }
	}
	return load.Run(ctx, cfg)
}

// driveLocalEtcd starts a process for each member, drives them and kills them. The
// command calls serveEtcd, and is given the flags --endpoints, --self, --data and --certificate.
func driveLocalEtcd(ctx context.Context, command []string, shape local.Config, cfg load.Config) (*load.Report, error) {
	shape.Nodes = cfg.Workload.Nodes
	cluster, err := local.New(shape)
	if err != nil {
		return nil, err
	}
	defer cluster.Close()
	for _, n := range cluster.Nodes {
		n.Command = slices.Concat(command, []string{"--endpoints", strings.Join(cluster.Endpoints(), ","), "--self", n.Addr, "--data", n.Data})
		if shape.TLS {
			n.Command = append(n.Command, "--certificate", filepath.Join(shape.Dir, "certs", "node-"+n.Name+".pem"))
		}
	}
	starting, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	if err := cluster.Start(starting); err != nil {
		return nil, errors.Join(errors.New("etcd did not start"), err)
	}
	cfg.Inject = func(f workload.Fault) error { return cluster.Apply(f.Do, f.Nodes.Numbers...) }
	return driveEtcd(ctx, cluster.Endpoints(), cluster.Client, cfg)
}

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
