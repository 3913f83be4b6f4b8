package etcd

import (
	"context"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.etcd.io/etcd/server/v3/etcdmain"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/lab/load"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/workload"
)

// Serve is etcd's own main function, for the member of a cluster that is at the
// given endpoint. Like a Verdict node, a member meets its peers on PORT+1. It is
// given its addresses and a directory, and every other setting is etcd's default.
//
// With a certificate, which is a file as `verdict certs` makes for a node and has
// ca.pem beside it, the member requires mutual TLS of clients and peers.
func Serve(endpoints []string, self, dir, certificate string) error {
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

// Run drives the members at the given endpoints. Without cfg.Inject someone else does the
// faults. No leader is then looked for: at the time of a fault it has just been struck.
func Run(ctx context.Context, endpoints []string, as access.Client, cfg load.Config) (*load.Report, error) {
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

// RunLocal starts a process for each member, drives them and kills them. The
// command calls Serve, and is given the flags --endpoints, --self, --data and --certificate.
func RunLocal(ctx context.Context, command []string, shape local.Config, cfg load.Config) (*load.Report, error) {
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
	return Run(ctx, cluster.Endpoints(), cluster.Client, cfg)
}
