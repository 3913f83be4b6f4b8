package server

import (
	"cmp"
	"context"
	"encoding/base64"
	"hash/crc32"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/server/problem"
	"github.com/verdict-project/verdict/internal/server/tenant"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// A listing is an export of one prefix, in which the node steps through the groups instead of the caller. It is
// complete for the same reason as an export: see [node.RecordReader.List].

// A page ends at its limit, or once it has reached either of these.
const (
	pageBytes = 256 << 10
	pageTime  = 100 * time.Millisecond
)

// maxGroupsAhead bounds how many further groups a listing reads at once.
const maxGroupsAhead = 8

// spareRecords are read beyond those that a page has room for, since some may be undecided.
const spareRecords = 16

func (a *api) serveListing(w http.ResponseWriter, r *http.Request) {
	page, p := a.list(r.Context(), r.URL.RawQuery)
	if p != nil {
		p.ServeHTTP(w, r)
		return
	}
	writeJSON(w, page.ForJSON())
}

func (a *api) list(ctx context.Context, query string) (page stream.ListPage, p *problem.Problem) {
	x, layout := exchangeOf(ctx), a.node.Map()
	q, err := stream.ParseListQuery(query)
	if err != nil {
		return page, problem.BadRequest.Because("%v", err)
	}
	hold, limited := x.tenant.Reserve(x.id, 1)
	tenant.Sleep(ctx, hold)
	if p := cmp.Or(a.gate.checkNow(x.from, listing, q.Prefix), limited); p != nil {
		return page, p
	}
	at, ok := decodeCursor(layout, q)
	if !ok {
		return page, problem.BadRequest.Because("the cursor is not the next of a page with this prefix, from this cluster")
	}

	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	groups, ahead := admin.Lookahead[node.Listing]{Groups: len(layout.Groups)}, 0
	var room atomic.Uint32 // left in the page, or zero if any number of records may be too old for it
	groups.Fetch = func(ctx context.Context, group uint32, after string) (node.Listing, error) {
		found, err := a.node.Records().List(ctx, node.Range{Group: group, Prefix: q.Prefix, After: after, Limit: room.Load()})
		if err == nil {
			found.Decisions, err = a.node.WithHolders(ctx, after, found.Decisions, found.Next, false)
		}
		return found, err
	}
	page.Decisions = []stream.Listed{}
	var retired *seal.Markers
	began, size, owed := time.Now(), 0, time.Duration(0)
	for first := true; int(at.Group) < len(layout.Groups); first = false {
		if !first && (len(page.Decisions) == q.Limit || size >= pageBytes || time.Since(began)+owed >= pageTime) {
			page.Next = encodeCursor(layout, at)
			break
		}
		if tenant.Sleep(ctx, owed); q.Since.IsZero() {
			room.Store(uint32(q.Limit - len(page.Decisions) + spareRecords))
		}
		found, err := groups.Page(ctx, at.Group, at.After, ahead)
		if err != nil {
			return page, problem.Unavailable.Because("%v; ask again with the same cursor", err)
		}
		size += bytesOfMarkers(found.Retired.Since(retired))
		retired = retired.Merge(found.Retired)
		for _, span := range found.HalfRetired {
			part, _ := span.Under(q.Prefix)
			retired = retired.With(seal.Marker{Span: part.Span, Stage: seal.Retired})
		}
		for i, entry := range found.Decisions {
			if len(page.Decisions) == q.Limit {
				found.Next = found.Decisions[i-1].Slot
				break
			}
			if entry.Record.Conflicted() {
				return page, problem.Conflict.Because("the slot %q has conflicting decisions, so no listing of it is complete until an operator has run 'verdict recover'", entry.Slot)
			}
			if d := listed(entry, x.id); !d.At.Before(q.Since.Truncate(time.Millisecond)) {
				page.Decisions, size = append(page.Decisions, d), size+len(d.Slot)+len(d.Value)
			}
		}
		if at.After, owed = found.Next, x.tenant.ChargeRead(x.id, len(found.Decisions)); found.Next == "" {
			at.Group++
		}
		// Read only as many groups ahead as the page has room for, if they are like this one.
		ahead = min(2*ahead+1, maxGroupsAhead, (q.Limit-len(page.Decisions))/(len(found.Decisions)+1), (pageBytes-size)/(bytesOf(found)+1))
	}
	// A reader is told which names may be missing, so one form serves for both kinds of dates. Only an export or a backup,
	// from which the names are retired again, needs the exact span.
	for m := range retired.All {
		page.Retired = append(page.Retired, stream.Span{Span: m.Span.Loose()})
	}
	return page, nil
}

func bytesOf(found node.Listing) (size int) {
	for _, entry := range found.Decisions {
		size += len(entry.Slot) + len(entry.Record.Proposal.Value)
	}
	return size + bytesOfMarkers(found.Retired)
}

func bytesOfMarkers(markers *seal.Markers) (size int) {
	for m := range markers.All {
		size += stream.SizeOf(m.Span)
	}
	return size
}

// listed shows a key only to the identity that chose it.
func listed(entry replica.Entry, reader *access.Identity) stream.Listed {
	won := admin.Decision{Proposal: entry.Record.Proposal}
	d := stream.Listed{Slot: entry.Slot, Value: []byte(won.Value), At: won.Time()}
	if reader == nil && won.IsJoined() { // a cluster without TLS most likely took the key as it stands
		d.Key = won.JoinedKey()
	} else if d.Winner = won.Owner; reader == nil || reader.Name == won.Owner {
		d.Key = won.Key
	}
	return d
}

// encodeCursor returns a position that any node can go on from. Its checksum catches a cursor that is damaged,
// or is of another prefix or cluster, since that would skip decisions. It grants no right, and so needs no signature.
func encodeCursor(layout *topology.Map, at node.Range) string {
	position := wire.AppendString(wire.AppendUint(nil, uint64(at.Group)), at.After)
	sum := crc32.ChecksumIEEE([]byte(layout.Cluster.String() + at.Prefix + string(position)))
	return base64.RawURLEncoding.EncodeToString(wire.AppendUint(position, uint64(sum)))
}

func decodeCursor(layout *topology.Map, q stream.ListQuery) (at node.Range, ok bool) {
	if at.Prefix = q.Prefix; q.Cursor == "" {
		return at, true
	}
	b, _ := base64.RawURLEncoding.DecodeString(q.Cursor) // whatever is wrong with it shows below
	r := wire.NewReader(b)
	at.Group, at.After = r.Uint32(), r.Text()
	return at, int(at.Group) < len(layout.Groups) && encodeCursor(layout, at) == q.Cursor
}
