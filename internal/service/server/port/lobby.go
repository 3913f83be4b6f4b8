package port

import (
	"context"
	"net"
	"time"

	"github.com/verdict-project/verdict/internal/service/socket"
)

// A node that wakes from a pause finds ten times the clients that it can greet in time.
// While the turnstile keeps its queue short (a spell), they are taken from the kernel at once, since a full backlog
// makes TCP wait for seconds, and are held unread in a lobby. Those for whom there is no
// room are sent away at an even pace: each asks another node next, and all together
// they would swamp nodes that were doing well.

const (
	// lobbyStep is how often clients enter and leave the lobby.
	lobbyStep = 10 * time.Millisecond
	// longestStep keeps a delay on a busy machine from being made up for in one burst.
	longestStep = 4 * lobbyStep
	// For each stayShare that were served during the spell, one may stay until it ends. The queue
	// that those make is gone in that share of the spell's time, which is still soon enough.
	stayShare = 3
)

// holdCrowd accepts clients by way of the lobby until the spell is over and the lobby empty.
func (p *Port) holdCrowd(stopping context.Context, admit func(net.Conn)) {
	var lobby []socket.Pending
	admitted := 0
	enter := func(conn net.Conn) {
		admitted++
		admit(conn)
	}
	for last := time.Now(); ; time.Sleep(lobbyStep) {
		step := min(time.Since(last), longestStep)
		last = time.Now()
		lobby = p.fill(lobby)
		room, left := p.handshakes.outlook()
		staying := min(len(lobby), admitted/stayShare)
		if stopping.Err() != nil {
			room, left, staying = 0, 0, 0
		}
		lobby = p.thin(lobby, room, share(len(lobby)-staying, step, left), enter)
		if left == 0 {
			p.thin(lobby, len(lobby), 0, admit)
			return
		}
	}
}

func (p *Port) fill(lobby []socket.Pending) []socket.Pending {
	held := len(lobby)
	// Only this goroutine takes tokens, so these stay free.
	lobby = socket.TakeBacklog(lobby, p.cfg.Listener, cap(p.tokens)-len(p.tokens))
	for range len(lobby) - held {
		p.tokens <- struct{}{}
	}
	return lobby
}

// share returns how many of a crowd must leave in this step, if all are to have left when no time is.
func share(crowd int, step, left time.Duration) int {
	if left == 0 {
		return crowd
	}
	return int(step * time.Duration(crowd) / (step + left))
}

// thin admits as many as there is room for, and if that is less than the share that
// must leave, sends the others away. Those that have gone count as neither.
func (p *Port) thin(lobby []socket.Pending, room, share int, admit func(net.Conn)) []socket.Pending {
	for taken := 0; len(lobby) > 0 && taken < max(room, share); lobby = lobby[1:] {
		first := lobby[0]
		if first.Gone() {
			first.Close()
		} else if taken++; taken > room {
			first.Dismiss()
		} else if conn, err := first.Open(); err == nil {
			admit(conn)
			continue
		}
		<-p.tokens
	}
	return lobby
}
