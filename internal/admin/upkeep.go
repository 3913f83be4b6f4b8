package admin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/node/cmdtoken"
	"github.com/verdict-project/verdict/internal/node/mesh"
	"github.com/verdict-project/verdict/internal/node/upkeep"
	"github.com/verdict-project/verdict/internal/sleep"
)

// Upkeep is a command about some nodes, and the last segment of its route.
type Upkeep string

// The commands, as in "verdict node".
const (
	Drain       Upkeep = "drain"
	Undrain     Upkeep = "undrain"
	DeclareLost Upkeep = "lost"
)

// UpkeepRequest names the nodes. Except for DeclareLost it may name zones too: see Overview.Resolve.
type UpkeepRequest struct {
	Nodes []string `json:"nodes"`
	// Force drains them even if groups stop meanwhile, or some do not answer.
	Force bool `json:"force,omitempty"`
}

// UpkeepResult says what came of a command.
type UpkeepResult struct {
	// Refused says why nothing was done.
	Refused string `json:"refused,omitempty"`
	// Done names the nodes that are drained, that vote again, or that have stored the loss. Failed says why each other has not.
	Done   []string          `json:"done,omitempty"`
	Failed map[string]string `json:"failed,omitempty"`
}

func (r *UpkeepResult) add(name string, err error) {
	if err == nil {
		r.Done = append(r.Done, name)
		return
	}
	if r.Failed == nil {
		r.Failed = map[string]string{}
	}
	r.Failed[name] = err.Error()
}

// Upkeep has any node carry a command out.
func (c *Client) Upkeep(ctx context.Context, command Upkeep, request UpkeepRequest) (UpkeepResult, error) {
	if command == DeclareLost {
		if alive, err := c.answering(ctx, request.Nodes); err != nil {
			return UpkeepResult{}, err
		} else if len(alive) > 0 {
			return stillAnswer(alive), nil
		}
	}
	body, _ := json.Marshal(request) // strings always encode
	return decode[UpkeepResult](c.order(ctx, cmdtoken.New(c.Timeout), "/v1/"+string(command), body))
}

// Run carries the command out from n. An error is a mistake in the request or its token, and nothing was done then.
func (command Upkeep) Run(ctx context.Context, n *node.Node, request UpkeepRequest) (UpkeepResult, error) {
	if len(request.Nodes) == 0 || request.Force && command != Drain {
		return UpkeepResult{}, errors.New(`send {"nodes": ["NAME", ...]}; only a drain takes "force": true`)
	}
	if err := cmdtoken.Check(ctx); err != nil {
		return UpkeepResult{}, err
	}
	if command == DeclareLost {
		return declareLost(ctx, n, request.Nodes)
	}
	view := Survey(ctx, n)
	names, err := view.Resolve(request.Nodes)
	if err != nil {
		return UpkeepResult{}, err
	}
	// A zone may have machines that died long ago.
	if names = slices.DeleteFunc(names, view.isWrittenOff); len(names) == 0 {
		return UpkeepResult{Refused: "Those nodes are lost, or are down and hold no seat."}, nil
	}
	if command == Undrain {
		return order(ctx, n, upkeep.Undrain, names, nil), nil
	}
	return drain(ctx, n, view, names, request.Force), nil
}

func (o *Overview) isWrittenOff(name string) bool {
	n, _ := o.Node(name)
	return n.State == NodeLost || n.State == NodeDown && n.Replicas == 0
}

// order has the nodes take a step, and adds those that fail to the ones that failed earlier.
func order(ctx context.Context, n *node.Node, step upkeep.Step, names []string, failed map[string]string) UpkeepResult {
	result, ids := UpkeepResult{Failed: failed}, idsOf(n, names)
	for i, err := range n.Upkeep().Order(ctx, step, ids) {
		result.add(n.Maps().NameOf(ids[i]), err)
	}
	return result
}

func drain(ctx context.Context, n *node.Node, view Overview, names []string, force bool) UpkeepResult {
	survey := func() Overview { view = Survey(ctx, n); return view }
	if !force {
		if why := lastingObjection(ctx, view, survey, names); why != "" {
			return UpkeepResult{Refused: why}
		}
	}
	// An order for a node that is down waits in its link, and could drain it after its boot.
	var silent UpkeepResult
	up := slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		described, _ := view.Node(name)
		if described.State == NodeDown {
			silent.add(name, mesh.ErrSilent)
		}
		return described.State == NodeDown
	})
	announced := order(ctx, n, upkeep.Announce, up, silent.Failed)
	if !force {
		// This survey shows a drain that was announced meanwhile.
		if why := lastingObjection(ctx, survey(), survey, names); why != "" {
			order(context.WithoutCancel(ctx), n, upkeep.Withdraw, up, nil)
			return UpkeepResult{Refused: why}
		}
	}
	return order(ctx, n, upkeep.Park, announced.Done, announced.Failed)
}

// objectionPatience bounds the time in which a drain looks again. Its announcement must not lapse meanwhile.
const objectionPatience = 6 * time.Second

// lastingObjection returns an objection once two surveys in a row have raised it, and nothing as soon as one raises
// none. In a large, busy cluster any one survey may miss some node that is up.
func lastingObjection(ctx context.Context, view Overview, survey func() Overview, names []string) string {
	why := view.objection(names)
	for began, before := time.Now(), ""; why != "" && why != before && time.Since(began) < objectionPatience; {
		if !sleep.For(ctx, upkeep.LinkMends) {
			return why
		}
		view = survey()
		before, why = why, view.objection(names)
	}
	return why
}

// objection says why the nodes should not be drained now, if there is a reason.
func (o *Overview) objection(names []string) string {
	if outage := o.Without(names); !outage.CanStop {
		return outage.Advice() + o.nameTheDown()
	}
	for _, name := range names {
		if n, _ := o.Node(name); n.State == NodeDown {
			return fmt.Sprintf("Node %s does not answer, so it cannot be drained.", name)
		}
	}
	return ""
}

// idsOf leaves out a node that has been removed.
func idsOf(n *node.Node, names []string) (ids []uint32) {
	for _, member := range n.Map().Nodes {
		if slices.Contains(names, member.Name) {
			ids = append(ids, member.ID)
		}
	}
	return ids
}
