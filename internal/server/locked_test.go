package server_test

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/cluster/topology"
)

// locked is a cluster with TLS, whose nodes share one directory of credentials.
type locked struct {
	t         *testing.T
	members   []*member
	dir       string
	authority *access.Authority
	founder   access.Client

	mu  sync.Mutex
	log bytes.Buffer // of all nodes, at every level
}

var (
	tomorrow  = time.Now().Add(24 * time.Hour)
	anHourAgo = time.Now().Add(-time.Hour)
	almighty  = access.Rights{Admin: true, Propose: []string{""}}
)

func layOutLocked(t *testing.T) *locked {
	l := &locked{t: t, members: layOut(t), dir: t.TempDir()}
	l.authority = authority(t, l.dir, l.members[0].cfg.Node.Map.Cluster)
	l.certificate("nobody", access.Rights{}, tomorrow)
	l.founder = l.certificate("founder", access.Rights{Admin: true}, tomorrow)
	for _, m := range l.members {
		_, err := l.authority.IssueNode(m.cfg.Node.Name, []string{"127.0.0.1"}, tomorrow)
		must(t, err)
		m.cfg.TLSDir, m.client = l.dir, l.holding("")
		m.cfg.Node.Logger = slog.New(slog.NewTextHandler(l, &slog.HandlerOptions{Level: slog.LevelDebug}))
	}
	return l
}

func authority(t *testing.T, dir string, cluster topology.ClusterID) *access.Authority {
	a, err := access.OpenAuthority(dir, cluster)
	must(t, err)
	return a
}

func (l *locked) start() {
	for _, m := range l.members {
		m.start()
	}
	if first := l.members[0]; first.cfg.TLSDir != "" {
		first.bootstrap(l.founder)
	} else {
		first.bootstrap(access.Client{})
	}
	for _, m := range l.members {
		m.awaitReady(http.StatusOK)
	}
}

func (l *locked) Write(line []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.log.Write(line)
}

func (l *locked) logged(text string) bool { return l.timesLogged(text) > 0 }

func (l *locked) timesLogged(text string) int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return strings.Count(l.log.String(), text)
}

// holding returns a client that trusts the cluster, and has the credential in a file.
func (l *locked) holding(path string) access.Client {
	c, err := access.LoadClient(filepath.Join(l.dir, access.CAFile), path)
	must(l.t, err)
	return c
}

func (l *locked) issued(i access.Issued, err error) access.Client {
	must(l.t, err)
	return l.holding(i.Path)
}

func (l *locked) certificate(name string, rights access.Rights, expires time.Time) access.Client {
	return l.issued(l.authority.IssueClient(name, rights, expires))
}

func (l *locked) token(name string, rights access.Rights, expires time.Time) access.Client {
	return l.issued(l.authority.IssueToken(name, rights, expires))
}

// revoke lists a serial number in the access file, as an operator would.
func (l *locked) revoke(serial string) { l.editAccess("revoked: [", "revoked: ["+serial+",") }

func (l *locked) editAccess(old, edited string) {
	path := filepath.Join(l.dir, access.AccessFile)
	file, err := os.ReadFile(path)
	must(l.t, err)
	must(l.t, os.WriteFile(path, bytes.Replace(file, []byte(old), []byte(edited), 1), 0o644))
}

// as returns m as it is seen by the holder of a credential.
func (m *member) as(c access.Client) *member {
	return &member{t: m.t, addr: m.addr, cfg: m.cfg, client: c}
}

// signed adds the member's token to a request, if it has one.
func (m *member) signed(request string) string {
	if m.client.Token == nil {
		return request
	}
	return strings.Replace(request, "\r\n", "\r\nAuthorization: Bearer "+m.client.Token()+"\r\n", 1)
}

func (m *member) dialSecureGRPC() *grpc.ClientConn {
	options := []grpc.DialOption{grpc.WithTransportCredentials(credentials.NewTLS(m.client.TLS))}
	if m.client.Token != nil {
		options = append(options, grpc.WithPerRPCCredentials(bearer(m.client.Token())))
	}
	conn, err := grpc.NewClient(m.addr, options...)
	must(m.t, err)
	m.t.Cleanup(func() { conn.Close() })
	return conn
}

func (m *member) goClient() *client.Client {
	named, _ := m.client.BoundCluster() // a client without a credential names none
	c, err := client.New([]string{m.addr}, client.WithCluster(cmp.Or(named, m.cfg.Node.Map.Cluster.String())), client.WithTLS(m.client.TLS), client.WithToken(m.client.Token))
	must(m.t, err)
	m.t.Cleanup(func() { c.Close() })
	return c
}

// knock shows a credential at the port for peers, and returns how it is answered.
func (m *member) knock(c access.Client) error {
	self, _ := m.cfg.Node.Map.NodeNamed(m.cfg.Node.Name)
	conn, err := tls.Dial("tcp", self.PeerAddress(), c.TLS)
	if err == nil {
		defer conn.Close()
		_, err = io.ReadAll(conn)
	}
	return err
}

type bearer string

func (b bearer) RequireTransportSecurity() bool { return true }

func (b bearer) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return map[string]string{"authorization": "Bearer " + string(b)}, nil
}
