// Package admin is what operators see and do. It holds the HTTP client that the verdict command uses (admin.go),
// the overview of a cluster (overview.go) and of one slot (inspect.go), their text for a terminal (text.go), and
// export and import (archive.go).
package admin

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/node"
)

// Client reaches a cluster through some of its nodes. It is for one goroutine.
type Client struct {
	Addresses []string
	Access    access.Client
	// Cluster, unless empty, pins the client to the cluster with that id.
	Cluster string
	// Diagnosing lets a cluster be chosen though most endpoints are silent, if its map lists those. That may be a
	// cluster that is left over at the same addresses, so it is only for commands that show what is wrong.
	// It gains them an answer in an outage, which was not measured (journal/bug-left-over-map-chose-the-cluster.md).
	Diagnosing bool
	// Timeout bounds one try, and the time in which further tries may begin.
	Timeout time.Duration
	// Hint is added to the error when no node can be reached at all.
	Hint string

	chosen string // the address to try first, if one has been found
}

const (
	mapPath        = "/v1/cluster"
	currentMapPath = mapPath + "?current=true"
)

// Map returns the cluster's map: the newest, unless the node that answers reaches no majority.
func (c *Client) Map(ctx context.Context) (*topology.Map, error) { return c.mapAt(ctx, mapPath) }

// CurrentMap returns a map that was the newest at some time during the call.
func (c *Client) CurrentMap(ctx context.Context) (*topology.Map, error) {
	return c.mapAt(ctx, currentMapPath)
}

func (c *Client) mapAt(ctx context.Context, path string) (*topology.Map, error) {
	file, err := c.callAny(ctx, http.MethodGet, path, nil)
	if err != nil {
		return nil, err
	}
	return topology.Parse(file)
}

// Overview has one node survey all the others.
func (c *Client) Overview(ctx context.Context) (Overview, error) {
	return decode[Overview](c.callAny(ctx, http.MethodGet, "/v1/overview", nil))
}

// Inspect returns what a slot's replicas hold for it.
func (c *Client) Inspect(ctx context.Context, slot string) (Inspection, error) {
	return decode[Inspection](c.callAny(ctx, http.MethodGet, "/v1/inspect?slot="+url.QueryEscape(slot), nil))
}

// Export returns a group's first decisions that have the prefix and sort after a slot.
func (c *Client) Export(ctx context.Context, group uint32, prefix, after string) (Page, error) {
	query := url.Values{"group": {fmt.Sprint(group)}, "prefix": {prefix}, "after": {after}, "plain_keys": {"true"}}
	return decode[Page](c.callAny(ctx, http.MethodGet, "/v1/export?"+query.Encode(), nil))
}

// Import proposes a JSON array of decisions.
func (c *Client) Import(ctx context.Context, batch []byte, keys Keys) (Imported, error) {
	query := url.Values{"identity": {keys.Identity}, "verbatim": {fmt.Sprint(keys.Verbatim)}}
	return decode[Imported](c.callAny(ctx, http.MethodPost, "/v1/import?"+query.Encode(), batch))
}

// Conflicts returns the slots that were decided more than once, of the groups whose replicas report any.
func (c *Client) Conflicts(ctx context.Context) (all []Conflict, err error) {
	view, err := c.Overview(ctx)
	if err != nil {
		return nil, err
	}
	for id, group := range view.Groups {
		for after, more := "", group.Conflicts > 0; more; more = after != "" {
			query := url.Values{"group": {fmt.Sprint(id)}, "after": {after}}
			page, err := decode[Conflicts](c.callAny(ctx, http.MethodGet, "/v1/conflicts?"+query.Encode(), nil))
			if err != nil {
				return nil, err
			}
			all, after = append(all, page.Conflicts...), page.Next
		}
	}
	return all, nil
}

// ChangeMembers begins a change if it has not begun, and says how far it has come.
func (c *Client) ChangeMembers(ctx context.Context, change topology.ChangeRequest) (node.Progress, error) {
	request, _ := json.Marshal(change) // strings always encode
	return decode[node.Progress](c.callAny(ctx, http.MethodPost, "/v1/members", request))
}

// StatusOf returns the status of the node at an address.
func (c *Client) StatusOf(ctx context.Context, address string) (node.Status, error) {
	return decode[node.Status](c.call(ctx, http.MethodGet, address, "/v1/status", nil))
}

// Vouch tells the named node at an address, once, that its disk is current, and so are the disks of the nodes in also.
// It returns how many of the node's replicas were waiting for that.
func (c *Client) Vouch(ctx context.Context, address, name string, also []string) (int, error) {
	path := url.URL{Path: "/v1/nodes/" + name + "/vouch", RawQuery: url.Values{"also": also}.Encode()}
	done, err := decode[node.Vouched](c.call(ctx, http.MethodPost, address, path.String(), nil))
	return done.Replicas, err
}

func decode[T any](body []byte, err error) (answer T, _ error) {
	if err == nil {
		err = json.Unmarshal(body, &answer)
	}
	return answer, err
}

// UnavailableError says that no node gave an answer in time. The request may have had its effect.
type UnavailableError struct{ error }

// call sends one HTTP request to a node, and returns the body of its answer, or its problem as an error.
//
// An answer that names no cluster is from a node of 0.1.0, of any cluster, or from a server that is no node.
// It counts only if the same address gives the right cluster's map.
func (c *Client) call(ctx context.Context, method, address, path string, body []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	answer, named, err := c.send(ctx, method, address, path, body)
	if err != nil || named {
		return answer, err
	}
	file := answer
	if path == currentMapPath { // 0.1.0 gives its map even without a majority, but is then not ready
		_, _, err = c.send(ctx, http.MethodGet, address, "/readyz", nil)
	} else if path != mapPath {
		file, _, err = c.send(ctx, http.MethodGet, address, mapPath, nil)
	}
	if err != nil {
		return nil, err
	}
	layout, err := topology.Parse(file)
	if err != nil {
		return nil, fmt.Errorf("%s names no cluster, and gives no map: is this a Verdict node?", address)
	}
	return answer, c.checkCluster(address, layout.Cluster.String())
}

// send also reports whether the answer names its cluster.
func (c *Client) send(ctx context.Context, method, address, path string, body []byte) (answer []byte, named bool, err error) {
	as := c.Access
	as.Cluster = c.Cluster
	resp, err := as.Do(ctx, method, address, path, bytes.NewReader(body))
	if err != nil {
		return nil, false, err
	}
	defer resp.Body.Close()
	cluster := resp.Header.Get(access.ClusterHeader)
	if err := c.checkCluster(address, cluster); err != nil {
		return nil, false, err
	}
	if resp.StatusCode >= http.StatusMultipleChoices {
		problem := struct{ Detail string }{"is this a Verdict node?"}
		json.NewDecoder(resp.Body).Decode(&problem)
		return nil, false, &refusal{resp.StatusCode, cluster != "", fmt.Sprintf("%s says %s: %s", address, resp.Status, problem.Detail)}
	}
	answer, err = io.ReadAll(resp.Body)
	return answer, cluster != "", err
}

func (c *Client) checkCluster(address, named string) error {
	if named != "" && c.Cluster != "" && named != c.Cluster {
		return fmt.Errorf("%w: %s belongs to cluster %s, and not to %s", access.ErrWrongCluster, address, named, c.Cluster)
	}
	return nil
}

// refusal is a node's answer with an error status.
type refusal struct {
	status int
	named  bool // it names its cluster
	text   string
}

func (r *refusal) Error() string { return r.text }

// retryGap is the rest between two tries of a request.
const retryGap = 100 * time.Millisecond

// callAny is call for a request that is safe to repeat and that any node can answer. It asks the node that last
// answered, or else the readiest, until the timeout has passed and each node that answers at all has had a try.
func (c *Client) callAny(ctx context.Context, method, path string, body []byte) (answer []byte, err error) {
	var refusedWith error // a node's own words say more than a failure to reach the next
	tries, began := map[string]int{}, time.Now()
	for ; ctx.Err() == nil; time.Sleep(retryGap) {
		if c.chosen == "" {
			if doubt, err := c.bind(ctx, false); err != nil {
				return nil, err
			} else if doubt != nil && time.Since(began) > c.Timeout {
				return nil, UnavailableError{doubt}
			} else if doubt != nil {
				continue
			}
			address, unreachable := c.readiest(ctx, tries)
			if errors.Is(unreachable, access.ErrWrongCluster) && len(c.Addresses) == 1 {
				return nil, unreachable
			}
			if err = cmp.Or(unreachable, err); (unreachable != nil || tries[address] > 0) && time.Since(began) > c.Timeout {
				break
			} else if unreachable != nil {
				continue
			}
			if c.Cluster == "" { // none had answered, and the first that is back must not choose
				if doubt, err := c.bind(ctx, true); err != nil {
					return nil, err
				} else if doubt != nil && time.Since(began) > c.Timeout {
					return nil, UnavailableError{doubt}
				} else if c.Cluster != "" || doubt != nil {
					continue
				}
			}
			c.chosen = address
		}
		answer, err = c.call(ctx, method, c.chosen, path, body)
		if errors.Is(err, access.ErrWrongCluster) && len(c.Addresses) == 1 {
			return nil, err
		}
		if r, refused := errors.AsType[*refusal](err); err == nil || refused && r.status < http.StatusInternalServerError {
			return answer, err
		} else if refused {
			refusedWith = err
		}
		tries[c.chosen]++
		c.chosen = ""
	}
	return nil, UnavailableError{cmp.Or(refusedWith, fmt.Errorf("%w%s", cmp.Or(err, ctx.Err()), c.Hint))}
}

// bind chooses the cluster by the rule of [access.Binding], unless that has been done. A doubt means that no call may
// be made yet.
//
// If some endpoint is known to be up, bind waits as long as any call would, and to hear from none is a doubt too.
func (c *Client) bind(ctx context.Context, someAreUp bool) (doubt, _ error) {
	addresses := slices.Compact(slices.Sorted(slices.Values(c.Addresses)))
	if c.Cluster != "" || len(addresses) == 1 {
		return nil, nil
	}
	patience := c.Timeout
	if !someAreUp {
		patience = min(patience, bindPatience)
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	type reply struct {
		address, cluster string
		layout           *topology.Map
		silent           bool
	}
	began := time.Now()
	replies := make(chan reply, len(addresses))
	for _, address := range addresses {
		go func() {
			cluster, layout, err := c.clusterAt(ctx, address)
			replies <- reply{address, cluster, layout, ctx.Err() != nil || access.IsSilence(err, time.Since(began))}
		}()
	}
	binding := access.NewBinding(addresses, "")
	var silent []string
	var nodes []topology.Node
	for range addresses {
		r := <-replies
		if someAreUp && r.silent && r.cluster == "" {
			doubt = fmt.Errorf("%s is silent, and no other endpoint has named its cluster", r.address)
		}
		if r.layout != nil {
			nodes = r.layout.Nodes
		} else if r.silent {
			silent = append(silent, r.address)
		}
		if binding.Note(r.address, r.cluster, r.silent); binding.Quorate() {
			defer time.AfterFunc(access.BindingGrace, cancel).Stop()
		}
	}
	for _, n := range nodes {
		if c.Diagnosing && slices.Contains(silent, n.Address) {
			binding.Note(n.Address, "", false)
		}
	}
	if c.Cluster = binding.Cluster(); c.Cluster != "" {
		return nil, nil
	}
	return cmp.Or(binding.Doubt(), doubt), binding.Err()
}

// clusterAt returns the id of the cluster at an address, or "", and its map, or nil. A node of 0.1.0 gives the id only in its map.
func (c *Client) clusterAt(ctx context.Context, address string) (string, *topology.Map, error) {
	resp, err := c.Access.Do(ctx, http.MethodGet, address, mapPath, nil)
	if err != nil {
		return "", nil, err
	}
	defer resp.Body.Close()
	named := resp.Header.Get(access.ClusterHeader)
	file, _ := io.ReadAll(resp.Body) // a part does not parse, or has the same id
	m, err := topology.Parse(file)
	if err != nil {
		return named, nil, nil
	}
	return cmp.Or(named, m.Cluster.String()), m, nil
}

// bindPatience is how long bind waits for an endpoint that is silent.
const bindPatience = 2 * time.Second

// ChooseAgain has the next call look for the readiest node. A command that watches the cluster needs that, since a
// node that has been cut off still answers, and takes all the others for down.
func (c *Client) ChooseAgain() { c.chosen = "" }

// readyPatience is how long readiest waits for a better node, once one has answered.
const readyPatience = time.Second

// readiest asks all the nodes at once whether they are ready. It returns the first that is and has had no try, or
// else one that answers and has had the fewest. Asked in turn, each silent node would cost the whole timeout.
// It returns none of another cluster, since a node of 0.1.0 would obey a request that is not meant for it.
func (c *Client) readiest(ctx context.Context, tries map[string]int) (best string, err error) {
	if len(c.Addresses) == 1 && c.Cluster == "" {
		return c.Addresses[0], nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type reply struct {
		address string
		err     error
	}
	replies := make(chan reply, len(c.Addresses))
	asker := *c // these calls outlive this function, and bind may set c.Cluster meanwhile
	for _, address := range c.Addresses {
		go func() {
			_, err := asker.call(ctx, http.MethodGet, address, "/readyz", nil)
			if r, refused := errors.AsType[*refusal](err); refused && !r.named && asker.Cluster != "" {
				_, wrong := asker.call(ctx, http.MethodGet, address, mapPath, nil)
				err = cmp.Or(wrong, err)
			}
			replies <- reply{address, err}
		}()
	}
	for range c.Addresses {
		r := <-replies
		switch _, refused := errors.AsType[*refusal](r.err); {
		case r.err == nil && tries[r.address] == 0:
			return r.address, nil
		case r.err != nil && !refused:
			err = r.err
		case best == "":
			best = r.address
			defer time.AfterFunc(readyPatience, cancel).Stop()
		case tries[r.address] < tries[best]:
			best = r.address
		}
	}
	if best != "" {
		return best, nil
	}
	return "", err
}
