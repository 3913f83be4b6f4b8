package contract

import (
	"context"
	"fmt"

	"github.com/verdict-project/verdict/check/internal/machine"
)

// Verify returns nil only if each machine keeps the contract, and no run of them
// breaks a promise. Any other error than the context's means that it is no proof.
func (c *Contract) Verify(ctx context.Context, machines []*machine.Machine) error {
	for _, m := range machines {
		name := c.Graph.System.Nodes[m.Node]
		switch moves, sends := c.Breaches(ctx, m); {
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case len(sends) > 0:
			return fmt.Errorf("%s sends %q where the contract does not allow it", name, c.Graph.Output(sends[0].Message).Message.Delivery().Message)
		case len(moves) > 0:
			return fmt.Errorf("%s begins something where the contract does not allow it", name)
		}
	}
	_, err := Argue(ctx, machines)
	return err
}
