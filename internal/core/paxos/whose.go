package paxos

// Ownership says whether a win belongs to a caller who has its key and its value.
type Ownership uint8

// A win belongs to the identity that sent it, and there are identities only with TLS.
const (
	Own     Ownership = iota // the identities are the same, or the key won without TLS, and belongs to whoever has it
	Others                   // of another identity
	Unknown                  // the key won with TLS, and the caller has none: it may be the winner, or have lost with that key
)

// Whose compares a caller's identity with the winner's, for a slot or for anything that is built of slots.
func Whose(caller, winner string) Ownership {
	switch {
	case caller == winner || winner == "":
		return Own
	case caller == "":
		return Unknown
	}
	return Others
}
