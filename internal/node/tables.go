package node

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/node/mesh"
	"github.com/verdict-project/verdict/internal/store/codec"
)

// A backup's table is a listing of one group (listing.go), in which the records stay encoded. One replica may lack a decision
// that a client was told, or hold only a vote for it. So the records of a majority are merged, and each vote is read.
// Nearly all records are the same decision everywhere, and are only compared and copied.

const (
	topicSorted = "sorted"
	// bulkPlaces is how many large answers a node awaits at once. More would overflow the queue of a link, which drops them.
	bulkPlaces = 8
	// bulkPatience covers the wait for a turn at the other node, and a slow link.
	bulkPatience = 10 * time.Second
	// tablePieceBytes is the size at which a piece of a table ends, unless it has taken tablePiecePatience.
	tablePieceBytes    = 1 << 20
	tablePiecePatience = time.Second
)

// TablePiece returns a group's first decisions after a slot, for [codec.ReadSorted], and the slot after which to go on, or "".
// A record may be Conflicted. It leaves out none that a client was told before the call, unless a majority has retired it.
// A feed that is complete after the call has therefore given that retirement.
func (rd *RecordReader) TablePiece(ctx context.Context, group uint32, after string) (decisions []byte, next string, err error) {
	for began := time.Now(); ; after = next {
		excerpts, err := rd.gatherSorted(ctx, group, after+"\x00")
		if err != nil {
			return nil, "", err
		}
		if decisions, next, err = rd.appendDecided(ctx, decisions, excerpts); err != nil {
			return nil, "", err
		}
		for _, e := range excerpts {
			mesh.Recycle(e.sorted)
		}
		if next == "" || len(decisions) >= tablePieceBytes || time.Since(began) >= tablePiecePatience {
			return decisions, next, nil
		}
	}
}

// appendDecided appends the decisions that the excerpts show, and those that their votes turn out to be.
func (rd *RecordReader) appendDecided(ctx context.Context, to []byte, excerpts []excerpt) (_ []byte, next string, err error) {
	var unusual []replica.Entry
	var places []int // in to, where each of those belongs
	var retired *seal.Markers
	for _, e := range excerpts {
		retired = retired.Merge(e.retired.Retired())
	}
	to = slices.Grow(to, len(excerpts[0].sorted))
	next, err = mergeSorted(excerpts, func(slot string, records [][]byte) error {
		if topology.CheckStored(slot) != nil || retired.Stage(slot) == seal.Retired {
			return nil
		}
		// The second byte is not zero in a record of disk format 4, which may need a doubt.
		if first := records[0]; first[0] == codec.DecidedByte && len(first) > 1 && first[1] == 0 && allAre(records, first) {
			to = codec.AppendEntry(to, slot, first)
			return nil
		}
		merged := replica.Entry{Slot: strings.Clone(slot)}
		for _, encoded := range records {
			record, err := codec.DecodeRecord(encoded)
			if merged.Record = merged.Record.Merge(record); err != nil {
				return err
			}
		}
		unusual, places = append(unusual, merged), append(places, len(to))
		return nil
	})
	if err != nil || unusual == nil {
		return to, next, err
	}
	if overtaken, err := rd.resolveAll(ctx, unusual); err != nil {
		return nil, "", err
	} else if overtaken.Len() > 0 {
		return nil, "", errors.New("a retirement is under way")
	} else if unusual, err = rd.WithDoubts(ctx, unusual); err != nil {
		return nil, "", err
	}
	var whole, record []byte
	copied := 0
	for i, e := range unusual {
		if whole, copied = append(whole, to[copied:places[i]]...), places[i]; !e.Record.Decided {
			continue
		} else if !e.Record.Conflicted() {
			e.Record = paxos.Decision(e.Record.Proposal) // without any that were withdrawn
		}
		record = e.Record.Append(record[:0])
		whole = codec.AppendEntry(whole, e.Slot, record)
	}
	return append(whole, to[copied:]...), next, nil
}

func allAre(records [][]byte, one []byte) bool {
	return !slices.ContainsFunc(records, func(record []byte) bool { return !bytes.Equal(record, one) })
}

// mergeSorted shows each slot with the records that there are of it, as far as every excerpt goes. It returns that last slot,
// or "" at the group's end.
func mergeSorted(excerpts []excerpt, visit func(slot string, records [][]byte) error) (next string, _ error) {
	heads, records := make([]codec.Sorted, len(excerpts)), make([][]byte, 0, len(excerpts))
	for i, e := range excerpts {
		heads[i] = codec.ReadSorted(e.sorted)
		heads[i].Next()
	}
	for {
		least := ""
		for i := range heads {
			if h := &heads[i]; h.Record != nil {
				if least == "" || h.Slot < least {
					least = h.Slot
				}
			} else if err := h.Finish(); err != nil || excerpts[i].more {
				return strings.Clone(next), err
			}
		}
		if least == "" {
			return "", nil
		}
		next, records = least, records[:0]
		for i := range heads {
			if h := &heads[i]; h.Slot == least {
				records = append(records, h.Record)
				h.Next()
			}
		}
		if err := visit(least, records); err != nil {
			return "", err
		}
	}
}

// gatherSorted returns the first records from a slot on, of a majority that has retired the same. An excerpt's markers cover those of its entries that are retired.
func (rd *RecordReader) gatherSorted(ctx context.Context, group uint32, from string) ([]excerpt, error) {
	question := wire.AppendString(wire.AppendUint(nil, uint64(group)), from)
	return rd.gather(group, func(holder uint32) excerptReply {
		answer, err := rd.askInBulk(ctx, holder, topicSorted, question)
		// The entries come first, so that the answer's buffer can be recycled by their name.
		e, end := excerpt{}, max(len(answer)-codec.WordBytes, 0)
		r := wire.NewReader(answer[end:])
		size := min(r.Word(), uint64(end))
		r = wire.NewReader(answer[size:end])
		e.sorted, e.attestation, e.more, e.retired = answer[:size], replica.ReadAttestation(&r), r.Bool(), seal.ReadMarkers(&r)
		if e.more && size == 0 {
			r.Fail()
		}
		kind := e.retired.Retired().Digest()
		if r.Len() > 0 {
			kind = seal.Digest(r.Text())
		}
		return excerptReply{e, holder, cmp.Or(err, r.Finish()), kind}
	})
}

func (rd *RecordReader) answerSorted(to, question []byte) ([]byte, error) {
	r := wire.NewReader(question)
	group, from := r.Uint32(), r.Text()
	if err := r.Finish(); err != nil {
		return nil, err
	}
	entries, more, retired, lately, attestation, err := rd.node.replicas.Sorted(to, group, from)
	b := wire.AppendBool(attestation.Append(entries), more)
	if rd.node.Map().Level >= topology.MarkerPartsLevel {
		b = wire.AppendString(lately.Append(b), string(retired.Digest()))
	} else {
		b = retired.Append(b)
	}
	return wire.AppendWord(b, uint64(len(entries))), err
}

// askInBulk asks a question whose answer is large.
func (rd *RecordReader) askInBulk(ctx context.Context, to uint32, topic string, question []byte) ([]byte, error) {
	stored, _ := rd.bulk.LoadOrStore(to, make(chan struct{}, bulkPlaces))
	places := stored.(chan struct{})
	select {
	case places <- struct{}{}:
		defer func() { <-places }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	return rd.node.mesh.RPC.AskWhile(ctx, to, topic, question, func(waited time.Duration) bool { return waited < bulkPatience })
}
