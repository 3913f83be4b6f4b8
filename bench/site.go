package main

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/lab/local"
)

const nodes = 5

// A site is a contender's servers on five nodes.
type site struct {
	contender
	cores     []int
	coresEach int
	dir       string
	clusters  []*local.Cluster // one for each shard; the first server of shard i runs on node i, and is its primary
}

// open starts every shard, and returns once each has answered. The load's connections last as long as ctx.
func (s *site) open(ctx context.Context) (putFunc, error) {
	if err := os.Chmod(s.dir, 0o755); err != nil { // PostgreSQL may run as another user
		return nil, err
	}
	var shards []putFunc
	for i := range s.shards {
		config := local.Config{Dir: filepath.Join(s.dir, fmt.Sprint("shard", i)), Nodes: nodes, TLS: true, Mutual: true,
			Cores: slices.Concat(s.cores[i*s.coresEach:], s.cores[:i*s.coresEach]), CoresEach: s.coresEach}
		start := s.start
		if start == nil {
			start, config.Binary = (*site).startVerdict, s.program
		}
		cluster, err := local.New(config)
		if err != nil {
			return nil, err
		}
		s.clusters = append(s.clusters, cluster)
		put, err := start(s, ctx, cluster)
		if err == nil {
			err = await(ctx, func() error { _, err := put(ctx, "first", []byte("answer")); return err })
		}
		if err != nil {
			return nil, fmt.Errorf("%w%s", err, cluster.Nodes[0].LogTail())
		}
		shards = append(shards, put)
	}
	return func(ctx context.Context, name string, value []byte) ([]byte, error) {
		return shards[crc32.ChecksumIEEE([]byte(name))%uint32(len(shards))](ctx, name, value)
	}, nil
}

// startVerdict leaves every setting alone. The client is this tree's, whichever binary serves.
func (s *site) startVerdict(ctx context.Context, cluster *local.Cluster) (putFunc, error) {
	if err := cluster.Start(ctx); err != nil {
		return nil, err
	}
	ca, credential := clientFiles(cluster)
	conns := make([]*client.Client, s.coresEach) // each has one lock, and one reader for a node
	for i := range conns {
		conn, err := client.FromSettings(client.Settings{Endpoints: strings.Join(cluster.Endpoints(), ","), CA: ca, Credential: credential})
		if err != nil {
			return nil, err
		}
		conns[i] = conn
		context.AfterFunc(ctx, func() { conn.Close() })
	}
	return func(ctx context.Context, name string, value []byte) ([]byte, error) {
		decision, err := conns[rand.N(len(conns))].Propose(ctx, name, value)
		return decision.Value, err
	}, nil
}

// clientFiles returns the authority's certificate, and the load's certificate with its key.
func clientFiles(cluster *local.Cluster) (ca, credential string) {
	return cluster.Flags[1], cluster.Flags[3]
}

// serverFile returns a server's certificate with its key.
func serverFile(cluster *local.Cluster, n *local.Node) string {
	ca, _ := clientFiles(cluster)
	return filepath.Join(filepath.Dir(ca), "node-"+n.Name+".pem")
}

func portOf(n *local.Node) string { return strings.TrimPrefix(n.Addr, "127.0.0.1:") }

// killAndRestart waits, ends every server of node 0, and starts them again after as long.
func (s *site) killAndRestart(span time.Duration) (err error) {
	var servers []*local.Node
	for shard, cluster := range s.clusters {
		servers = append(servers, cluster.Nodes[(nodes-shard)%nodes])
	}
	time.Sleep(span)
	s.kill(servers)
	time.Sleep(span)
	for _, n := range servers {
		err = errors.Join(err, n.Start())
	}
	return err
}

func (s *site) kill(servers []*local.Node) {
	for _, n := range servers {
		if pid := n.PID(); pid != 0 {
			_ = syscall.Kill(pid, s.crash) // fails only if it has ended
		}
	}
	for _, n := range servers {
		<-n.Exited()
	}
}

func (s *site) close() error {
	for _, cluster := range s.clusters {
		s.kill(cluster.Nodes)
		cluster.Close()
	}
	return os.RemoveAll(s.dir)
}

// await repeats try until it succeeds, for a minute at most.
func await(ctx context.Context, try func() error) error {
	for began := time.Now(); ; time.Sleep(20 * time.Millisecond) {
		if err := try(); err == nil || ctx.Err() != nil || time.Since(began) > time.Minute {
			return err
		}
	}
}

// utilisation is how many of the nodes' cores were not idle, and what share of the load's. So it includes the kernel's work.
type utilisation struct{ nodes, load float64 }

func (u *utilisation) measure(nodeCores []int, span time.Duration) error {
	var own unix.CPUSet
	proc, err := procfs.NewDefaultFS()
	if err = errors.Join(err, unix.SchedGetaffinity(0, &own)); err != nil {
		return err
	}
	before, errBefore := proc.Stat()
	time.Sleep(span)
	after, errAfter := proc.Stat()
	for core, now := range after.CPU {
		busy := 1 - (now.Idle+now.Iowait-before.CPU[core].Idle-before.CPU[core].Iowait)/span.Seconds()
		if slices.Contains(nodeCores, int(core)) {
			u.nodes += busy
		} else if own.IsSet(int(core)) {
			u.load += busy / float64(own.Count())
		}
	}
	return errors.Join(errBefore, errAfter)
}
