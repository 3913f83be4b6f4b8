package node

import (
	"cmp"
	"context"
	"slices"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/wire"
)

// A cluster that has run without TLS cannot say who won a Joined decision (replica/winner.go). Another cluster would
// not know that, so such a decision leaves in an export or a backup as Doubted.

const topicPlainText = "plain-text" // a group: an attestation, and whether its replica knows of a run without TLS

// WithDoubts returns decisions as another cluster is to store them.
func (rd *RecordReader) WithDoubts(ctx context.Context, decisions []replica.Entry) ([]replica.Entry, error) {
	decisions = slices.Clone(decisions) // feeds share theirs
	for i, e := range decisions {
		if e.Record.Proposal.Format4 != paxos.Joined {
			continue
		} else if ran, err := rd.RanWithoutTLS(ctx, rd.node.Map().GroupOf(e.Slot)); err != nil {
			return nil, err
		} else if ran {
			decisions[i].Record = paxos.Decision(Doubt(e.Record.Proposal))
		}
	}
	return decisions, nil
}

// Doubt returns a Joined proposal as Doubted, and any other as it is.
func Doubt(p paxos.Proposal) paxos.Proposal {
	if p.IsJoined() {
		p.Format4 = paxos.Doubted
	}
	return p
}

// RanWithoutTLS reports whether this node, or any of a majority of the group, knows that the cluster has. A node
// without seats has never been told. The answer is kept, since it takes a restart of every node to turn TLS off.
func (rd *RecordReader) RanWithoutTLS(ctx context.Context, group uint32) (bool, error) {
	if ran, asked := rd.plainText.Load(group); asked {
		return ran.(bool), nil
	}
	ran := rd.node.replicas.RanWithoutTLS()
	if !ran && rd.node.Map().Level < topology.StrictLevel {
		return false, nil // a node of release 0.2.0 cannot be asked
	} else if !ran {
		answers, err := rd.gather(group, func(holder uint32) excerptReply {
			answer, err := rd.node.mesh.RPC.Ask(ctx, holder, topicPlainText, wire.AppendUint(nil, uint64(group)))
			r := wire.NewReader(answer)
			e := excerpt{attestation: replica.ReadAttestation(&r), plainText: r.Bool()}
			return excerptReply{excerpt: e, from: holder, err: cmp.Or(err, r.Finish())}
		})
		if err != nil {
			return false, err
		}
		ran = slices.ContainsFunc(answers, func(e excerpt) bool { return e.plainText })
	}
	rd.plainText.Store(group, ran)
	return ran, nil
}

func (rd *RecordReader) answerPlainText(question []byte) ([]byte, error) {
	r := wire.NewReader(question)
	attestation, err := rd.node.replicas.Attest(r.Uint32())
	return wire.AppendBool(attestation.Append(nil), rd.node.replicas.RanWithoutTLS()), cmp.Or(r.Finish(), err)
}
