package retention

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	claims "github.com/verdict-project/verdict/internal/core/claim"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/node/mesh"
	"github.com/verdict-project/verdict/internal/sleep"
	"github.com/verdict-project/verdict/internal/store/usage"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

const (
	topicEstimate = "estimate"
	maxEstimating = 16
	// An estimate of costlyRecords or more takes milliseconds. The groups are then spread over up to estimateSpread.
	costlyRecords  = 1000
	estimateSpread = 2 * time.Second
)

type estimateQuestion struct {
	Span  stream.Span
	Group uint32
}

func (k *Coordinator) answerEstimate(q estimateQuestion) (usage.Size, error) {
	// A replica that is still being filled would show too little, and so make a retirement seem harmless.
	if _, err := k.replicas.Scan(q.Group, q.Span.Prefix, "", func(replica.Entry) bool { return false }); err != nil {
		return usage.Size{}, err
	}
	return k.replicas.Estimate(q.Group, q.Span.Span)
}

// Estimate returns about how many records a span has, for a person to read. It reads few of them, and clients may decide
// more at any moment, so it must never permit a deletion: see Order.RetireIfEmpty.
func (k *Coordinator) Estimate(ctx context.Context, span stream.Span) (total usage.Size, _ error) {
	if err := k.needs(ctx, Order{Span: span, Retire: true}.Level()); err != nil { // an older node cannot read the question
		return total, fmt.Errorf("nothing can be retired by date yet: %w", err)
	}
	groups := k.groupsOf(span)
	sizes := make([]usage.Size, len(groups))
	asking, ctx := errgroup.WithContext(ctx)
	asking.SetLimit(min(maxEstimating+len(k.maps.Map().Nodes), maxAsked))
	var costly atomic.Bool
	for i, group := range groups {
		if costly.Load() {
			sleep.For(ctx, min(2*groupGap, estimateSpread/time.Duration(len(groups))))
		}
		asking.Go(func() (err error) {
			if sizes[i], err = k.estimateIn(ctx, estimateQuestion{span, group}); sizes[i].Records >= costlyRecords {
				costly.Store(true)
			}
			return err
		})
	}
	err := asking.Wait()
	for _, size := range sizes {
		total.Records, total.Bytes = total.Records+size.Records, total.Bytes+size.Bytes
	}
	return total, err
}

// hedgeAfter is how long the holders have for an estimate, before one more is asked as well.
const hedgeAfter = 100 * time.Millisecond

// estimateIn returns the largest estimate of a majority, since a replica that votes may have yet to copy what it has missed.
func (k *Coordinator) estimateIn(ctx context.Context, q estimateQuestion) (largest usage.Size, _ error) {
	unasked, majority := k.slots.Holders(q.Group), paxos.Majority(len(k.maps.Map().Groups[q.Group]))
	sizes, failures := make(chan usage.Size, len(unasked)), make(chan error, len(unasked))
	var err error
	for answered, sound, more := 0, 0, majority; answered < cap(sizes); {
		for ; more > 0 && len(unasked) > 0; more-- {
			go func(id uint32) {
				if size, err := ask[usage.Size](ctx, k, id, topicEstimate, q, mesh.RPCTimeout); err != nil {
					failures <- fmt.Errorf("node %s: %w", k.nameOf(id), err)
				} else {
					sizes <- size
				}
			}(unasked[0])
			unasked = unasked[1:]
		}
		select {
		case size := <-sizes:
			if size.Records > largest.Records {
				largest = size
			}
			if answered, sound = answered+1, sound+1; sound == majority {
				return largest, nil
			}
		case err = <-failures:
			answered, more = answered+1, 1
		case <-time.After(hedgeAfter):
			more = 1
		}
	}
	return usage.Size{}, fmt.Errorf("group %d has no majority of voting replicas in reach; %w", q.Group, err)
}

// A seal's tally must be that of a listing, which would send a day's records over the network three times. So a
// majority of each group first counts a page of its own records. If the pages are equal, and no replica holds a mere
// vote, a listing from that majority would give just those decisions. Otherwise the page is listed. So is one with a name
// that was claimed and shows no holder, which settles that claim.

const (
	topicTally = "tally"
	// A group's first page is short, and many groups count theirs at once, so a small seal waits for few round trips.
	// Only a few groups at a time go on with full pages.
	firstTallyRecords = 250
	tallyRecords      = 20_000
	maxCounting       = 64
	// tallyRecordBytes is how much a page may hold for each of its records.
	tallyRecordBytes = 512
)

type tallyQuestion struct {
	Group         uint32
	Prefix, After string
	Limit         uint64 // of records
	// Only, unless it is zero, has the names under the prefix that count.
	Only stream.Span `json:",omitzero"`
}

func (q tallyQuestion) counts(slot string) bool { return q.Only.Kind == 0 || q.Only.Contains(slot) }

func (q tallyQuestion) full(records, size int) bool {
	return uint64(records) >= q.Limit || uint64(size) >= q.Limit*tallyRecordBytes
}

// tallyPage is the tally of a group's decisions from one slot up to Next, which is empty at the end.
type tallyPage struct {
	Tally         stream.Tally
	Next          string
	PartlyRetired bool // some names under the prefix are retired
}

type tallyAnswer struct {
	Page        tallyPage
	Attestation []byte // nil if the page must be listed
}

func (k *Coordinator) answerTally(q tallyQuestion) (a tallyAnswer, _ error) {
	records, size, plain, before := 0, 0, true, q.After
	attestation, err := k.replicas.Scan(q.Group, q.Prefix, q.After, func(e replica.Entry) bool {
		if plain = !e.Record.Conflicted() && (e.Record.Decided || !e.Record.HasVote()); e.Record.Decided {
			if plain, before = plain && !claims.LacksHolder(before, e.Slot), e.Slot; q.counts(e.Slot) {
				a.Page.Tally.Add(e.Slot, e.Record.Proposal.Value)
			}
			if records, size = records+1, size+len(e.Record.Proposal.Value); q.full(records, size) {
				a.Page.Next = e.Slot
			}
		}
		return plain && a.Page.Next == ""
	})
	if plain {
		a.Attestation = attestation.Append(nil)
	}
	markers, gone := k.replicas.Markers(q.Group) // after the scan, which a retirement may overtake
	a.Page.PartlyRetired = stream.HalfRetiredAbove(q.Prefix, markers) != nil || stream.RetiredAround(q.Prefix, markers) != nil
	for m := range markers.Retired().All {
		_, some := stream.Span{Span: m.Span}.Under(q.Prefix)
		a.Page.PartlyRetired = a.Page.PartlyRetired || some
	}
	return a, cmp.Or(err, gone)
}

// counting adds up the decisions of a span that every group has sealed.
type counting struct {
	*Coordinator
	job      *job
	turns    chan struct{} // to count full pages
	failedAt sync.Map      // by node: when it last gave no page

	mu            sync.Mutex
	total         stream.Tally
	partlyRetired bool
	after         map[uint32]string // how far total goes in each group
}

// afterOwnSlots sorts after the cluster's own slots, and before every name of a client.
const afterOwnSlots = "\x1f"

func (k *Coordinator) newCounting(j *job) *counting {
	return &counting{Coordinator: k, job: j, turns: make(chan struct{}, 4+len(k.maps.Map().Nodes)/5), after: map[uint32]string{}}
}

func (c *counting) try(ctx context.Context, groups []uint32) (left []uint32, _ error) {
	var running errgroup.Group
	running.SetLimit(maxCounting)
	for _, group := range groups {
		running.Go(func() error {
			err := c.countGroup(ctx, group)
			if c.mu.Lock(); err != nil {
				left = append(left, group)
			}
			c.mu.Unlock()
			return err
		})
	}
	err := running.Wait()
	return left, err
}

func (c *counting) countGroup(ctx context.Context, group uint32) error {
	c.mu.Lock()
	q := tallyQuestion{Group: group, Prefix: c.job.Span.Prefix, After: max(c.after[group], afterOwnSlots), Limit: firstTallyRecords}
	c.mu.Unlock()
	if c.job.Span.Kind != seal.KindPrefix {
		q.Only = c.job.Span
	}
	for ctx.Err() == nil {
		began := time.Now()
		page, agreed := c.agreedPage(ctx, q)
		if !agreed {
			var err error
			if page, err = c.listedPage(ctx, q); err != nil {
				return err
			}
		}
		c.mu.Lock()
		c.total.Merge(page.Tally)
		c.partlyRetired = c.partlyRetired || page.PartlyRetired
		c.after[group], q.After = page.Next, page.Next
		c.mu.Unlock()
		c.job.note(func(p *Progress) {
			if p.Counted, p.Trouble = p.Counted+page.Tally.Count, ""; page.Next == "" {
				p.Done++
			}
		})
		// After a full page it rests twice as long as it worked, to leave the cores to the clients.
		if sleep.For(ctx, min(2*time.Since(began)*time.Duration(page.Tally.Count)/tallyRecords, retryGap)); page.Next == "" {
			return nil
		} else if q.Limit != tallyRecords {
			q.Limit = tallyRecords
			c.turns <- struct{}{}
			defer func() { <-c.turns }()
		}
	}
	return ctx.Err()
}

// agreedPage asks a majority drawn at random, so that all nodes share the work.
func (c *counting) agreedPage(ctx context.Context, q tallyQuestion) (_ tallyPage, agreed bool) {
	holders := slices.DeleteFunc(c.slots.Holders(q.Group), func(id uint32) bool {
		at, failed := c.failedAt.Load(id)
		return id != c.mesh.ID && !c.mesh.Up(id) || failed && time.Since(at.(time.Time)) < lastPatience
	})
	majority := paxos.Majority(len(c.maps.Map().Groups[q.Group]))
	if len(holders) < majority {
		return tallyPage{}, false
	}
	rand.Shuffle(len(holders), func(i, j int) { holders[i], holders[j] = holders[j], holders[i] })
	holders = holders[:majority]
	answers, w := make([]tallyAnswer, len(holders)), witnesses{}
	var asking sync.WaitGroup
	for i, id := range holders {
		asking.Go(func() {
			var err error
			if answers[i], err = ask[tallyAnswer](ctx, c.Coordinator, id, topicTally, q, mesh.RPCTimeout); err != nil {
				c.failedAt.Store(id, time.Now())
			}
		})
	}
	asking.Wait()
	for i, id := range holders {
		w[id] = attested{Attestation: answers[i].Attestation}
	}
	return answers[0].Page, w.conclusive() && !slices.ContainsFunc(answers, func(a tallyAnswer) bool { return a.Page != answers[0].Page })
}

func (k *Coordinator) listedPage(ctx context.Context, q tallyQuestion) (tallyPage, error) {
	page := tallyPage{Next: q.After}
	for records, size := 0, 0; page.Next != "" && !q.full(records, size); {
		listing, err := k.slots.List(ctx, q.Group, q.Prefix, page.Next)
		if err == nil {
			listing.Decisions, err = k.slots.WithHolders(ctx, page.Next, listing.Decisions, listing.Next)
		}
		if err != nil {
			return page, err
		}
		for _, e := range listing.Decisions {
			if records, size = records+1, size+len(e.Record.Proposal.Value); !q.counts(e.Slot) {
				continue
			} else if e.Record.Conflicted() {
				return page, fmt.Errorf("the slot %q was decided more than once, so the decisions cannot be counted; see 'verdict conflicts'", e.Slot)
			}
			page.Tally.Add(e.Slot, e.Record.Proposal.Value)
		}
		page.Next, page.PartlyRetired = listing.Next, page.PartlyRetired || listing.Retired != nil || listing.HalfRetired != nil
	}
	return page, nil
}
