package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/service/access"
	"github.com/verdict-project/verdict/internal/service/node/host"
	"github.com/verdict-project/verdict/internal/service/topology"
)

// endpoints is how a command finds a running cluster.
type endpoints struct {
	flag    string
	timeout time.Duration
	next    int // which address callAny tries first

	ca, credential string
	reach          func() (access.Client, error) // reads those two files, once
}

func (e *endpoints) addFlags(cmd *cobra.Command) {
	cmd.Flags().StringVar(&e.flag, "endpoints", "", "some of the cluster's nodes, as `HOST:PORT,...` (default $VERDICT_ENDPOINTS, or those of 'verdict dev')")
	cmd.Flags().DurationVar(&e.timeout, "timeout", cmp.Or(e.timeout, 5*time.Second), "how long to keep trying")
	e.addCredentialFlags(cmd)
}

func (e *endpoints) addCredentialFlags(cmd *cobra.Command) {
	cmd.Flags().StringVar(&e.ca, "ca", "", "speak TLS, and trust the authority in `FILE` (default $VERDICT_CA)")
	cmd.Flags().StringVar(&e.credential, "credential", "", "the `FILE` with your certificate and key, or your token (default $VERDICT_CREDENTIAL)")
	e.reach = sync.OnceValues(func() (access.Client, error) {
		ca, credential := cmp.Or(e.ca, os.Getenv("VERDICT_CA")), cmp.Or(e.credential, os.Getenv("VERDICT_CREDENTIAL"))
		if ca == "" && credential == "" && !strings.Contains(e.given(), "https://") {
			return access.Client{}, nil
		}
		return access.LoadClient(ca, credential)
	})
}

func (e *endpoints) given() string { return cmp.Or(e.flag, os.Getenv("VERDICT_ENDPOINTS")) }

// addresses returns the nodes to ask. A dev cluster has at least three, which
// is enough to find the others.
func (e *endpoints) addresses() ([]string, error) {
	if e.timeout <= 0 {
		return nil, usagef("--timeout must be more than zero")
	}
	if _, err := e.reach(); err != nil {
		return nil, err
	}
	if e.given() == "" {
		return []string{loopback(devPort), loopback(devPort + 2), loopback(devPort + 4)}, nil
	}
	addresses := strings.Fields(strings.ReplaceAll(e.given(), ",", " "))
	for i, address := range addresses {
		addresses[i] = strings.TrimSuffix(strings.TrimPrefix(strings.TrimPrefix(address, "http://"), "https://"), "/")
		if _, _, err := net.SplitHostPort(addresses[i]); err != nil {
			return nil, usagef("cannot read the endpoint %q; write HOST:PORT", address)
		}
	}
	return addresses, nil
}

func (e *endpoints) client() (*client.Client, error) {
	addresses, err := e.addresses()
	if err != nil {
		return nil, err
	}
	reach, _ := e.reach() // addresses has reported the error
	return client.New(addresses, client.WithTLS(reach.TLS), client.WithToken(reach.Token))
}

// unreachable adds the likely cure to an error in reaching the cluster.
func (e *endpoints) unreachable(err error) error {
	if e.given() != "" {
		return err
	}
	return fmt.Errorf("%w\nIs 'verdict dev' running? Name any other cluster with --endpoints or VERDICT_ENDPOINTS", err)
}

// onlyNode returns the address and name of the node that a command is aimed at.
func (e *endpoints) onlyNode(ctx context.Context) (address, name string, err error) {
	addresses, err := e.addresses()
	if err != nil {
		return "", "", err
	}
	if len(addresses) != 1 {
		return "", "", usagef("this command is for one node; give its address as --endpoints HOST:PORT")
	}
	var status host.Status
	err = e.callJSON(ctx, http.MethodGet, addresses[0], "/v1/status", &status)
	return addresses[0], status.Node, err
}

// clusterMap returns the map of the first node that answers.
func (e *endpoints) clusterMap(ctx context.Context) (*topology.Map, error) {
	file, err := e.callAny(ctx, http.MethodGet, "/v1/cluster", nil)
	if err != nil {
		return nil, err
	}
	return topology.Parse(file)
}

// callJSON is call for a request without a body, whose answer is JSON.
func (e *endpoints) callJSON(ctx context.Context, method, address, path string, answer any) error {
	body, err := e.call(ctx, method, address, path, nil)
	if err != nil {
		return err
	}
	return json.Unmarshal(body, answer)
}

// call sends one HTTP request to a node, and returns the body of its answer, or
// its problem as an error.
func (e *endpoints) call(ctx context.Context, method, address, path string, body io.Reader) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, e.timeout)
	defer cancel()
	reach, err := e.reach()
	if err != nil {
		return nil, err
	}
	resp, err := reach.Do(ctx, method, address, path, body)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	if resp.StatusCode >= http.StatusMultipleChoices {
		problem := struct{ Detail string }{"is this a Verdict node?"}
		json.NewDecoder(resp.Body).Decode(&problem)
		return nil, &refusal{resp.StatusCode, fmt.Sprintf("%s says %s: %s", address, resp.Status, problem.Detail)}
	}
	return io.ReadAll(resp.Body)
}

// refusal is a node's answer with an error status.
type refusal struct {
	status int
	text   string
}

func (r *refusal) Error() string { return r.text }

// retryGap is the rest between two tries of a request.
const retryGap = 100 * time.Millisecond

// callAny is call for a request that is safe to repeat and that any node can
// answer. It goes round the nodes until the timeout, starting with the last that
// answered, and gives each at least one try.
func (e *endpoints) callAny(ctx context.Context, method, path string, body []byte) ([]byte, error) {
	addresses, err := e.addresses()
	if err != nil {
		return nil, err
	}
	var telling error // a node's own words say more than a failure to reach the next
	for began, tries := time.Now(), 1; ; tries++ {
		answer, err := e.call(ctx, method, addresses[e.next%len(addresses)], path, bytes.NewReader(body))
		if r, refused := errors.AsType[*refusal](err); err == nil || refused && r.status < http.StatusInternalServerError {
			return answer, err
		} else if refused {
			telling = err
		}
		if ctx.Err() != nil || tries >= len(addresses) && time.Since(began) > e.timeout {
			return nil, exit(exitUnknown, cmp.Or(telling, e.unreachable(err)))
		}
		e.next++
		time.Sleep(retryGap)
	}
}

// askAny is callAny for a request whose answer is JSON.
func (e *endpoints) askAny(ctx context.Context, method, path string, body []byte, answer any) error {
	text, err := e.callAny(ctx, method, path, body)
	if err != nil {
		return err
	}
	return json.Unmarshal(text, answer)
}

// readyPatience is how long preferReady waits for any node to say that it is.
const readyPatience = time.Second

// preferReady makes callAny begin with the node that is quickest to say that it
// is ready. A frozen one would cost the whole timeout, and one that is cut off
// would take all the others for down.
func (e *endpoints) preferReady(ctx context.Context) {
	addresses, _ := e.addresses() // callAny reports the error
	ctx, cancel := context.WithTimeout(ctx, readyPatience)
	defer cancel()
	type reply struct {
		index int
		err   error
	}
	replies := make(chan reply, len(addresses))
	for i, address := range addresses {
		go func() {
			_, err := e.call(ctx, http.MethodGet, address, "/readyz", nil)
			replies <- reply{i, err}
		}()
	}
	for range addresses {
		r := <-replies
		if _, alive := errors.AsType[*refusal](r.err); alive || r.err == nil {
			e.next = r.index
		}
		if r.err == nil {
			return
		}
	}
}
