package node

// What replica.Judge is told of this node's use of TLS, and what a caller is told if its outcome is Unclear.

const (
	unknownWinnerWithTLS = "this value won the slot, but the node cannot tell whether this proposal did: the key was stored in the form IDENTITY:KEY, " +
		"either before TLS was turned on, or for the identity that it begins with. 'verdict inspect' shows when"
	unknownWinnerWithoutTLS = "this value won the slot with a key of the form IDENTITY:KEY, and without TLS the node cannot tell whether that identity is the caller's: " +
		"put your own identity and a colon before the key"
)

// WinnerUnknown reports whether a proposal was refused because its outcome is replica.Unclear. Its value has then won, under another key.
func (r Result) WinnerUnknown() bool {
	return r.Reason == unknownWinnerWithTLS || r.Reason == unknownWinnerWithoutTLS
}

// unclear returns the result of a proposal whose outcome is replica.Unclear. Every replica would say the same.
func (n *Node) unclear() Result {
	if n.cfg.Guard == nil {
		return Result{Outcome: Unavailable, Reason: unknownWinnerWithoutTLS}
	}
	return Result{Outcome: Unavailable, Reason: unknownWinnerWithTLS}
}
