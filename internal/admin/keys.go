package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/chain"
	"github.com/verdict-project/verdict/internal/core/claim"
	"github.com/verdict-project/verdict/internal/core/paxos"
)

// Keys is what an operator says of the keys of lines that name no owner. With TLS only the owner's retry wins, so an
// import never guesses one. For example, billing:7 may be a token from another system, or the key 7 of the identity
// billing in an export of disk format 4.
type Keys struct {
	Identity string // owns them
	Plain    bool   // nobody owns them, so the retry of any identity wins
	Joined   bool   // those that look like IDENTITY:KEY are
	Doubt    bool   // the node stores each joined one as paxos.Doubted
	// Verbatim accepts owners that the cluster does not have, such as identities that are gone for good.
	Verbatim bool
}

// Apply gives the decisions their owners, or fails if a winner's retry could lose.
// exists says whether the cluster has an identity, and is nil for a cluster without TLS.
func (k Keys) Apply(decisions []Decision, exists func(identity string) bool) error {
	switch {
	case k.Plain && k.Joined, k.Identity != "" && (k.Plain || k.Joined):
		return errors.New("give only one of --identity, --plain-keys and --joined-keys")
	case k.Identity != "" && exists == nil:
		return errors.New(noIdentities + ": leave out --identity")
	case k.Identity != "" && !exists(k.Identity):
		return fmt.Errorf("%s %s: make it with 'verdict certs --client'", noSuchIdentity, k.Identity)
	}
	for i := range decisions {
		d := &decisions[i]
		if err := k.findOwner(d, exists); err != nil {
			return fmt.Errorf("slot %q: %w", d.Slot, err)
		} else if len(d.Key) > topology.MaxKey && d.OwnerUnstated && !k.Plain && !k.Joined {
			return fmt.Errorf(`slot %q: "key" is longer than the %d bytes that a client can send, so its winner could not retry. `+
				`To keep it all the same, add "owner": "" to its line`, d.Slot, topology.MaxKey)
		} else if d.Owner != "" && exists != nil && !k.Verbatim && !exists(d.Owner) {
			return fmt.Errorf("slot %q: its owner %s is not in %s, so the winner could not retry: "+
				"make the identity first, or give --verbatim-keys if it is gone for good", d.Slot, d.Owner, access.AccessFile)
		}
	}
	return nil
}

func (k Keys) findOwner(d *Decision, exists func(identity string) bool) error {
	prefix, _, looksOwned := paxos.SplitJoinedKey(d.Key)
	switch {
	case k.Identity != "" && chain.IsSlot(d.Slot): // a chain and a claim have their owners in their values
		owned, fits := chain.OwnedBy(k.Identity, d.Slot, claim.OwnedBy(k.Identity, d.Slot, d.Value))
		if !fits {
			return errors.New("this batch of a chain is too full to name an owner for each entry. Import that chain by itself, with --plain-keys, which lets any identity retry")
		}
		d.Value = owned
	case d.Owner != "", k.Plain, chain.IsSlot(d.Slot):
	case k.Joined && d.OwnerUnstated:
		return d.splitKey()
	// An exported line has no time if it was itself imported without one. With TLS, such a line needs a flag in any case.
	case d.OwnerUnstated && looksOwned && (exists == nil || d.At != 0 && exists(prefix)):
		return fmt.Errorf(`its key may begin with the identity %s, as in an export of a cluster with TLS and disk format 4 (see 'verdict --version'). `+
			`If so, give --joined-keys. If not, give --plain-keys, or add "owner" to its line`, prefix)
	case k.Identity != "":
		d.Owner = k.Identity
	case d.OwnerUnstated && exists != nil && (looksOwned || !k.Verbatim):
		return errors.New(`its line has no "owner", and with TLS a win belongs to an identity. Name that with --identity, or give ` +
			`--plain-keys to let any identity retry, or --joined-keys for the IDENTITY:KEY of a cluster with TLS and disk format 4`)
	}
	return nil
}

// KeyCheck recognizes these two in the answers of nodes, those of earlier releases included.
const noIdentities, noSuchIdentity = "a cluster without TLS has no identities", access.AccessFile + " has no identity"

// KeyCheck returns a function that refuses the decisions which a node would refuse for their keys. It fails itself if the flags
// do not fit the cluster, or the caller may not import. It learns all this from empty batches, which change nothing.
func (c *Client) KeyCheck(ctx context.Context, keys Keys) (func(context.Context, Decision) error, error) {
	ask := func(ctx context.Context, keys Keys) error {
		_, err := c.Import(ctx, []byte("[]"), keys)
		return err
	}
	says := func(err error, text string) bool { return err != nil && strings.Contains(err.Error(), text) }
	first, err := c.Import(ctx, []byte("[]"), keys)
	if err != nil {
		return nil, err
	}
	known := map[string]bool{}
	for _, identity := range first.Identities {
		known[identity] = true
	}
	switch err := ask(ctx, Keys{Identity: "?"}); {
	case says(err, noIdentities):
		return func(_ context.Context, d Decision) error { return keys.Apply([]Decision{d}, nil) }, nil
	case err != nil && !says(err, noSuchIdentity):
		return nil, err
	}
	return func(ctx context.Context, d Decision) (failed error) {
		refusal := keys.Apply([]Decision{d}, func(identity string) bool {
			if _, asked := known[identity]; !asked && first.Identities == nil {
				err := ask(ctx, Keys{Identity: identity})
				if known[identity] = err == nil; !says(err, noSuchIdentity) {
					failed = cmp.Or(failed, err)
				}
			}
			return known[identity]
		})
		return cmp.Or(failed, refusal)
	}, nil
}
