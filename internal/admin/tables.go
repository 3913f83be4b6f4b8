package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/node/retention"
	"github.com/verdict-project/verdict/internal/store/codec"
)

// The requests by which a backup reads a group's decisions, and a restore loads them, in the form of [codec.ReadSorted].

// MaxLoadBytes is the most that one request to load may hold.
const MaxLoadBytes = 8 << 20

// TablePiece is [node.RecordReader.TablePiece].
func (c *Client) TablePiece(ctx context.Context, group uint32, after string) (decisions []byte, next string, _ error) {
	answer, err := c.callAny(ctx, http.MethodGet, "/v1/table?"+url.Values{"group": {fmt.Sprint(group)}, "after": {after}}.Encode(), nil)
	r := wire.NewReader(answer)
	next, decisions = r.Text(), r.Bytes()
	return decisions, next, cmp.Or(err, r.Finish())
}

// Load restores decisions of one group, which are in order. If none differs from the cluster's, it then notes the progress, unless that is zero.
func (c *Client) Load(ctx context.Context, decisions []byte, reached retention.Loaded) (Imported, error) {
	query := url.Values{"group": {fmt.Sprint(reached.Group)}}
	if reached.Tables != "" {
		progress, _ := json.Marshal(reached) // strings and numbers always encode
		query.Set("progress", string(progress))
	}
	return decode[Imported](c.callAny(ctx, http.MethodPost, "/v1/restore/tables?"+query.Encode(), decisions))
}

// Loaded is [retention.Coordinator.Loaded].
func (c *Client) Loaded(ctx context.Context, tables string) (map[uint32]retention.Loaded, error) {
	return decode[map[uint32]retention.Loaded](c.callAny(ctx, http.MethodGet, "/v1/restore/tables?tables="+url.QueryEscape(tables), nil))
}

// Near returns a client that asks the replicas of a group first, by turns, as far as they are among its addresses. Their own
// records then need not cross the network twice.
func (c *Client) Near(layout *topology.Map, group uint32) *Client {
	var near []string
	for _, seat := range layout.Groups[group] {
		if holder, _ := layout.Node(seat.Node); slices.Contains(c.Addresses, holder.Address) && !c.shuns(holder.Address) {
			near = append(near, holder.Address)
		}
	}
	if near == nil {
		near = c.Addresses
	}
	return c.startingAt(near[c.turn.Add(1)%uint32(len(near))])
}

// DecisionIn returns the record of an entry of a table, which shares its memory, or an error if no cluster could have decided it.
func DecisionIn(entry *codec.Sorted) (paxos.Record, error) {
	r := wire.NewSharingReader(entry.Record, codec.TextOf(entry.Record))
	record := paxos.ReadRecord(&r)
	if err := cmp.Or(r.Finish(), topology.CheckStored(entry.Slot)); err != nil {
		return record, err
	} else if p := &record.Proposal; !record.Decided || len(p.Key) > maxStoredKey || len(p.Value) > topology.MaxValue && len(p.Value) > topology.MaxStored(entry.Slot) {
		return record, fmt.Errorf("slot %q has no decision, or one that is too long", entry.Slot)
	}
	return record, nil
}

// CheckLoad returns an error unless decisions are sound, of a group, and in order.
func CheckLoad(layout *topology.Map, group uint32, decisions []byte) error {
	in := codec.ReadSorted(decisions)
	for last := ""; in.Next(); last = in.Slot {
		if record, err := DecisionIn(&in); err != nil {
			return err
		} else if record.Dispute != "" || in.Slot <= last || layout.GroupOf(in.Slot) != group {
			return errors.New("a slot has two decisions, is out of order, or is of another group")
		}
	}
	return in.Finish()
}
