// Package upkeep takes "verdict node drain" and "verdict node lost" from the node that was asked to the nodes that they
// concern. Neither command is decided anywhere, so both work while every group has stopped.
package upkeep

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/node/cmdtoken"
	"github.com/verdict-project/verdict/internal/node/gossip"
	"github.com/verdict-project/verdict/internal/node/host"
	"github.com/verdict-project/verdict/internal/node/members"
	"github.com/verdict-project/verdict/internal/node/mesh"
	"github.com/verdict-project/verdict/internal/sleep"
)

// Step is a part of a drain, and the topic of the question that asks for it.
type Step string

// A drain is announced at all its nodes before any parks. So the control group still votes while it records the maintenance,
// and of two commands that run at once, at least one sees the other.
const (
	Announce Step = "announce-drain"
	Withdraw Step = "withdraw-drain"
	Park     Step = "drain"
	Undrain  Step = "undrain"

	topicLost = "lost"
)

const (
	// recordPatience is how long a node waits for the map to show its maintenance, which only holds healing off.
	recordPatience = 2 * time.Second
	// stepPatience is how long it waits for its disk, or for its replicas to vote again.
	stepPatience = 3 * time.Second
	// LongestSelfDrain is how long [Agent.DrainSelf] may wait.
	LongestSelfDrain = recordPatience + stepPatience
	// announcementLasts outlasts the steps of a command that is still running.
	announcementLasts = 30 * time.Second
	// maxAsked bounds the handshakes that one command begins at once.
	maxAsked = 256
	// orderTries is how often a silent node is asked to take a step.
	orderTries = 3
	// LinkMends is how long a command waits before it asks again, so that a link which has broken is back.
	LinkMends = time.Second
)

// Agent is one node's part in those commands.
type Agent struct {
	mesh     *mesh.Mesh
	maps     *gossip.Keeper
	replicas *host.Replicas
	members  *members.Changer
	tokens   *cmdtoken.Issuer

	mu    sync.Mutex
	taken map[Step]time.Time // when this node last took each step
}

// New returns an Agent, which answers the other nodes from now on.
func New(m *mesh.Mesh, keeper *gossip.Keeper, replicas *host.Replicas, changer *members.Changer, tokens *cmdtoken.Issuer) *Agent {
	a := &Agent{mesh: m, maps: keeper, replicas: replicas, members: changer, tokens: tokens, taken: map[Step]time.Time{}}
	for _, step := range []Step{Announce, Withdraw, Park, Undrain} {
		m.RPC.Handle(string(step), func(question []byte) ([]byte, error) { return nil, a.hearStep(step, question) })
	}
	m.RPC.Handle(topicLost, a.hearOfLost)
	m.RPC.Handle(topicWitness, a.testify)
	return a
}

// Order has each of the nodes take a step, and returns their errors in the same order.
func (a *Agent) Order(ctx context.Context, step Step, nodes []uint32) []error {
	var asking sync.WaitGroup
	errs, places := make([]error, len(nodes)), make(chan struct{}, maxAsked)
	for i, id := range nodes {
		if errs[i] = ctx.Err(); errs[i] != nil {
			continue
		}
		places <- struct{}{}
		asking.Go(func() {
			errs[i] = a.order(ctx, step, id)
			<-places
		})
	}
	asking.Wait()
	return errs
}

// order asks a silent node again, since a step may be repeated. Among the hundreds of links to a zone, one may
// break at any moment and lose the question or its answer.
func (a *Agent) order(ctx context.Context, step Step, id uint32) error {
	for try := 1; ; try++ {
		err := a.askForStep(ctx, step, id)
		if !errors.Is(err, mesh.ErrSilent) || try == orderTries {
			return err
		}
		if !sleep.For(ctx, LinkMends) {
			return err
		}
	}
}

// stepQuestion says when the command was given, by the clock of the node that is asked. A question can wait long in a link or a socket.
type stepQuestion struct {
	Stamp   cmdtoken.Stamp
	Earlier time.Duration // than the stamp
}

func (a *Agent) askForStep(ctx context.Context, step Step, id uint32) error {
	earlier := cmdtoken.Age(ctx)
	stamp, err := cmdtoken.StampOf(ctx, a.mesh, id)
	if err != nil {
		return err
	}
	question, _ := json.Marshal(stepQuestion{stamp, earlier}) // numbers always encode
	if err := cmdtoken.Check(ctx); err != nil && step != Withdraw {
		return errLate
	}
	_, err = a.mesh.RPC.AskWhile(ctx, id, string(step), question, func(waited time.Duration) bool { return waited < stepPatience+mesh.RPCTimeout })
	return err
}

var errLate = errors.New("the command came too late; run it again")

// undoneBy has the step of a later command that each step must not undo.
var undoneBy = map[Step]Step{Announce: Undrain, Park: Undrain, Undrain: Park}

func (a *Agent) hearStep(step Step, question []byte) error {
	var q stepQuestion
	if err := json.Unmarshal(question, &q); err != nil {
		return err
	}
	age, good := a.tokens.Age(q.Stamp)
	if !good {
		return errLate
	}
	return a.takeUnlessOvertaken(step, time.Now().Add(-age-q.Earlier))
}

func (a *Agent) takeUnlessOvertaken(step Step, given time.Time) error {
	a.mu.Lock()
	overtaken := a.taken[undoneBy[step]].After(given)
	if !overtaken {
		a.taken[step] = time.Now()
	}
	a.mu.Unlock()
	if overtaken {
		return cmdtoken.ErrOvertaken
	}
	return a.take(step)
}

// DrainSelf drains this node, which is about to stop whatever that costs its groups. Rebooting says that its machine
// is known to be going down. If not, no replica is parked whose group only a plain restart would bring back.
func (a *Agent) DrainSelf(rebooting bool) error {
	announced := a.takeUnlessOvertaken(Announce, time.Now())
	if !rebooting {
		a.replicas.AllowForRestart()
	}
	defer a.replicas.ConfirmDrain()
	return errors.Join(announced, a.takeUnlessOvertaken(Park, time.Now()))
}

func (a *Agent) take(step Step) error {
	ctx, cancel := context.WithTimeout(a.mesh.Ctx, stepPatience)
	defer cancel()
	switch step {
	case Announce:
		a.replicas.AnnounceDrain(announcementLasts)
		a.recordMaintenance(ctx)
	case Withdraw:
		a.replicas.AnnounceDrain(0)
	case Park:
		if !a.replicas.Parked() { // a late order must not drain a node that has had its reboot
			return errors.New("it has restarted since the drain was announced, or has not heard of that")
		}
		a.mesh.Log.Warn("drained: this node only passes requests on until it is restarted or undrained")
		return a.replicas.Drain(ctx)
	case Undrain:
		a.mesh.Log.Info("undrained")
		a.replicas.Undrain()
		return a.awaitReady(ctx)
	}
	return nil
}

func (a *Agent) recordMaintenance(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, recordPatience)
	defer cancel()
	if err := a.members.AwaitMaintenance(ctx); err != nil {
		a.mesh.Log.Warn("the map does not show this node's maintenance, so a long reboot may cost it its seats", "error", err)
	}
}

func (a *Agent) awaitReady(ctx context.Context) error {
	for {
		err := a.replicas.Ready()
		if err == nil {
			return nil
		}
		if !sleep.For(ctx, 50*time.Millisecond) {
			return err
		}
	}
}

// The lost nodes are a set that only grows. Each node stores it, and tells it to its neighbours when it has grown and to
// any node that connects. So a node that was down, or has lost its disk, learns the set again.

// DeclareLost tells every other member that the nodes are lost, and returns what each said. No error means that it has stored that.
func (a *Agent) DeclareLost(ctx context.Context, lost []uint32) []mesh.Response {
	isLost := func(id uint32) bool { return slices.Contains(lost, id) || a.replicas.IsLost(id) }
	asked := slices.Insert(slices.DeleteFunc(a.maps.OtherMembers(), isLost), 0, a.mesh.ID)
	return a.mesh.RPC.AskEach(ctx, asked, topicLost, encode(lost))
}

// Greet tells nodes of those that are lost, if there are any.
func (a *Agent) Greet(nodes ...uint32) {
	lost := encode(a.replicas.Lost())
	if len(lost) == 0 {
		return
	}
	out := a.mesh.Outbox.Begin()
	defer out.End()
	for _, id := range nodes {
		if a.mesh.Peers.Connected(id) {
			a.mesh.RPC.Tell(out, id, topicLost, lost)
		}
	}
}

func encode(ids []uint32) (b []byte) {
	for _, id := range ids {
		b = wire.AppendUint(b, uint64(id))
	}
	return b
}

func decode(b []byte) (ids []uint32, _ error) {
	r := wire.NewReader(b)
	for r.Len() > 0 {
		ids = append(ids, r.Uint32())
	}
	return ids, r.Finish()
}

func (a *Agent) hearOfLost(question []byte) ([]byte, error) {
	ids, err := decode(question)
	if err != nil || len(ids) == 0 {
		return nil, err
	}
	var news []string
	for _, id := range slices.DeleteFunc(slices.Clone(ids), a.replicas.IsLost) {
		news = append(news, a.maps.NameOf(id))
	}
	err = a.replicas.Lose(ids)
	if len(news) > 0 {
		a.mesh.Log.Warn("an operator has declared nodes lost; their disks never count again", "nodes", news)
		a.Greet(a.maps.Neighbours()...)
	}
	return nil, err
}
