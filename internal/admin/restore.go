package admin

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"math"
	"net/http"
	"slices"

	strict "github.com/go-json-experiment/json"

	"github.com/verdict-project/verdict/internal/admin/oncelog"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/node/cmdtoken"
	"github.com/verdict-project/verdict/internal/node/retention"
)

// This file has both ends of the request by which a restore records its progress, and an operator opens the cluster.

const maxRestoreBytes = 1 << 10

// SetRestore records the state of a restore in the cluster's map, and returns it. To open the cluster, give only the stage.
func (c *Client) SetRestore(ctx context.Context, r topology.Restore) (topology.Restore, error) {
	request, _ := json.Marshal(r) // strings always encode
	return decode[topology.Restore](c.order(ctx, cmdtoken.New(c.Timeout), "/v1/restore", request))
}

// NoteImport has the first term of each election jump from now on, as after a restore. The nodes of release 0.4.0 cannot note that.
func (c *Client) NoteImport(ctx context.Context, layout *topology.Map) (err error) {
	if layout.Restore == (topology.Restore{}) && layout.Level >= topology.RecordsLevel {
		_, err = c.SetRestore(ctx, topology.AskImported)
	}
	return err
}

// ReadRestore reads the request of [Client.SetRestore].
func ReadRestore(request *http.Request) (r topology.Restore, _ error) {
	err := strict.UnmarshalRead(io.LimitReader(request.Body, maxRestoreBytes), &r, strict.RejectUnknownMembers(true))
	if err != nil || r.Stage == "" || r.Recovery != "" || request.URL.RawQuery != "" {
		return r, retention.Mistaken(errors.New(`send a stage, as in {"stage": "opened"}, and no query`))
	}
	return r, nil
}

// SetRestore is the node's end of [Client.SetRestore].
func SetRestore(ctx context.Context, n *node.Node, gaps *Gaps, asked topology.Restore) (topology.Restore, error) {
	for maps := n.Maps(); ; {
		layout, err := maps.LatestMap(ctx)
		next := layout.Restore.Then(asked)
		if err == nil && asked.Stage == topology.RestoreOpened && asked != topology.AskImported {
			err = gaps.beforeOpening(ctx, layout.Restore) // for each version of the map: see NameLogs
		}
		if err != nil {
			return next, err
		}
		id, hasToken := cmdtoken.ID(ctx)
		decision := topology.Decision{Order: id, Subjects: []string{"restore"}}
		taken, err := maps.Review(ctx, layout, decision.Subjects)
		if taken || layout.Restore == next && (!hasToken || errors.Is(err, cmdtoken.ErrOvertaken)) {
			return next, nil
		} else if err != nil {
			return next, err
		}
		if layout.Restore != next {
			if err := layout.Restore.CheckNext(next); err != nil && asked != topology.AskImported {
				return next, retention.Mistaken(err)
			} else if layout.Restore.TakesTables() && !next.TakesTables() {
				if err := n.Retention().CheckNoRetirement(ctx); err != nil {
					return next, err
				}
			}
			decision.Restore = next
		}
		if err := maps.Propose(ctx, layout, decision); err != nil {
			return next, err
		}
	}
}

// NameLogs has a closed cluster fill some logs of once, when it is opened or they are sealed.
func (c *Client) NameLogs(ctx context.Context, logs oncelog.LongLogs) error {
	var ends []retention.LogEnd
	_, sizes := logs.Ends()
	for _, slot := range slices.Sorted(maps.Keys(sizes)) {
		ends = append(ends, retention.LogEnd{Slot: slot, Size: sizes[slot]})
	}
	for some := range slices.Chunk(ends, MaxBatchDecisions) {
		request, _ := json.Marshal(some) // strings and numbers always encode
		if _, err := c.callAny(ctx, http.MethodPost, "/v1/restore/logs", request); err != nil {
			return err
		}
	}
	return nil
}

// NameLogs is the node's end of [Client.NameLogs].
func NameLogs(request *http.Request, n *node.Node) error {
	var ends []retention.LogEnd
	err := strict.UnmarshalRead(request.Body, &ends, strict.RejectUnknownMembers(true))
	invalid := func(end retention.LogEnd) bool {
		return !oncelog.Slot.MatchString(end.Slot) || topology.CheckName(end.Slot) != nil || end.Size < 0 || end.Size > math.MaxInt32
	}
	if err != nil || len(ends) > MaxBatchDecisions || slices.ContainsFunc(ends, invalid) {
		return retention.Mistaken(errors.New(`send up to 1000 logs, as in [{"slot": "pay/once/39", "size": 24}]`))
	}
	ctx := request.Context()
	if _, err := closedMap(ctx, n); err != nil {
		return err
	} else if err := n.Retention().NoteRestoredLogs(ctx, ends); err != nil {
		return err
	}
	layout, err := closedMap(ctx, n)
	if err != nil || layout.Restore.Stage != topology.RestoreWhole {
		return err
	}
	// An opening may have listed the logs already. Either it loses this version of the map and lists them again, or this call fails.
	if err := n.Maps().Propose(ctx, layout, topology.Decision{}); err != nil {
		return err
	}
	_, err = closedMap(ctx, n)
	return err
}

// closedMap returns the latest map, if the cluster still takes the names of logs.
func closedMap(ctx context.Context, n *node.Node) (*topology.Map, error) {
	layout, err := n.Maps().LatestMap(ctx)
	if err != nil {
		return nil, err
	} else if !layout.Restore.Closed() {
		return nil, retention.Mistaken(errors.New("this cluster is not being restored"))
	}
	return layout, layout.Needs(topology.StrictLevel)
}

// Spread returns a client for each address. Each asks its own node first, and any other once that has failed.
func (c *Client) Spread() (clients []*Client) {
	for _, address := range c.Addresses {
		clients = append(clients, c.startingAt(address))
	}
	return clients
}

func (c *Client) startingAt(address string) *Client {
	one := &Client{Addresses: c.Addresses, Access: c.Access, Cluster: c.Cluster, Timeout: c.Timeout, Hint: c.Hint}
	one.chosen.Store(&address)
	one.shunned.Store(c.shunning())
	return one
}
