package admin

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/node/cmdtoken"
	"github.com/verdict-project/verdict/internal/node/mesh"
	"github.com/verdict-project/verdict/internal/node/upkeep"
	"github.com/verdict-project/verdict/internal/sleep"
)

// This file has the checks before nodes are declared lost. Their rule is in upkeep/witness.go.

func stillAnswer(names []string) UpkeepResult {
	return UpkeepResult{Refused: "A node that answers is not lost: " + someOf(names) + ". Check the names, or use 'verdict node remove'. If only its disk has died, stop it first."}
}

// answering returns those of the nodes that answer the command itself. It may reach both sides of a cut that no member can see across.
func (c *Client) answering(ctx context.Context, names []string) ([]string, error) {
	layout, err := c.Map(ctx)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, mesh.RPCTimeout)
	defer cancel()
	var asking sync.WaitGroup
	found := make([]string, len(names))
	for i, name := range names {
		if n, member := layout.NodeNamed(name); member {
			asking.Go(func() {
				if status, err := c.StatusOf(ctx, n.Address); err == nil && status.Node == name && !slices.Contains(status.Lost, n.ID) {
					found[i] = name
				}
			})
		}
	}
	asking.Wait()
	return slices.DeleteFunc(found, func(name string) bool { return name == "" }), nil
}

func declareLost(ctx context.Context, n *node.Node, names []string) (result UpkeepResult, err error) {
	var ids []uint32
	for _, name := range names {
		id := n.Map().IDOf(name)
		if id == 0 && n.Map().HasRemoved(name) {
			return UpkeepResult{Refused: fmt.Sprintf("Node %s has been removed already. If 'verdict status' says that a group waits for a node such as #11, give that number in place of the name.", name)}, nil
		} else if id == 0 {
			return result, fmt.Errorf("the cluster has no node named %q; 'verdict status' lists them", name)
		}
		ids = append(ids, id)
	}
	if news := slices.DeleteFunc(slices.Clone(ids), n.Replicas().IsLost); len(news) > 0 {
		result = objectionToLoss(ctx, n, news)
	}
	if err := cmdtoken.Check(ctx); err != nil || result.Refused != "" {
		return result, err
	}
	for _, response := range n.Upkeep().DeclareLost(ctx, ids) {
		result.add(n.Maps().NameOf(response.From), response.Err)
	}
	return result, nil
}

// objectionToLoss refuses unless the members agree twice in a row, so that a link which has just broken has had time to mend.
func objectionToLoss(ctx context.Context, n *node.Node, ids []uint32) UpkeepResult {
	namesOf := func(ids []uint32) (names []string) {
		for _, id := range ids {
			names = append(names, n.Maps().NameOf(id))
		}
		return names
	}
	for began, agreed := time.Now(), false; ; {
		asked := time.Now()
		said := n.Upkeep().Inquire(ctx, ids)
		if len(said.Answering) > 0 {
			// If some node was silent, this may be only the link to a machine that has just lost its power.
			if agreed = false; time.Since(asked) >= mesh.RPCTimeout && time.Since(began) < 4*mesh.RPCTimeout {
				continue
			}
			return stillAnswer(namesOf(said.Answering))
		} else if said.Agreed && agreed {
			return UpkeepResult{}
		}
		if agreed = said.Agreed; (agreed || time.Since(began) < objectionPatience) && sleep.For(ctx, upkeep.LinkMends) {
			continue
		}
		if len(said.Silent) == 0 {
			return UpkeepResult{Refused: "No second member is left to confirm that those nodes are gone. If they are, the cluster needs 'verdict recover'."}
		}
		return UpkeepResult{Refused: "Too few members confirm that those nodes are gone, and they may be deciding behind a broken link. These are silent, or run an older release: " +
			someOf(namesOf(said.Silent)) + ". Start, reconnect or upgrade them, or name them too if they are lost."}
	}
}
