package upkeep

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/verdict-project/verdict/internal/node/mesh"
)

// A loss cannot be undone, and a node that is cut off, or has just been paused, hears nobody. So every other member tries the nodes
// itself. None may reach them, and enough must say so: a majority of all members, or else every member that is left, if those are two or more.
// A member that is silent has not agreed, since it may be deciding with those nodes on the other side of a cut.

const topicWitness = "who answers"

// Testimony is what the members say of some nodes.
type Testimony struct {
	// Answering has those of the nodes that some member reaches.
	Answering []uint32
	// Silent has the other members that have said nothing.
	Silent []uint32
	// Agreed is set if the nodes may be declared lost.
	Agreed bool
}

// Inquire asks every other member whether it reaches the nodes.
func (a *Agent) Inquire(ctx context.Context, nodes []uint32) (t Testimony) {
	members := slices.Clone(a.maps.Map().Nodes)
	answers := make([]mesh.Response, len(members))
	patience := time.Duration(2+len(nodes)/100) * mesh.RPCTimeout
	var asking errgroup.Group
	asking.SetLimit(maxAsked)
	for i, n := range members {
		asking.Go(func() error {
			answers[i].Body, answers[i].Err = a.mesh.RPC.AskWhile(ctx, n.ID, topicWitness, encode(nodes), func(waited time.Duration) bool { return waited < patience })
			return nil
		})
	}
	_ = asking.Wait() // each answer has its own error
	counted, missing := 0, 0
	for i, n := range members {
		reached, malformed := decode(answers[i].Body)
		t.Answering = append(t.Answering, reached...)
		switch named := slices.Contains(nodes, n.ID); {
		case a.replicas.IsLost(n.ID):
			continue
		case answers[i].Err == nil && malformed == nil:
			missing++
		case n.Away && len(a.maps.Map().GroupsOf(n.ID)) == 0: // it died long ago, and can decide nothing
			continue
		case !named:
			t.Silent = append(t.Silent, n.ID)
		}
		counted++
	}
	slices.Sort(t.Answering)
	t.Answering = slices.Compact(t.Answering)
	t.Agreed = len(t.Answering) == 0 && missing >= 2 && (2*missing > counted || len(t.Silent) == 0)
	return t
}

// testify returns those of the nodes that answer this one, or keep their link to it. A busy node may drop the question.
func (a *Agent) testify(question []byte) ([]byte, error) {
	nodes, err := decode(question)
	if <-a.mesh.Started; err != nil {
		return nil, err
	}
	var answering []uint32
	for _, response := range a.mesh.RPC.AskEach(a.mesh.Ctx, nodes, topicLost, nil) {
		if _, known := a.maps.Map().Node(response.From); !known && !a.maps.Map().HasLeft(response.From) {
			return nil, errors.New("its map lacks one of those nodes")
		} else if !errors.Is(response.Err, mesh.ErrSilent) || a.mesh.Up(response.From) && a.mesh.Peers.Connected(response.From) {
			answering = append(answering, response.From)
		}
	}
	return encode(answering), a.mesh.Ctx.Err()
}
