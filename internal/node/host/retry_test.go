package host

import (
	"net"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/node/mesh"
	"github.com/verdict-project/verdict/internal/transport/peer"
	"github.com/verdict-project/verdict/internal/vfs"
)

// votingReplica is a lone replica that votes, and knows that it holds nothing for "slot".
func votingReplica(t *testing.T, fs vfs.FS) *group {
	g := loneReplica(t, fs)
	g.fakeLinks().longestTimeout = func() time.Duration { return 2 * roundTrip }
	g.fakeLinks().roundTrip = func(uint32) time.Duration { return roundTrip }
	g.fakeLinks().suspects = func(uint32) bool { return false }
	g.fakeLinks().brokeWithin = func(uint32, time.Duration) bool { return false }
	header := g.replica.Header()
	header.Joined, header.Standing = true, replica.Current
	g.replica = replica.Start(replica.Config{Self: g.node.ID, Boot: 1, Seat: header.Seat}, g.memory, header, replica.Current)
	g.copying = g.host.repair.NewGroup(owner{g}, g.id, g.replica, g.disk)
	g.pin("slot").known = true // which spares the test a reader
	return g
}

func TestARoundAsksAgainAsSoonAsANewEpochIsFlushed(t *testing.T) {
	g := votingReplica(t, vfs.Default)
	header := g.replica.Header()
	preparesAfterFlush := func() bool {
		g.replica.Effects()
		g.beginFlush()
		g.endFlush()
		return slices.ContainsFunc(g.replica.Effects().Messages, func(m replica.Message) bool { return m.Kind == replica.Prepare })
	}

	g.ask(&Request{Slot: "slot", Propose: true}, mesh.Ticket{})
	g.node.Timers.Stop(&g.timer)
	if preparesAfterFlush() {
		t.Error("a round asks again, though it has lost nothing")
	}

	other := (header.Seat + 1) % 3
	header.Epoch[other].Count++
	g.replica.Receive(&replica.Message{Kind: replica.NoVote, Seat: other, Epoch: header.Epoch})
	if !preparesAfterFlush() {
		t.Error("a round waits for its timer, though another seat has begun a new incarnation")
	}
}

func TestAReadAsksAgainInANewEpochUnlessItWaitsForARival(t *testing.T) {
	for _, rival := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			r := newDistantReplica(t)
			if r.read(); rival {
				r.hear(replica.Message{Kind: replica.Accept, Ballot: paxos.Ballot{Round: 1}})
				r.hear(replica.Message{Kind: replica.HasVote})
			}
			r.event(func(*mesh.Batch) {
				header := r.replica.Header()
				other := (header.Seat + 1) % 3
				header.Epoch[other].Count++
				r.replica.Receive(&replica.Message{Kind: replica.NoVote, Seat: other, Epoch: header.Epoch})
				r.beginFlush()
				r.endFlush()
				asks := slices.ContainsFunc(r.replica.Effects().Messages, func(m replica.Message) bool { return m.Kind == replica.Query })
				if asks == rival {
					t.Errorf("a rival is at work: %t; the read asks again: %t", rival, asks)
				}
			})
		})
	}
}

// distantReplica votes, on a simulated clock, far from the other seats.
type distantReplica struct{ *group }

const (
	roundTrip = 100 * time.Millisecond
	// aLook is the longest that the replica takes to look at a slot that has just been opened or tried.
	aLook = 5 * roundTrip / 2
)

func newDistantReplica(t *testing.T) distantReplica {
	g := votingReplica(t, vfs.Default)
	network := peer.New(peer.Config{
		Self: g.node.ID, Listener: noListener{}, Address: func(uint32) (string, bool) { return "", false },
		Handler: nobody{}, Logger: g.node.Log, Metrics: prometheus.NewRegistry(),
	})
	g.node.Outbox.Connect(network)
	g.fakeLinks().up = func(uint32) bool { return true }
	t.Cleanup(network.Close)
	t.Cleanup(g.close)
	return distantReplica{g}
}

type noListener struct{ net.Listener }

func (noListener) Accept() (net.Conn, error) { return nil, net.ErrClosed }
func (noListener) Close() error              { return nil }

type nobody struct{}

func (nobody) Answered(*mesh.Batch, []mesh.Answer) {}
func (nobody) Receive(uint32, peer.Lane, [][]byte) {}
func (nobody) Changed(uint32, bool)                {}

func (r distantReplica) event(event func(*mesh.Batch)) {
	out := r.node.Outbox.Begin()
	defer out.End()
	r.enter()
	defer r.leave(out)
	event(out)
}

func (r distantReplica) read() {
	r.event(func(*mesh.Batch) { r.ask(&Request{Slot: "slot"}, mesh.Ticket{To: nobody{}}) })
}

// hear delivers a message from another seat.
func (r distantReplica) hear(m replica.Message) {
	r.event(func(out *mesh.Batch) {
		header := r.replica.Header()
		m.Slot, m.Seat, m.Epoch = "slot", (header.Seat+1)%3, header.Epoch
		m.From, m.Query = header.Epoch[m.Seat].Holder, replica.QueryID{Boot: 1, Request: r.asks.last}
		r.receive(out, &m)
	})
}

// isRival reports whether a node is the one whose messages hear delivers.
func (r distantReplica) isRival(id uint32) bool {
	return id == r.replica.Holder((r.replica.Header().Seat+1)%3)
}

// roundAfter lets some time pass, and returns the round that the replica has promised.
func (r distantReplica) roundAfter(delay time.Duration) (round uint64) {
	time.Sleep(delay)
	synctest.Wait()
	r.event(func(*mesh.Batch) {
		record, _ := r.replica.Record("slot")
		round = record.Promised.Round
	})
	return round
}

// In an outage the others have voted for the slot, and then promised a ballot that nobody holds any more.
func TestAReadDoesNotWaitForRoundsThatWereAbandoned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newDistantReplica(t)
		r.read()
		time.Sleep(roundTrip)
		r.hear(replica.Message{Kind: replica.HasVote})
		if r.roundAfter(aLook-roundTrip) != 1 {
			t.Fatal("the read waits for a vote to be followed up, though its proposer was never heard")
		}

		time.Sleep(roundTrip)
		own := paxos.Ballot{Round: 1, Seat: r.replica.Header().Seat, Boot: 1}
		r.hear(replica.Message{Kind: replica.Reject, Ballot: own, Other: paxos.Ballot{Round: 5}})
		if r.roundAfter(aLook) != 6 {
			t.Fatal("the rejected round waits for a rival that was never heard")
		}
	})
}

func TestAReadDoesNotWaitForItsOwnReplicasVoteIfThatWasAbandoned(t *testing.T) {
	accept := replica.Message{Kind: replica.Accept, Ballot: paxos.Ballot{Round: 1}}
	for vote, cast := range map[string]func(distantReplica){
		"from before a restart": func(r distantReplica) {
			r.hear(accept)
			r.event(func(*mesh.Batch) { r.rivals.rounds.Clear() })
		},
		"from before an outage": func(r distantReplica) {
			r.hear(accept)
			time.Sleep(5 * time.Second)
		},
		"before a round that it has rejected": func(r distantReplica) {
			r.hear(accept)
			time.Sleep(5 * time.Second)
			r.hear(replica.Message{Kind: replica.Accept})
		},
		"for a node that has restarted": func(r distantReplica) {
			r.hear(accept)
			r.event(func(*mesh.Batch) {
				r.fakeLinks().brokeWithin = func(id uint32, _ time.Duration) bool { return r.isRival(id) }
			})
		},
		"over a link too slow for it to end in time": func(r distantReplica) {
			r.hear(accept)
			r.event(func(*mesh.Batch) {
				r.fakeLinks().roundTrip = func(uint32) time.Duration { return 800 * time.Millisecond }
			})
		},
		"for a node that has just died": func(r distantReplica) {
			r.hear(accept)
			r.event(func(*mesh.Batch) { r.fakeLinks().suspects = r.isRival })
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			r := newDistantReplica(t)
			cast(r)
			if r.read(); r.roundAfter(aLook) != 2 {
				t.Errorf("the read waits for a vote %s to be followed up", vote)
			}
		})
	}
}

// Two replicas try to finish the same slot, and a third has promised more than either to a node that is gone.
func TestARoundDoesNotWaitForARivalThatIsAsStuck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newDistantReplica(t)
		r.event(func(*mesh.Batch) { r.ask(&Request{Slot: "slot", Propose: true}, mesh.Ticket{To: nobody{}}) })
		own := paxos.Ballot{Round: 1, Seat: r.replica.Header().Seat, Boot: 1}
		r.hear(replica.Message{Kind: replica.Prepare, Ballot: paxos.Ballot{Round: 2}})
		time.Sleep(roundTrip)
		r.hear(replica.Message{Kind: replica.Reject, Ballot: own, Other: paxos.Ballot{Round: 5}})
		r.hear(replica.Message{Kind: replica.Reject, Ballot: own, Other: paxos.Ballot{Round: 2}})
		if r.roundAfter(aLook) != 6 {
			t.Error("each of the two waits for the other")
		}
	})
}

// Two replicas that are cut off from each other, and share a third whose disk is slow.
func TestAPreemptedRoundLeavesARivalThatItCannotHearAsLongAsItTookItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newDistantReplica(t)
		r.read()
		r.hear(replica.Message{Kind: replica.HasVote})
		r.roundAfter(aLook)
		var own paxos.Record
		r.event(func(*mesh.Batch) { own, _ = r.replica.Record("slot") })
		time.Sleep(3 * roundTrip)
		r.hear(replica.Message{Kind: replica.Reject, Ballot: own.Promised, Other: paxos.Ballot{Round: 5}})
		if r.roundAfter(3*roundTrip) != 1 {
			t.Error("it preempts the rival in turn")
		}
		if r.roundAfter(3*roundTrip) != 6 {
			t.Error("it waits for longer than that")
		}
	})
}

func TestAReadWaitsLongerOnlyForALargeValueWhoseBallotsKeepFailing(t *testing.T) {
	for _, c := range []struct {
		ballot paxos.Ballot
		bytes  int
		wait   time.Duration
	}{
		{paxos.Ballot{Round: 1}, peer.Large, RoundLasts},
		{paxos.Ballot{Round: 16}, 8, RoundLasts},
		{paxos.Ballot{Round: 16}, peer.Large, 3 * RoundLasts},
	} {
		synctest.Test(t, func(t *testing.T) {
			r := newDistantReplica(t)
			r.hear(replica.Message{Kind: replica.Accept, Ballot: c.ballot, Proposal: paxos.Proposal{Value: strings.Repeat("x", c.bytes)}})
			if c.wait > RoundLasts { // the duel has filled the links
				r.fakeLinks().roundTrip = func(uint32) time.Duration { return mesh.Patience }
			}
			r.read()
			if before, after := r.roundAfter(c.wait-roundTrip), r.roundAfter(2*roundTrip); int(before) != int(c.ballot.Round) || after != before+1 {
				t.Errorf("with %d bytes in round %d, the round is %d just before %v, and %d just after", c.bytes, c.ballot.Round, before, c.wait, after)
			}
		})
	}
}

func TestRoundsThatAreOverAreForgotten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newDistantReplica(t)
		r.rivals.hear(&replica.Message{Slot: "never decided"}, time.Now())
		time.Sleep(2 * mesh.Deadline)
		r.hear(replica.Message{Kind: replica.Accept, Ballot: paxos.Ballot{Round: 1}})
		r.hear(replica.Message{Kind: replica.Decided})
		if r.rivals.rounds.Len() > 0 {
			t.Errorf("the replica still keeps %v", r.rivals.rounds)
		}
	})
}

func TestAReadLeavesARivalAtWorkTimeForTwoSlowFlushes(t *testing.T) {
	read := distantReplica.read
	accept := func(r distantReplica) { r.hear(replica.Message{Kind: replica.Accept, Ballot: paxos.Ballot{Round: 1}}) }
	hasVote := func(r distantReplica) { r.hear(replica.Message{Kind: replica.HasVote}) }
	for when, events := range map[string][]func(distantReplica){
		"before the read":  {accept, read, hasVote},
		"before the reply": {read, accept, hasVote},
		"after the reply":  {read, hasVote, accept},
	} {
		synctest.Test(t, func(t *testing.T) {
			r := newDistantReplica(t)
			for _, event := range events {
				event(r)
			}
			if r.roundAfter(9*roundTrip) != 1 {
				t.Errorf("the read undoes a round that asked for a vote %s", when)
			}
			if r.roundAfter(roundTrip) == 1 {
				t.Error("the read never finishes the round")
			}
		})
	}
}

// replicaOutcomes is an Asker that keeps what it is told.
type replicaOutcomes chan replica.Outcome

func (o replicaOutcomes) Answered(_ *mesh.Batch, answers []mesh.Answer) {
	for _, a := range answers {
		o <- a.Outcome
	}
}

func TestAProposalWaitsForARivalAtWorkAndNoLonger(t *testing.T) {
	theirs := paxos.Proposal{Key: "theirs"}
	meet := func(t *testing.T) (distantReplica, replicaOutcomes) {
		r, told := newDistantReplica(t), make(replicaOutcomes, 1)
		r.hear(replica.Message{Kind: replica.Accept, Ballot: paxos.Ballot{Round: 1}, Proposal: theirs})
		r.event(func(out *mesh.Batch) {
			r.take(out, &Request{Slot: "slot", Propose: true, Proposal: theirs}, mesh.Ticket{To: told})
		})
		if r.roundAfter(5*roundTrip) != 1 {
			t.Error("a proposal undoes a round that is at work")
		}
		return r, told
	}
	synctest.Test(t, func(t *testing.T) {
		r, told := meet(t)
		r.hear(replica.Message{Kind: replica.Decided, Proposal: theirs})
		if len(told) == 0 || <-told != replica.Won || r.open.Len() > 0 {
			t.Error("a retry that waited for its own first try is not told at once that it won")
		}
	})
	synctest.Test(t, func(t *testing.T) {
		r, _ := meet(t)
		r.event(func(*mesh.Batch) { r.fakeLinks().suspects = r.isRival })
		if r.roundAfter(aLook*5/4) != 2 {
			t.Error("a proposal goes on waiting for a node that is suspected")
		}
	})
}

func TestARoundAsksAgainOnlyIfAConnectionBrokeOrForALaterRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newDistantReplica(t)
		askedAgainIn := func(while time.Duration) (again bool) {
			began := time.Now()
			r.roundAfter(while)
			r.event(func(*mesh.Batch) { again = r.open.Get("slot").asked.After(began) })
			return again
		}
		r.event(func(*mesh.Batch) { r.ask(&Request{Slot: "slot", Propose: true}, mesh.Ticket{To: nobody{}}) })
		if askedAgainIn(requestLasts - time.Millisecond) {
			t.Error("it repeats what a live connection will deliver")
		}
		r.event(func(*mesh.Batch) { r.ask(&Request{Slot: "slot", Propose: true}, mesh.Ticket{To: nobody{}}) })
		if !askedAgainIn(mesh.Patience * 2 / 3) {
			t.Error("it never repeats what a seat may have dropped")
		}
		r.event(func(*mesh.Batch) { r.fakeLinks().brokeWithin = func(uint32, time.Duration) bool { return true } })
		if !askedAgainIn(aLook * 5 / 4) {
			t.Error("it does not repeat what was lost with a connection")
		}
	})
}

// outgoing is a network that keeps what is sent.
type outgoing [][]byte

func (o *outgoing) Send(_ uint32, _ peer.Lane, m []byte) { *o = append(*o, slices.Clone(m)) }
func (*outgoing) SendPack(uint32, *peer.Pack)            {}
func (*outgoing) Flush(uint32)                           {}
func (*outgoing) Nearest() time.Duration                 { return 0 }

func TestNobodyWaitsForARoundThatAReadHasDropped(t *testing.T) {
	var sent outgoing
	synctest.Test(t, func(t *testing.T) {
		r := newDistantReplica(t)
		r.node.Outbox.Connect(&sent)
		r.read()
		r.hear(replica.Message{Kind: replica.HasVote})
		if r.roundAfter(aLook) != 1 {
			t.Fatal("the read has begun no round")
		}
		r.hear(replica.Message{Kind: replica.NoVote})
	})
	i := slices.IndexFunc(sent, func(m []byte) bool { return m[0] == mesh.TagAbandoned })
	if i < 0 {
		t.Fatal("the read has ended, and the other seats are not told")
	}
	synctest.Test(t, func(t *testing.T) {
		r := newDistantReplica(t)
		r.hear(replica.Message{Kind: replica.Prepare, Ballot: paxos.Ballot{Round: 1}})
		r.event(func(out *mesh.Batch) { r.take(out, &Request{Slot: "slot", Propose: true}, mesh.Ticket{To: nobody{}}) })
		var rs Replicas
		rs.host.Store(r.host)
		r.host.groups = make([]atomic.Pointer[group], r.id+1)
		r.host.groups[r.id].Store(r.group)
		notice := wire.NewReader(sent[i][1:])
		if err := rs.ReceiveAbandoned(r.rivals.rounds.Get("slot").node, &notice); err != nil || r.roundAfter(aLook) != 2 {
			t.Errorf("a proposal goes on waiting for the round; error %v", err)
		}
	})
}

func TestAReplicaThatCannotFinishItsRoundTellsTheOthers(t *testing.T) {
	for name, fail := range map[string]func(distantReplica){
		"its store has closed": func(r distantReplica) { r.close() },
		"its disk is full":     func(r distantReplica) { r.host.flusher.full.Store(true) },
	} {
		synctest.Test(t, func(t *testing.T) {
			var sent outgoing
			r := newDistantReplica(t)
			r.node.Outbox.Connect(&sent)
			r.event(func(out *mesh.Batch) { r.take(out, &Request{Slot: "slot", Propose: true}, mesh.Ticket{To: nobody{}}) })
			fail(r)
			time.Sleep(aLook)
			if synctest.Wait(); !slices.ContainsFunc(sent, func(m []byte) bool { return m[0] == mesh.TagAbandoned }) {
				t.Errorf("%s, and the other seats go on waiting for its round", name)
			}
		})
	}
}

func TestNoRequestWaitsForAMajorityThatIsKnownToBeMissing(t *testing.T) {
	losses := map[string]func(distantReplica){
		"out of reach": func(r distantReplica) { r.fakeLinks().up = func(uint32) bool { return false } },
		"not voting": func(r distantReplica) {
			for i := range paxos.Seat(2) {
				r.pageFrom((r.replica.Header().Seat+1+i)%3, replica.PullReply{Joined: true, Standing: replica.Behind})
			}
		},
	}
	for name, lose := range losses {
		synctest.Test(t, func(t *testing.T) {
			r, told := newDistantReplica(t), make(replicaOutcomes, 3)
			take := func(propose bool) {
				r.event(func(out *mesh.Batch) { r.take(out, &Request{Slot: "slot", Propose: propose}, mesh.Ticket{To: told}) })
			}
			r.hear(replica.Message{Kind: replica.Prepare, Ballot: paxos.Ballot{Round: 1}})
			take(true) // which is parked behind that round
			take(false)
			if r.roundAfter(aLook); len(told) > 0 {
				t.Fatalf("%s: a request is refused while a majority is in reach", name)
			}
			r.event(func(*mesh.Batch) { lose(r) })
			if take(false); len(told) != 1 {
				t.Errorf("%s: a new request is not refused at once", name)
			}
			if r.roundAfter(aLook * 5 / 4); len(told) != 3 || r.open.Len() > 0 || r.asks.waiting > 0 {
				t.Errorf("%s: %d of 3 requests have ended, and %d slots are open", name, len(told), r.open.Len())
			}
			for range len(told) {
				if outcome := <-told; outcome != replica.Refused {
					t.Errorf("%s: a request ends as %v", name, outcome)
				}
			}
		})
	}
}

func TestAReadWaitsForAHomesRoundUntilThatIsAbandonedOrOld(t *testing.T) {
	for name, end := range map[string]func(r distantReplica, home uint32){
		"abandoned": func(r distantReplica, home uint32) { r.event(func(*mesh.Batch) { r.rivals.abandon("slot", home) }) },
		"old":       func(distantReplica, uint32) { time.Sleep(RoundLasts) },
	} {
		synctest.Test(t, func(t *testing.T) {
			r := newDistantReplica(t)
			home := (r.replica.Header().Seat + 1) % 3
			node := r.replica.Epoch()[home].Holder
			r.hear(replica.Message{Kind: replica.Accept, Ballot: paxos.Ballot{Seat: home, Era: 1}})
			for i := range 1000 {
				r.rivals.hearHome(&replica.Message{Slot: strconv.Itoa(i), From: node}, time.Since(r.host.began))
			}
			if r.read(); r.roundAfter(2*aLook) != 0 {
				t.Fatal("a read undoes the round of the slot's home")
			}
			if end(r, node); r.roundAfter(aLook*5/4) != 1 {
				t.Errorf("a read goes on waiting for a round that is %s", name)
			}
		})
	}
}

func TestOnASlowDiskAReadGivesTheAcceptOfAVoteTimeToArrive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newDistantReplica(t)
		r.host.flusher.took.Store(int64(3 * aLook))
		r.read()
		r.hear(replica.Message{Kind: replica.HasVote})
		if r.roundAfter(aLook) != 0 {
			t.Error("the read preempts a round that it may be about to hear")
		}
		if r.roundAfter(2*aLook) != 1 {
			t.Error("the read still waits for a round that it has never heard")
		}
	})
}

func TestARoundThatIsStuckOrLongPastSaysNothingOfTheDisks(t *testing.T) {
	const began, slow = time.Minute, RoundLasts / 2
	var p phaseTimer
	p.began.Store(int64(began))
	if running, stuck := p.takes(began+slow), p.takes(began+2*RoundLasts); running != slow || stuck != 0 {
		t.Errorf("a round counts as %v while it runs, and as %v once it is stuck", running, stuck)
	}
	p.end(began, began+slow)
	if lately, past := p.takes(began+2*slow), p.takes(2*began); lately != slow || past != 0 {
		t.Errorf("a round counts as %v after its end, and as %v a minute later", lately, past)
	}
}

// lateLinks suspects every node, unless taking over from it would cost more than a hiccup of 40 ms.
type lateLinks struct{ *fakeLinks }

func (lateLinks) Suspects(_ uint32, cost time.Duration) bool { return cost < 40*time.Millisecond }

func TestANodeWithAQuickDiskTakesOverNoRoundOfASlowMajorityForAHiccup(t *testing.T) {
	for _, ballot := range []paxos.Ballot{{Boot: 1}, {Round: 1}} {
		synctest.Test(t, func(t *testing.T) {
			r := newDistantReplica(t)
			r.node.replicas.host.Store(r.host)
			r.node.Links = lateLinks{r.fakeLinks()}
			r.hear(replica.Message{Kind: replica.Accept, Ballot: ballot})
			time.Sleep(time.Second)
			r.event(func(*mesh.Batch) { r.timeRound(&openSlot{slot: "slot"}, time.Since(r.host.began)) })
			if time.Sleep(roundTrip); !r.node.replicas.Suspects(r.node.ID + 1) {
				t.Error("distance passes for slow disks")
			}
			// Only a home round shows the disks. Any other has two phases, and perhaps rivals.
			if time.Sleep(mesh.Patience); r.node.replicas.Suspects(r.node.ID+1) == ballot.IsHome() {
				t.Errorf("beside a slow round of ballot %v, a hiccup raises suspicion: %t", ballot, ballot.IsHome())
			}
		})
	}
}

func TestAReplicaThatIsCutOffBeginsNoBallotAndSaysSoOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, told := newDistantReplica(t), make(replicaOutcomes, 10)
		r.fakeLinks().suspects, r.fakeLinks().silent = func(uint32) bool { return true }, true
		r.event(func(out *mesh.Batch) {
			r.take(out, &Request{Slot: "slot", Propose: true}, mesh.Ticket{To: told, Hedges: true})
			r.take(out, &Request{Slot: "slot", Propose: true}, mesh.Ticket{To: told})
		})
		if round := r.roundAfter(RoundLasts); round != 0 || len(told) != 1 {
			t.Errorf("it is in round %d, and has refused %d times", round, len(told))
		}
		r.event(func(*mesh.Batch) { r.fakeLinks().suspects = func(uint32) bool { return false } })
		if r.roundAfter(aLook*5/4) != 1 {
			t.Error("it does not go on once it hears a majority again")
		}
	})
}
