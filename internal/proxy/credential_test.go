package proxy_test

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
	"github.com/verdict-project/verdict/internal/proxy"
)

// tenant is a cluster with TLS, and its operator.
type tenant struct {
	*testing.T
	cluster *local.Cluster
	certs   string
}

func startTenant(t *testing.T) tenant {
	t.Parallel()
	cluster := localtest.Start(t, threeNodes)
	return tenant{t, cluster, filepath.Join(filepath.Dir(cluster.File), "certs")}
}

func (o tenant) check(err error) {
	o.Helper()
	if err != nil {
		o.Fatal(err)
	}
}

// issue makes a credential, and returns its file and any serial number once the nodes know it.
func (o tenant) issue(name string, flags ...string) (file, serial string) {
	args := append([]string{"certs", "--cluster", o.cluster.File, "--dir", o.certs, "--propose", "", "--client", name}, flags...)
	out, err := exec.Command(localtest.Binary(o), args...).Output()
	o.check(err)
	file, serial, _ = strings.Cut(strings.TrimSpace(string(out)), "  serial ")
	o.await(o.holderOf(file), http.StatusOK)
	return file, serial
}

func (o tenant) holderOf(file string) access.Client {
	holder, err := access.LoadClient(filepath.Join(o.certs, access.CAFile), file)
	o.check(err)
	return holder
}

// await waits until every node gives a credential's holder the status.
func (o tenant) await(holder access.Client, status int) {
	ctx, cancel := context.WithTimeout(o.Context(), time.Minute)
	defer cancel()
	for _, address := range o.cluster.Endpoints() {
		for got := 0; got != status; time.Sleep(20 * time.Millisecond) {
			response, err := holder.Do(ctx, http.MethodGet, address, "/v1/cluster", nil)
			o.check(err)
			got = response.StatusCode
			o.check(response.Body.Close())
		}
	}
}

func (o tenant) startProxy(credential string) caller {
	o.cluster.Flags = []string{"--ca", filepath.Join(o.certs, access.CAFile), "--credential", credential}
	_, c := startProxy(o.T, o.cluster)
	return c
}

func TestAProxyOutlivesTheRevocationOfTheCertificateThatItBeganWith(t *testing.T) {
	o := startTenant(t)
	file, serial := o.issue("billing")
	c, old := o.startProxy(file), o.holderOf(file)
	serves := func() {
		for range 20 {
			c.expect(201, "v", "PUT", "/v1/slots/"+rand.Text(), "v", key, "k")
			c.expect(200, "decisions", "GET", "/v1/decisions", "")
		}
	}
	serves()
	o.issue("billing")
	rights, err := os.ReadFile(filepath.Join(o.certs, access.AccessFile))
	o.check(err)
	o.check(os.WriteFile(filepath.Join(o.certs, access.AccessFile), bytes.Replace(rights, []byte("revoked: ["), []byte("revoked: ["+serial), 1), 0o600))
	o.await(old, http.StatusUnauthorized)
	serves()
}

func TestARunningClientTakesNoMoreAnswersFromNodesThatItsOwnFileRevokes(t *testing.T) {
	o, dir := startTenant(t), t.TempDir()
	o.check(os.Symlink(filepath.Join(o.certs, access.CAFile), filepath.Join(dir, access.CAFile)))
	file, _ := o.issue("billing")
	c, err := client.FromSettings(client.Settings{Endpoints: strings.Join(o.cluster.Endpoints(), ","), CA: filepath.Join(dir, access.CAFile), Credential: file})
	o.check(err)
	defer c.Close()
	_, err = c.ListPage(t.Context(), client.ListQuery{})
	o.check(errors.Join(err, c.Ping(t.Context())))

	revoked := "revoked:\n"
	for _, n := range o.cluster.Nodes {
		revoked += "- " + o.holderOf(filepath.Join(o.certs, "node-"+n.Name+".pem")).TLS.Certificates[0].Leaf.SerialNumber.Text(16) + "\n"
	}
	o.check(os.WriteFile(filepath.Join(dir, access.AccessFile), []byte(revoked), 0o600))
	time.Sleep(2 * access.RecheckPeriod) // which is what the manual allows
	for name, ask := range map[string]func(context.Context) error{
		"a stream":  c.Ping,
		"a listing": func(ctx context.Context) error { _, err := c.ListPage(ctx, client.ListQuery{}); return err },
	} {
		ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
		if err := ask(ctx); !errors.Is(err, client.ErrUnavailable) {
			t.Errorf("over %s, the error is %v", name, err)
		}
		cancel()
	}
}

func TestARetryWinsAgainAfterTheCredentialHasBecomeAnotherIdentitys(t *testing.T) {
	o := startTenant(t)
	file, _ := o.issue("billing", "--token")
	other, _ := o.issue("billing-2", "--token")
	c, first, second := o.startProxy(file), o.holderOf(file), o.holderOf(other)
	var swapped atomic.Bool
	program, err := client.New(o.cluster.Endpoints(), client.WithTLS(first.TLS), client.WithToken(func() string {
		return map[bool]access.Client{false: first, true: second}[swapped.Load()].Token()
	}))
	o.check(err)
	defer program.Close()
	c.expect(201, "v", "PUT", "/v1/slots/s", "v", key, "k")
	o.check(program.Ping(t.Context()))

	swapped.Store(true)
	o.check(os.Rename(other, file))
	localtest.Apply(t, o.cluster, "kill", 0, 1, 2)
	localtest.StartAll(t, o.cluster)
	c.expect(201, "v", "PUT", "/v1/slots/s", "v", key, "k")
	if got, err := program.Propose(t.Context(), "s", []byte("v"), client.WithKey("k")); !errors.Is(err, client.ErrDenied) {
		t.Errorf("a program that gives another identity's token is told %+v, error %v", got, err)
	}
	direct := caller{t, "https://" + o.cluster.Nodes[0].Addr, &http.Client{Transport: &http.Transport{TLSClientConfig: first.TLS}}}
	direct.expect(401, "billing-2", "PUT", "/v1/slots/s", "v", key, "k", "Authorization", "Bearer "+second.Token(), access.IdentityHeader, "billing")
}

func batchOf(prefix string, size int) string {
	calls := make([]string, size)
	for i := range calls {
		calls[i] = fmt.Sprintf(`{"propose": {"slot": "%s%d", "value": "v"}}`, prefix, i)
	}
	return `{"calls": [` + strings.Join(calls, ",") + `]}`
}

func TestBatchesOverTheirRateLimitCompleteThroughTheProxy(t *testing.T) {
	heavy.Skip(t)
	o := startTenant(t)
	file, _ := o.issue("limited", "--rate", "50")
	const size = 500
	sidecar := o.startProxy(file)
	var batches sync.WaitGroup
	for _, prefix := range []string{"a", "b", "c"} {
		batches.Go(func() {
			_, answer := sidecar.ask("POST", "/v2/batch", batchOf(prefix, size))
			if won := strings.Count(answer, `"won":true`); won != size {
				t.Errorf("%d of %d won in batch %s", won, size, prefix)
			}
		})
		time.Sleep(100 * time.Millisecond) // so that each queues behind the whole of the last
	}
	batches.Wait()
}

func TestTheProxyDoesNotHoldABatchThatDeclinesPacing(t *testing.T) {
	o := startTenant(t)
	file, _ := o.issue("limited", "--rate", "5")
	_, answer := o.startProxy(file).ask("POST", "/v2/batch", batchOf("", 400), "Prefer", "wait=0")
	if !strings.Contains(answer, `"won":true`) || !strings.Contains(answer, `"status":429`) {
		t.Errorf("want some wins and some refusals; got %.300s", answer)
	}
}

func TestByDefaultOnlyItsOwnUserCanReachTheProxy(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	if err := os.Mkdir(filepath.Join(dir, "verdict"), 0o755); err != nil {
		t.Fatal(err)
	}
	sidecar := exec.Command(localtest.Binary(t), "proxy", "--endpoints", "127.0.0.1:1", "--cluster-id", absentCluster)
	sidecar.Dir, sidecar.Env = dir, []string{"XDG_RUNTIME_DIR=."} // a socket's path must be short
	stderr, err := sidecar.StderrPipe()
	if err := errors.Join(err, sidecar.Start()); err != nil {
		t.Fatal(err)
	}
	defer func() { _, _ = sidecar.Process.Kill(), sidecar.Wait() }()
	if said, err := bufio.NewReader(stderr).ReadString('\n'); said != "Serving slots on verdict/proxy.sock\n" {
		t.Fatalf("it says %q, error %v", said, err)
	}
	if info, err := os.Stat(filepath.Join(dir, "verdict")); err != nil || info.Mode().Perm() != 0o700 {
		t.Errorf("its directory is %v, error %v", info, err)
	}
}

func TestTheDefaultSocketIsNotPutInAnotherUsersDirectory(t *testing.T) {
	dir := t.TempDir()
	if os.Chown(dir, os.Geteuid()+1, -1) != nil {
		t.Skip("needs root")
	}
	t.Setenv("XDG_RUNTIME_DIR", dir)
	if address, err := proxy.PrivateAddress(); err == nil || !strings.Contains(err.Error(), "another user") {
		t.Errorf("got %q, error %v", address, err)
	}
}
