package ladder

import "slices"

// These are searched completely. Each adds one kind of trouble, and says what needs it.
var (
	tiny = []Scenario{
		{Replicas: 3, Proposers: 1},                          // validity, the codec
		{Replicas: 3, Proposers: 1, Reads: 1},                // a stale "undecided"
		{Replicas: 3, Proposers: 1, Reads: 1, Crashes: 1},    // a vote that outran its flush
		{Replicas: 3, Proposers: 1, Reads: 1, ReadErrors: 1}, // an error taken for "no vote"
	}
	small = []Scenario{
		{Replicas: 3, Proposers: 2},                                                                                     // the rules of Paxos
		{Replicas: 3, Proposers: 3, Twins: true, Prompt: true},                                                          // the highest of several votes; who is told that they won
		{Replicas: 3, Proposers: 1, Retries: 1, Twins: true},                                                            // two winners with one key
		{Replicas: 3, Proposers: 1, Retries: 1, Crashes: 1},                                                             // a ballot used again by a later process
		{Replicas: 3, Proposers: 1, Retries: 1, Cancels: 1},                                                             // or by the same one
		{Replicas: 3, Proposers: 1, Reads: 1, Retries: 1},                                                               // a reader that finishes a vote
		{Replicas: 3, Proposers: 2, Crashes: 2},                                                                         // the rest of the flush gate
		{Replicas: 3, Proposers: 1, Slots: 2, Crashes: 1},                                                               // two slots in one batch
		{Replicas: 3, Proposers: 1, Reads: 2, Crashes: 1},                                                               // a reply taken for a later read's
		{Replicas: 5, Proposers: 1, Reads: 2, Prompt: true},                                                             // counting, where two are no majority
		{Replicas: 3, Proposers: 3, Prompt: true},                                                                       // three values
		{Replicas: 3, Proposers: 2, Retries: 2, Prompt: true},                                                           // a reply counted for a later ballot
		{Replicas: 3, Proposers: 2, Anywhere: true, Retries: 1, Cancels: 1, Prompt: true, NoJoins: true},                // an ordinary ballot used twice
		{Replicas: 3, Proposers: 1, Reads: 1, DiskLosses: 1, Prompt: true, AnyBoot: true},                               // catching up
		{Replicas: 3, Proposers: 1, Export: true, Move: true},                                                           // the attestations of an export
		{Replicas: 3, Proposers: 1, Reads: 1, OneReader: true, DiskLosses: 1, ReadErrors: 1, Prompt: true, Wipes: true}, // an error in a copy
		{Replicas: 3, Proposers: 2, Rehome: true, Prompt: true},                                                         // two who believe that they are the home
		{Replicas: 3, Proposers: 2, Twins: true, Owners: true, Prompt: true},                                            // one key of two identities
		{Replicas: 3, Proposers: 1, Reads: 1, Retries: 1, Floor: true, Prompt: true},                                    // an old vote outranks a winner
		{Replicas: 3, Proposers: 2, Reads: 1, Conflict: true},                                                           // either decision is given out
	}
	hurriedMove = []Scenario{{Replicas: 3, Proposers: 1, Reads: 1, Move: true}} // a page that outruns the flush of a fence
	twoReboots  = []Scenario{{Replicas: 3, Proposers: 1, Reboots: 2, Prompt: true, Progress: true}}
	// A restart while catching up must keep the doubt.
	lossAndCrash = withoutJoins([]Scenario{{Replicas: 3, Proposers: 1, Reads: 1, DiskLosses: 1, Crashes: 1, Prompt: true}})
	// A vote that is released by another slot's flush shows only if a crash then loses it.
	sharedFlushes = withoutJoins([]Scenario{{Replicas: 3, Proposers: 1, Slots: 2, Reads: 1, OneReader: true, Crashes: 1}})
	// A restarted proposer must not use a ballot again.
	restartedBallot = withoutJoins([]Scenario{{Replicas: 3, Proposers: 2, Retries: 1, Crashes: 1}})
	// Nor may one whose round was cancelled. At three replicas a rival's promise hides that.
	cancelledBallot = withoutJoins([]Scenario{{Replicas: 5, Proposers: 2, Anywhere: true, Retries: 1, Cancels: 1, Prompt: true}})
	// A disk that has caught up must not attest before its copy is flushed.
	slowExport = withoutJoins([]Scenario{{Replicas: 3, Proposers: 1, DiskLosses: 1, Snapshots: true, Export: true}})
	// New machines must not form the group a second time.
	foundings = withoutJoins([]Scenario{
		{Replicas: 3, Proposers: 1, Reads: 1, OneReader: true, AllEmptied: true, Prompt: true},
		{Replicas: 3, Proposers: 2, Reads: 1, Crashes: 1, Reboots: 1, AllEmptied: true, Forming: true},
	})
	calms = []Scenario{
		{Replicas: 3, Proposers: 2, Prompt: true, Progress: true},
		{Replicas: 3, Proposers: 1, Forming: true, Prompt: true, Progress: true},
		{Replicas: 3, Proposers: 1, Crashes: 1, Progress: true},
		{Replicas: 3, Proposers: 1, Reads: 1, Retries: 1, Prompt: true, Progress: true},
		{Replicas: 3, Proposers: 1, DiskLosses: 1, Prompt: true, Progress: true},
		{Replicas: 3, Proposers: 1, Move: true, Prompt: true, Progress: true},
		{Replicas: 3, Proposers: 1, ReadErrors: 1, Prompt: true, Progress: true},
	}
	calmOfFive = []Scenario{{Replicas: 5, Proposers: 1, Crashes: 1, Prompt: true, Progress: true}}
	// Rivals that join a round double the cost of these, and meet each feature in the pairs.
	// Of three, a replica that catches up copies from the proposer too, which hides a weak fence.
	fences = withoutJoins([]Scenario{
		{Replicas: 5, Proposers: 1, Reads: 1, OneReader: true, DiskLosses: 1, Prompt: true},
		{Replicas: 5, Proposers: 2, DiskLosses: 1, Prompt: true},                            // a promise of an ended incarnation
		{Replicas: 3, Proposers: 1, Reads: 1, OneReader: true, DiskLosses: 2, Prompt: true}, // a source that has forgotten too
	})
	twoLossesAnyBoot = withOneRead([]Scenario{{Replicas: 3, DiskLosses: 2, AnyBoot: true}})
	recoveries       = withoutJoins([]Scenario{
		{Replicas: 3, Proposers: 1, Reads: 1, Crashes: 1, Recovery: true, OldVotes: true, Prompt: true},       // a vote before the merge
		{Replicas: 3, Proposers: 1, DiskLosses: 1, Recovery: true, OldVotes: true, Prompt: true, Wipes: true}, // a survivor that loses its disk
		{Replicas: 3, Proposers: 2, Anywhere: true, Reads: 1, DiskLosses: 1, Recovery: true, Prompt: true},    // a disk put back to its recovery
		{Replicas: 5, Proposers: 2, Reads: 1, Crashes: 1, Recovery: true, OldVotes: true},                     // a majority of empty disks
		{Replicas: 3, Proposers: 2, Crashes: 1, Recovery: true, Renewal: true},                                // the home ballot
	})
	rehomings = withoutJoins([]Scenario{
		{Replicas: 3, Proposers: 2, Rehome: true, Prompt: true, Repairs: 1},                 // a page from before the change
		{Replicas: 3, Proposers: 2, Rehome: true, Prompt: true, Retries: 1},                 // the order of two homes' votes
		{Replicas: 3, Proposers: 2, Rehome: true, Prompt: true, Forming: true},              // a late founder
		{Replicas: 3, Proposers: 2, Rehome: true, Prompt: true, DiskLosses: 1, Wipes: true}, // a promise lost with its disk
		{Replicas: 3, Proposers: 2, Rehome: true, Prompt: true, Crashes: 1},                 // or with its process
		{Replicas: 3, Proposers: 2, Rehome: true, Prompt: true, Move: true},                 // a home whose seat changes hands
	})
	medium = withoutJoins([]Scenario{
		{Replicas: 3, Proposers: 2, Reads: 2, Retries: 1, OneReader: true, Prompt: true}, // a read that joins an old round
		{Replicas: 5, Proposers: 2},
		{Replicas: 3, Proposers: 2, Retries: 1},
	})
	largeCatchUps = withoutJoins([]Scenario{
		{Replicas: 3, Proposers: 1, Reads: 1, OneReader: true, DiskLosses: 1}, // flushing while catching up
		{Replicas: 3, Proposers: 1, Move: true, Reboots: 1, Prompt: true, Progress: true},
		{Replicas: 3, Proposers: 1, Reboots: 1, DiskLosses: 1, Wipes: true, AnyBoot: true, Prompt: true, Progress: true}, // a forgotten claim that turns up late
	})
	large = withoutJoins([]Scenario{
		{Replicas: 3, Proposers: 2, Anywhere: true, Retries: 1, Cancels: 1},
		{Replicas: 3, Proposers: 3},
		{Replicas: 3, Proposers: 2, Anywhere: true, Reads: 1}, // a read that meets a vote that lost
	})
)

func withoutJoins(scenarios []Scenario) []Scenario {
	for i := range scenarios {
		scenarios[i].NoJoins = true
	}
	return scenarios
}

// copiedLeftovers have a disk catch up from others that hold a floor or a conflict.
var copiedLeftovers = withoutJoins([]Scenario{
	{Replicas: 3, Proposers: 2, Retries: 1, Reads: 1, DiskLosses: 1, Wipes: true, Floor: true, Prompt: true},
	{Replicas: 3, Proposers: 1, Reads: 1, DiskLosses: 1, Wipes: true, Conflict: true, Prompt: true},
})

// shipments put tables on a disk that is being filled, which must come to the same as a merge.
var shipments = withoutJoins([]Scenario{
	{Replicas: 3, Proposers: 2, DiskLosses: 1, Wipes: true, Paged: true, Tables: true, Prompt: true},
	{Replicas: 3, Proposers: 2, Slots: 2, Reads: 1, Crashes: 1, Move: true, Paged: true, Tables: true},
})

// seals close the first slot while a proposal is in flight.
var seals = withoutJoins([]Scenario{
	{Replicas: 3, Proposers: 1, Reads: 1, Seal: true, Prompt: true},   // the promise, the copy, and what a read is told
	{Replicas: 3, Proposers: 1, Retries: 1, Seal: true, Prompt: true}, // a half-done vote, finished or made void
	{Replicas: 5, Proposers: 1, Seal: true, Prompt: true},
	{Replicas: 3, Proposers: 1, Crashes: 1, Seal: true, Prompt: true},
	{Replicas: 3, Proposers: 1, Move: true, Seal: true, Prompt: true},
	{Replicas: 3, Proposers: 1, Retries: 1, ReadErrors: 1, Seal: true, Prompt: true}, // a sweep's read is refused
	{Replicas: 3, Proposers: 1, Seal: true, TwoSpans: true, Prompt: true},            // a copy that was made for another span
})

// retirements delete the first slot's records. Nothing may take that for a slot without a vote.
var retirements = withoutJoins([]Scenario{
	{Replicas: 3, Proposers: 1, Reads: 1, Crashes: 1, Retire: true},
	{Replicas: 3, Proposers: 2, DiskLosses: 1, Wipes: true, Retire: true, Prompt: true}, // a rival, at a disk that has copied nothing
	{Replicas: 3, Proposers: 1, Reads: 1, OneReader: true, Move: true, Retire: true, Prompt: true},
	{Replicas: 3, Proposers: 1, Export: true, DiskLosses: 1, Wipes: true, Paged: true, Retire: true, Prompt: true}, // a deletion overtakes a page
	{Replicas: 3, Proposers: 1, Recovery: true, OldVotes: true, Retire: true, Prompt: true},                        // one survivor has the marker
})

var (
	// A source of a seal's copy has forgotten.
	lossUnderSeal = withOneRead([]Scenario{{Replicas: 3, DiskLosses: 1, Wipes: true, Seal: true}})
	// A source of a seal's copy hands its seat on. Only at five replicas can its new holder miss the promise.
	moveUnderSeal = withoutJoins([]Scenario{{Replicas: 5, Proposers: 1, Move: true, Seal: true, Prompt: true}})
	// A retirement overtakes a sweep.
	overtakenSweep = withOneRead([]Scenario{{Replicas: 3, Retries: 1, Seal: true, Retire: true}})
)

// troubledSeals and wideSeals mix too much to be searched completely.
var (
	troubledSeals = withoutJoins([]Scenario{
		{Replicas: 3, Proposers: 1, Retries: 1, Reads: 1, DiskLosses: 1, Wipes: true, Seal: true, Prompt: true}, // a vote for void is lost
		{Replicas: 3, Proposers: 1, Retries: 1, Reads: 1, Crashes: 1, Seal: true},                               // or not flushed
		{Replicas: 3, Proposers: 1, Reads: 1, Paged: true, Seal: true, Prompt: true},                            // or outruns the decisions
	})
	wideSeals = []Scenario{
		{Replicas: 5, Proposers: 2, Retries: 2, Reads: 1, DiskLosses: 1, Seal: true, Prompt: true},
		{Replicas: 3, Proposers: 2, Retries: 1, Reads: 1, Move: true, Steps: true, Seal: true, Retire: true, Prompt: true},
		{Replicas: 3, Proposers: 1, Slots: 2, DiskLosses: 1, Wipes: true, Paged: true, Tables: true, Seal: true, Retire: true},
	}
)

// sealCalms require answers while a seal is half done, and that a majority can end it.
var sealCalms = withoutJoins([]Scenario{
	{Replicas: 3, Proposers: 2, Retries: 1, Reads: 1, Crashes: 1, Seal: true, Prompt: true, Progress: true},
	{Replicas: 3, Proposers: 2, Retries: 1, Reads: 1, DiskLosses: 1, Seal: true, Retire: true, Prompt: true, Progress: true},
})

// wideCalms mix too much to be searched completely.
var wideCalms = withoutJoins([]Scenario{
	{Replicas: 3, Proposers: 3, Retries: 1, Reads: 1, Crashes: 1, Progress: true},
	{Replicas: 3, Proposers: 2, Reads: 1, Crashes: 1, Reboots: 1, Move: true, Export: true, Prompt: true, Progress: true},
	{Replicas: 3, Proposers: 1, Reboots: 2, Vouches: true, Prompt: true, Progress: true},
	{Replicas: 3, Proposers: 1, Crashes: 1, Reboots: 1, Forming: true, Prompt: true, Progress: true},
})

// movingCalms have many sets of nodes that may be connected, so each run is slow.
var movingCalms = withoutJoins([]Scenario{
	{Replicas: 3, Proposers: 1, Reboots: 1, Move: true, Claimed: true, Crossing: true, Prompt: true, Progress: true},
	{Replicas: 3, Proposers: 1, Crashes: 1, Reboots: 1, Move: true, Claimed: true, Prompt: true, Progress: true},
	{Replicas: 3, Proposers: 1, Reboots: 2, Move: true, Claimed: true, Trusted: true, Prompt: true, Progress: true},
	{Replicas: 3, Proposers: 1, Crashes: 1, Reboots: 1, Move: true, Redirect: true, Prompt: true, Progress: true},
	{Replicas: 3, Proposers: 1, Crashes: 1, Reboots: 1, Move: true, Claimed: true, Redirect: true, Prompt: true, Progress: true},
	{Replicas: 3, Proposers: 1, Reads: 1, Reboots: 2, Move: true, Claimed: true, Vouches: true, Prompt: true, Progress: true},
	{Replicas: 5, Proposers: 2, Reboots: 2, Move: true, Claimed: true, Prompt: true, Progress: true},
})

// steps take a seat from its learner's enrolment to the old holder's discard.
var steps = withoutJoins([]Scenario{
	{Replicas: 3, Proposers: 1, Reads: 1, OneReader: true, Move: true, Steps: true, Prompt: true},
	{Replicas: 3, Proposers: 1, Move: true, Steps: true, Prompt: true, Progress: true},
})

// stepCalms require every move to end, also once its new holder has died and the seat has to move on.
var stepCalms = withoutJoins([]Scenario{
	{Replicas: 3, Proposers: 1, Reboots: 1, Move: true, Steps: true, Prompt: true, Progress: true},
	{Replicas: 3, Proposers: 1, Crashes: 1, Reboots: 1, Move: true, Steps: true, Redirect: true, Prompt: true, Progress: true},
	{Replicas: 3, Proposers: 1, Crashes: 1, Reboots: 1, Move: true, Steps: true, Back: true, Prompt: true, Progress: true},
})

// notices move a seat as a server does: the new holder gives notice before it claims.
var notices = withoutJoins([]Scenario{
	{Replicas: 5, Proposers: 1, Reads: 1, Reboots: 2, DiskLosses: 1, Move: true, Steps: true, Redirect: true, Reticent: true, Prompt: true},
})

// noticeCalms require a move to end beside disks in doubt. In the last two, the old holder may lose its disk once it has been copied.
var noticeCalms = withoutJoins([]Scenario{
	{Replicas: 5, Proposers: 1, Reboots: 3, Move: true, Reticent: true, Prompt: true, Progress: true},
	{Replicas: 3, Proposers: 1, DiskLosses: 1, Move: true, Claimed: true, Reticent: true, Prompt: true, Progress: true},
	{Replicas: 3, Proposers: 1, DiskLosses: 1, Move: true, Prompt: true, Progress: true},
})

// rescueCalm requires a move to end though another seat's holder has died. Few runs crash a new holder just after its grant.
var rescueCalm = withoutJoins([]Scenario{{Replicas: 3, Proposers: 1, Crashes: 1, Move: true, Steps: true, Crossing: true, Prompt: true, Progress: true}})

// troubledSteps mix too much to be searched completely.
var troubledSteps = withoutJoins([]Scenario{
	{Replicas: 3, Proposers: 2, Reads: 1, Crashes: 1, Move: true, Steps: true},
	{Replicas: 3, Proposers: 1, Reads: 1, DiskLosses: 1, Move: true, Steps: true, Redirect: true, Prompt: true},
	{Replicas: 3, Proposers: 1, Reads: 1, DiskLosses: 1, Move: true, Steps: true, Back: true, Prompt: true},
	{Replicas: 3, Proposers: 1, Reads: 1, Spares: 1, Move: true, Steps: true, Back: true, Prompt: true},
	{Replicas: 5, Proposers: 2, Reads: 1, Reboots: 1, Move: true, Steps: true, Redirect: true, Prompt: true},
	{Replicas: 3, Proposers: 1, Reads: 1, Move: true, Steps: true, Crossing: true, Prompt: true}, // a seat granted out of turn
})

// inheritances test when a new holder may stand for the old holder.
var inheritances = withoutJoins([]Scenario{
	{Replicas: 3, Proposers: 1, Reads: 1, OneReader: true, Move: true, Redirect: true, Prompt: true},               // another new holder has voted
	{Replicas: 3, Proposers: 1, Reads: 1, OneReader: true, Move: true, Claimed: true, DiskLosses: 1, Prompt: true}, // either holder has forgotten
})

// lateWords let a disk be lost after a new holder has taken another's word for it, or the operator's.
var lateWords = withoutJoins([]Scenario{
	{Replicas: 3, Proposers: 1, Reads: 1, Crashes: 1, DiskLosses: 1, Move: true, Claimed: true, Redirect: true, Prompt: true},
	{Replicas: 3, Proposers: 1, Reads: 1, Reboots: 1, DiskLosses: 1, Wipes: true, Move: true, Claimed: true, Trusted: true, Prompt: true},
})

// slowInheritance lets a new holder's page outrun the flush of what it has inherited. If hurried, the search does not end.
var slowInheritance = Scenario{Replicas: 3, Proposers: 1, Reads: 1, Move: true, Claimed: true, DiskLosses: 1, Wipes: true, NoJoins: true}

var costlyCalms = withoutJoins([]Scenario{
	{Replicas: 3, Proposers: 2, Crashes: 1, DiskLosses: 1, Rehome: true, Prompt: true, Progress: true},
	{Replicas: 3, Proposers: 2, Slots: 2, Crashes: 1, Reboots: 1, Forming: true, Paged: true, Progress: true},
	{Replicas: 5, Proposers: 3, Retries: 1, Reads: 1, Cancels: 1, Reboots: 3, DiskLosses: 1, Prompt: true, Progress: true},
})

// twoRollbacks are survived only if a catch-up waits for the one replica that still holds the decision,
// though all the others take it for unreachable.
var twoRollbacks = []Scenario{
	{Replicas: 5, Proposers: 1, Reads: 1, OneReader: true, DiskLosses: 2, Snapshots: true, Prompt: true},
	{Replicas: 5, Proposers: 1, Reads: 1, OneReader: true, DiskLosses: 2, Snapshots: true, Move: true, Claimed: true, Prompt: true, NoJoins: true},
}

// spareMachines let a node's first machine return, after a spare has voted in its seat.
var spareMachines = withOneRead([]Scenario{
	{Replicas: 3, Spares: 1, Spared: true, Trusted: true, Reboots: 1},                  // a claim that hides the spare's
	{Replicas: 3, Spares: 1, Spared: true, Reseated: true, DiskLosses: 1, Wipes: true}, // a page from the wrong machine
	{Replicas: 3, Spares: 1, Spared: true, Trusted: true, Move: true},                  // a new holder inherits the wrong machine
})

// moreMachines mix too much to be searched completely.
var moreMachines = withOneRead([]Scenario{
	{Replicas: 3, Move: true, Unfit: true},
	{Replicas: 3, Spares: 1, Move: true, Claimed: true, Wipes: true}, // two machines of one new holder
	{Replicas: 3, Spares: 1, Move: true, Claimed: true, Overlap: true},
	{Replicas: 3, Spares: 1, Spared: true, Trusted: true, Reboots: 1, DiskLosses: 1, Wipes: true}, // a replica has forgotten the spare
	{Replicas: 5, DiskLosses: 2, Snapshots: true, Copies: 1, Move: true, Claimed: true},
})

// lastCopy says that it is behind, while two other disks are put back. A run that shows it is long, and so rare.
var lastCopy = withOneRead([]Scenario{{Replicas: 5, DiskLosses: 2, Snapshots: true, Copies: 1}})

// lossesInTurn let each member of a quorum forget while one catch-up lasts, though never more than two at a time.
var lossesInTurn = withOneRead([]Scenario{
	{Replicas: 5, DiskLosses: 2, LaterLosses: 1, Snapshots: true},                            // the third was stored as unknown, and so does not claim
	{Replicas: 5, DiskLosses: 2, LaterLosses: 1, Snapshots: true, Spares: 1, Reseated: true}, // or is an empty spare, whose seat comes back
})

// troubledTurns take their snapshots in any state, and mix too much to be searched completely.
var troubledTurns = withOneRead([]Scenario{
	{Replicas: 3, Reboots: 1, DiskLosses: 1, LaterLosses: 2},
	{Replicas: 5, Reboots: 1, DiskLosses: 2, LaterLosses: 1},
	{Replicas: 3, Reboots: 1, DiskLosses: 1, LaterLosses: 1, Move: true},
	{Replicas: 3, Reboots: 1, Spares: 1, Reseated: true}, // a spare that speaks in its first machine's incarnation
})

// turnCalms require a catch-up to end, though it has had to ask every seat again.
var turnCalms = withoutJoins([]Scenario{
	{Replicas: 3, Proposers: 1, Crashes: 1, Reboots: 2, DiskLosses: 1, LaterLosses: 1, Prompt: true, Progress: true},
	{Replicas: 5, Proposers: 1, Crashes: 2, Reboots: 2, DiskLosses: 1, LaterLosses: 1, Prompt: true, Progress: true},
})

var spareCalm = Scenario{Replicas: 3, Proposers: 1, Spares: 1, Reboots: 1, Prompt: true, NoJoins: true, Progress: true}

// withOneRead adds the least that can show a lost decision: a proposal, and a read at another node.
func withOneRead(scenarios []Scenario) []Scenario {
	for i := range scenarios {
		s := &scenarios[i]
		s.Proposers, s.Reads, s.OneReader, s.Prompt, s.NoJoins = 1, 1, true, true, true
	}
	return scenarios
}

// troubles and costlyTroubles are all that the model can do to a group, a kind at a time.
var troubles = []feature{
	func(s *Scenario) { s.Proposers, s.Repairs, s.Restarted = 3, 1, true }, // after a restart, a repair renews an incarnation
	func(s *Scenario) { s.Reads, s.Retries, s.Export = 2, 1, true },
	func(s *Scenario) { s.Retries, s.Cancels = 1, 1 },
	func(s *Scenario) { s.Retries, s.Crashes, s.Renewal = 1, 1, true },
	func(s *Scenario) { s.Reboots, s.Vouches, s.Wipes, s.Paged = 1, true, true, true },
	func(s *Scenario) { s.DiskLosses++ },
	func(s *Scenario) { s.Forming = true },
}

var costlyTroubles = []feature{
	func(s *Scenario) { s.Rehome, s.Crashes = true, 1 },
	func(s *Scenario) { s.Move, s.Crashes = true, 1 },
	func(s *Scenario) { s.Slots, s.Paged = 2, true },
}

// The settings in which a swarm meets each trouble.
var (
	lossOfThree = Scenario{Replicas: 3, Proposers: 2, DiskLosses: 1, Prompt: true, NoJoins: true}
	slowThree   = Scenario{Replicas: 3, Proposers: 2, Reboots: 1, NoJoins: true}
	lossOfFive  = Scenario{Replicas: 5, Proposers: 2, DiskLosses: 1, Prompt: true, NoJoins: true}
)

// swarm adds each trouble in turn to each setting. One scenario with all of them would
// seldom repeat a state, and sampling lives on that.
func swarm(troubles []feature, settings ...Scenario) (scenarios []Scenario) {
	for _, setting := range settings {
		for _, trouble := range troubles {
			s := setting
			trouble(&s)
			scenarios = append(scenarios, s)
		}
	}
	return scenarios
}

// pursuit returns the searches that try to make a broken promise of a lemma that broke
// in r. They add a read, which shows a lost vote at once, and then two more seats,
// since quorums of three overlap too much for some bugs to show.
func (r rung) pursuit() []rung {
	if r.samples == 0 || r.Progress {
		return nil
	}
	r.Reads, r.skipped = max(r.Reads, 1), 0
	if !r.narrow {
		r.samples *= 10
		return []rung{r}
	}
	r.samples, r.narrow = max(longSamples, 5*r.samples), false
	five := r
	five.Replicas, five.samples = 5, longSamples
	return slices.Compact([]rung{r, five})
}

// scouting returns samples to take before a complete search of s, if that is a long one.
func scouting(s Scenario) []rung {
	if s.Progress || s.Retries == 0 && !s.ChangesEpoch() {
		return nil
	}
	return []rung{{Scenario: s, samples: 2 * swarmSamples}}
}

// NeedsRestrictions reports whether s is so large that, without Restarted and NoJoins, its proof outgrows the default
// budgets of time and memory (journal/five-by-three.md).
func NeedsRestrictions(s Scenario) bool {
	return s.Replicas == 5 && s.Proposers > 2 && s.Crashes > 1
}

// approach returns searches that lead up to a complete one of s, and end with it.
func approach(s Scenario) (ladder []rung) {
	quiet := Scenario{Replicas: 3, Proposers: min(s.Proposers, 2), Twins: s.Twins}
	tame := s
	tame.Retries, tame.Each = min(s.Retries, 1), false
	least, five, three := tame, tame, tame
	least.Replicas, least.Proposers = 3, quiet.Proposers
	five.Proposers = quiet.Proposers
	three.Replicas, three.Proposers = 3, min(s.Proposers, 3)
	if s.Replicas > 3 {
		three.Crashes = 0
	}
	for _, step := range []Scenario{quiet, least, five, three} {
		if step.Replicas < s.Replicas || step.Proposers < s.Proposers {
			step.Restarted, step.NoJoins = false, false // so what a restriction hides is searched at the smaller sizes
		}
		if r := (rung{Scenario: step}); step != s && step.Validate() == nil && !slices.Contains(ladder, r) {
			ladder = append(ladder, r)
		}
	}
	return append(ladder, rung{Scenario: s})
}
