package replica_test

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/lab/heavy"
)

// The fence rests on this (fence.go). It is tested apart, because a breach takes a
// few steps, and the wrong answer that can follow takes a long search.
func TestADiskThatForgotVotesOnlyInAnIncarnationAboveAllThatItsSeatHasVotedIn(t *testing.T) {
	heavy.Skip(t)
	histories := uint64(4000)
	if testing.Short() {
		histories = 200
	}
	returns := 0
	for seed := range histories {
		h := newHistory(t, seed)
		for range 20 {
			h.step()
			if incarnation, voting := h.incarnation(); voting && h.forgotten.Count > 0 {
				returns++
				if !h.forgotten.Less(incarnation) {
					t.Fatalf("a votes in incarnation %+v, and has forgotten %+v, after: %s", incarnation, h.forgotten, strings.Join(h.told, "; "))
				}
			}
		}
	}
	if returns < int(histories) {
		t.Errorf("a voted after forgetting only %d times in %d histories", returns, histories)
	}
}

// history is a random series of mishaps for a, in a group that is about to form.
type history struct {
	*group
	random *rand.Rand
	told   []string

	backup replica.Header
	// unnoticed is set once a rollback has gone unnoticed. Only one may, and
	// nobody may vouch for the disk after it.
	unnoticed bool
	// voted is the greatest incarnation in which a has voted, and forgotten what that was
	// when it last lost its disk.
	voted, forgotten replica.Incarnation
}

func newHistory(t *testing.T, seed uint64) *history {
	h := &history{group: &group{t: t}, random: rand.New(rand.NewPCG(seed, 0))}
	for _, name := range names {
		h.restart(string(name), "empty")
	}
	h.backup = h.members[0].disk.header
	for range 2 {
		for _, name := range names {
			h.copyAmong(string(name), strings.Split(names, ""))
		}
	}
	h.incarnation()
	return h
}

func (h *history) do(verb string, args ...string) {
	h.told = append(h.told, verb+" "+strings.Join(args, " "))
	h.command(verb, args)
}

func (h *history) restart(name string, how ...string) {
	h.members[index(name)].boots = h.random.Uint64() >> 1
	h.do("restart", append([]string{name}, how...)...)
	m := h.members[index(name)]
	m.Permit(m.diskID) // even a later disk, which is more than "verdict bootstrap" would allow
	h.do("flush", name)
}

func (h *history) copyAmong(name string, among []string) {
	h.do("pull", append([]string{name}, among...)...)
	h.do("run", among...)
}

func (h *history) step() {
	a := &h.members[0]
	switch h.random.IntN(12) {
	case 0:
		h.restart("a")
	case 1:
		h.restart("a", "unknown")
	case 2:
		h.forgotten = h.voted
		h.restart("a", "empty", "behind")
	case 3:
		h.restore()
	case 4:
		h.backup, h.told = a.disk.header, append(h.told, "back up")
	case 5:
		if !h.unnoticed {
			h.do("vouch", "a")
			h.do("flush", "a")
		}
	default:
		others := strings.Split(names[1:], "")
		h.random.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
		h.copyAmong("a", append(others[:1+h.random.IntN(len(others))], "a"))
	}
}

func (h *history) restore() {
	h.members[0].disk.header, h.forgotten, h.told = h.backup, h.voted, append(h.told, "restore")
	if h.unnoticed || h.random.IntN(2) == 0 {
		h.restart("a", "behind")
		return
	}
	h.unnoticed = true
	h.restart("a", "unknown")
}

// incarnation returns a's present incarnation, and takes note if it votes in it.
func (h *history) incarnation() (incarnation replica.Incarnation, voting bool) {
	a := &h.members[0]
	if incarnation = a.Header().Epoch[0]; a.Voting() && h.voted.Less(incarnation) {
		h.voted = incarnation
	}
	return incarnation, a.Voting()
}
