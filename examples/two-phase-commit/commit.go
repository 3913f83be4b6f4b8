// Package commit is two-phase commit, with one plausible mistake in it. It stands
// for your own protocol in check/README.md, and knows nothing of the checker.
package commit

// Message is what nodes send each other. Commit and Abort are also the outcomes.
type Message string

// The messages.
const (
	Prepare Message = "prepare"
	Yes     Message = "yes"
	No      Message = "no"
	Commit  Message = "commit"
	Abort   Message = "abort"
)

// Send is how a handler sends. The coordinator is node 0, and participants count from 1.
type Send func(to int, m Message)

// Coordinator decides the outcome.
type Coordinator struct {
	Participants int
	Outcome      Message
	agreed       map[int]bool
}

// Begin asks every participant for its vote.
func (c *Coordinator) Begin(send Send) { c.broadcast(send, Prepare) }

// Receive counts a vote.
func (c *Coordinator) Receive(send Send, from int, vote Message) {
	if c.Outcome != "" {
		return
	}
	if vote == No {
		c.decide(send, Abort)
		return
	}
	if c.agreed == nil {
		c.agreed = map[int]bool{}
	}
	if c.agreed[from] = true; len(c.agreed) == c.Participants {
		c.decide(send, Commit)
	}
}

// Timeout gives up waiting for votes.
func (c *Coordinator) Timeout(send Send) {
	if c.Outcome == "" {
		c.decide(send, Abort)
	}
}

func (c *Coordinator) decide(send Send, outcome Message) {
	c.Outcome = outcome
	c.broadcast(send, outcome)
}

func (c *Coordinator) broadcast(send Send, m Message) {
	for to := 1; to <= c.Participants; to++ {
		send(to, m)
	}
}

// Participant holds one part of the transaction.
type Participant struct {
	// Impatient is the mistake: giving up on the coordinator even after voting yes.
	Impatient bool
	Outcome   Message
	prepared  bool
}

// Receive votes, or learns the outcome.
func (p *Participant) Receive(send Send, _ int, m Message) {
	switch {
	case m == Prepare && p.Outcome == Abort:
		send(0, No)
	case m == Prepare:
		p.prepared = true
		send(0, Yes)
	case p.Outcome == "":
		p.Outcome = m
	}
}

// Timeout gives up waiting for the coordinator.
func (p *Participant) Timeout(Send) {
	if p.Outcome == "" && (!p.prepared || p.Impatient) {
		p.Outcome = Abort
	}
}
