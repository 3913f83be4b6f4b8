package retention

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/retention"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/node/mesh"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// The coordinators agree on each rule's watermark every few seconds, by the rule in package retention, and each stores it.
// So a restart loses only seconds, and a rule adds nothing to the ledger as it runs. Whenever a watermark has moved by a
// whole step, the names before it are sealed and retired: see steps.go.

// Rule retires the names in which Prefix is followed by a time that is older than KeepSeconds: see seal.Span.TimeOf.
type Rule struct {
	Prefix      string `json:"prefix"`
	KeepSeconds int64  `json:"keep_seconds"`
	Paused      bool   `json:"paused,omitzero"`
	// Compact makes it go by dates such as 20270108 instead: see seal.Compact.
	Compact bool `json:"yyyymmdd,omitzero"`
	// Watermark, in the ledger, is the first one, which an administrator has confirmed. In a Report it is the latest.
	Watermark time.Time `json:"watermark,omitzero"`
	// ID is drawn each time that a rule is set, so that a longer period never inherits the watermark of a shorter one.
	ID string `json:"id,omitzero"`
}

// Keep returns the rule's period.
func (r Rule) Keep() time.Duration { return time.Duration(r.KeepSeconds) * time.Second }

// Span returns the names that are dated before the watermark.
func (r Rule) Span() stream.Span {
	span := seal.Dated
	if r.Compact {
		span = seal.Compact
	}
	return stream.Span{Span: span(r.Prefix, uint64(max(r.Watermark.UnixMilli(), 0))).Strict()}
}

const (
	maxKeepSeconds = 100 * 366 * 24 * 3600
	// maxRuleBytes leaves half of a version for the orders.
	maxRuleBytes = topology.MaxValue / 2
)

// Check says why a rule cannot be set, or returns nil.
func (r Rule) Check() error {
	switch err := topology.CheckName(r.Prefix); {
	case err != nil && r.Prefix != "":
		return fmt.Errorf("no slot's name can begin with this prefix: %w; %w", err, ErrMistaken)
	case r.KeepSeconds < 1 || r.KeepSeconds > maxKeepSeconds:
		return fmt.Errorf("a rule keeps slots for at least a second, and at most a hundred years; %w", ErrMistaken)
	case !r.Paused && r.Watermark.IsZero():
		return fmt.Errorf("a rule needs its first watermark; %w", ErrMistaken)
	case r.Watermark.After(time.Now().Add(clockSlack - r.Keep())):
		return fmt.Errorf("by this node's clock, %v are not all that old: check both clocks; %w", r.Span(), ErrMistaken)
	}
	return nil
}

// SetRule adds a rule, or replaces the one for its prefix. A Paused rule is only added, and replaces none.
// It returns the rule with its first watermark, which is no later than this node's clock allows, and those of a majority of the control group.
func (k *Coordinator) SetRule(ctx context.Context, rule Rule) (Rule, error) {
	if err := rule.Check(); err != nil {
		return rule, err
	}
	if err := k.needs(ctx, topology.StrictLevel); err != nil && !rule.Paused {
		return rule, fmt.Errorf("no rule can be set yet: %w", err)
	}
	if due := now().Add(-rule.Keep()); rule.Watermark.After(due) {
		rule.Watermark = due
	}
	rule.ID = fmt.Sprintf("%016x", rand.Uint64())
	var subjects []string
	if !rule.Paused {
		var err error
		if rule.Watermark, err = k.confirmWatermark(ctx, rule); err != nil {
			return rule, err
		}
		subjects = ruleSubjects(rule.Prefix)
	}
	takenIn, err := k.order(ctx, subjects, func(l *Ledger) (bool, error) {
		i, found := l.ruleFor(rule.Prefix)
		if found && !rule.Paused && l.Rules[i].Compact && !rule.Compact { // it would delete names that it has always kept
			return false, fmt.Errorf("the rule for %q was set with --yyyymmdd: give that flag again, or unset it first to change its notation; %w", rule.Prefix, ErrMistaken)
		} else if err := l.checkOverlap(rule); err != nil {
			return false, err
		} else if found {
			l.Rules[i] = rule
		} else if l.Rules = slices.Insert(l.Rules, i, rule); len(encode(l.Rules)) > maxRuleBytes {
			return false, fmt.Errorf("there is no room for more than these %d rules; %w", len(l.Rules)-1, ErrMistaken)
		}
		return !found || !rule.Paused, nil
	})
	if takenIn > 0 { // perhaps by an earlier request, which drew another ID
		rule, _, err = k.ruleIn(ctx, takenIn, rule.Prefix)
	}
	return rule, err
}

// checkOverlap refuses a rule that would keep names for longer than another does, or the reverse. The shorter period would count.
func (l *Ledger) checkOverlap(rule Rule) error {
	for _, other := range l.active() {
		for _, pair := range [][2]Rule{{rule, other}, {other, rule}} {
			if wide, narrow := pair[0], pair[1]; !rule.Paused && wide.KeepSeconds < narrow.KeepSeconds && wide.covers(narrow) {
				return fmt.Errorf("the rule for %q would retire the names under %q by the time in that prefix, sooner than their own rule: "+
					"lengthen the first, or unset the second; %w", wide.Prefix, narrow.Prefix, ErrMistaken)
			}
		}
	}
	return nil
}

// covers reports whether the other's prefix goes on from this rule's with a time, so that this rule applies to its names.
func (r Rule) covers(other Rule) bool {
	r.Watermark = clockReading.Watermark
	return other.Prefix != r.Prefix && r.Span().Contains(other.Prefix+"/")
}

// clockReading is a rule that no ledger holds. It has no period and nothing else holds it back, so its offer is the holder's wall clock.
var clockReading = Rule{ID: "clock", Watermark: time.Date(9000, 1, 1, 0, 0, 0, 0, time.UTC)}

// confirmWatermark returns a rule's first watermark, lowered to what the wall clocks of a majority of the control group allow.
func (k *Coordinator) confirmWatermark(ctx context.Context, rule Rule) (time.Time, error) {
	type reading struct {
		seat   paxos.Seat
		offers map[string]offer
	}
	seats := k.maps.Map().Groups[topology.ControlGroup]
	readings := make(chan reading, len(seats))
	for i, seat := range seats {
		go func() {
			offers, _ := ask[map[string]offer](ctx, k, seat.Node, topicOffers, offersQuestion{Rules: []Rule{clockReading}}, mesh.RPCTimeout) // a failure has no offer
			readings <- reading{paxos.Seat(i), offers}
		}()
	}
	allowed := map[paxos.Seat]int64{}
	for range seats {
		r := <-readings
		if o, made := r.offers[clockReading.ID]; made {
			allowed[r.seat] = o.Offered - rule.Keep().Milliseconds()
		}
		if most, ok := retention.Agree(allowed, len(seats)); ok && most >= rule.Watermark.UnixMilli() {
			return rule.Watermark, nil
		}
	}
	most, ok := retention.Agree(allowed, len(seats))
	if !ok {
		return rule.Watermark, errors.New("no majority of the control group has told its time, so the rule's first watermark cannot be checked")
	} else if early := rule.Watermark.Sub(time.UnixMilli(most)); early > clockSlack {
		return rule.Watermark, fmt.Errorf("this node's clock and the command's are at least %v ahead of those of the control group, by which %v are not all that old: check the clocks; %w",
			early.Truncate(time.Second), rule.Span(), ErrMistaken)
	}
	return time.UnixMilli(most).UTC(), nil
}

func ruleSubjects(prefix string) []string { return []string{"rule " + prefix} }

// ruleIn returns the rule that a prefix has in a version of the ledger.
func (k *Coordinator) ruleIn(ctx context.Context, version uint64, prefix string) (_ Rule, found bool, _ error) {
	l, err := k.version(ctx, version)
	if i, found := l.ruleFor(prefix); found {
		return l.Rules[i], true, err
	}
	return Rule{}, false, err
}

// UnsetRule removes the rule for a prefix, and reports whether there was one. A step that has begun to retire is still
// finished in every group.
func (k *Coordinator) UnsetRule(ctx context.Context, prefix string) (found bool, _ error) {
	takenIn, err := k.order(ctx, ruleSubjects(prefix), func(l *Ledger) (bool, error) {
		if i, found := l.ruleFor(prefix); found {
			l.Rules = slices.Delete(l.Rules, i, i+1)
		}
		return true, nil // without a rule too, so that one which has only a lone vote is never decided
	})
	if err == nil {
		_, found, err = k.ruleIn(ctx, takenIn-1, prefix)
	}
	return found, err
}

func (l *Ledger) ruleFor(prefix string) (int, bool) {
	return slices.BinarySearchFunc(l.Rules, prefix, func(r Rule, prefix string) int { return strings.Compare(r.Prefix, prefix) })
}

// active returns the rules that are not paused.
func (l Ledger) active() []Rule {
	return slices.DeleteFunc(slices.Clone(l.Rules), func(r Rule) bool { return r.Paused })
}

// watermarks is a coordinator's part in all the rules, each by its ID.
type watermarks struct {
	started time.Time
	// Only Run uses these.
	stored    map[string]int64 // nil until the disk has been read
	lastRound time.Time
	begun     uint64 // the version of the ledger whose rules were last given a step

	stepping sync.Mutex    // held during a step
	retired  *seal.Markers // under stepping: what this node has taken to every group

	mu     sync.Mutex
	pacers map[string]retention.Pacer
	ledAt  time.Time // when a coordinator in an earlier seat last spread an agreement
}

func (w *watermarks) init() { w.started, w.pacers = time.Now(), map[string]retention.Pacer{} }

func (w *watermarks) clocks() retention.Clocks {
	return retention.Clocks{Monotonic: time.Since(w.started).Milliseconds(), Wall: time.Now().UnixMilli()}
}

// learn takes in an agreed watermark.
func (w *watermarks) learn(id string, agreed int64) retention.Pacer {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := w.clocks()
	now.Monotonic++ // rounded up, or each agreement could gain a part of a millisecond
	if pacer, known := w.pacers[id]; known {
		w.pacers[id] = pacer.Learn(agreed, now)
	} else {
		w.pacers[id] = retention.Start(agreed, now)
	}
	return w.pacers[id]
}

// latest gives each rule the highest watermark that this node knows to be agreed.
func (w *watermarks) latest(rules []Rule) []Rule {
	w.mu.Lock()
	defer w.mu.Unlock()
	rules = slices.Clone(rules)
	for i, rule := range rules {
		if pacer, known := w.pacers[rule.ID]; known && pacer.Agreed() > rule.Watermark.UnixMilli() {
			rules[i].Watermark = time.UnixMilli(pacer.Agreed()).UTC()
		}
	}
	return rules
}

// topicOffers is not that of release 0.2.0, whose coordinators retire loose spans. They get no offer from this release.
const topicOffers = "strict watermarks"

// offersQuestion spreads the agreed watermarks, and asks for offers.
type offersQuestion struct {
	Version uint64 // of the ledger
	Rules   []Rule
	// Leader is the asker's seat, if it has just reached an agreement.
	Leader *paxos.Seat
}

type offer struct{ Agreed, Offered int64 }

func (k *Coordinator) answerOffers(q offersQuestion) (map[string]offer, error) {
	w, offers := &k.watermarks, map[string]offer{}
	for _, rule := range q.Rules {
		pacer := w.learn(rule.ID, rule.Watermark.UnixMilli())
		offers[rule.ID] = offer{pacer.Agreed(), pacer.Offer(rule.Keep().Milliseconds(), w.clocks())}
	}
	if own, _ := k.maps.Map().SeatOf(topology.ControlGroup, k.mesh.ID); q.Leader != nil && *q.Leader < own {
		w.mu.Lock()
		w.ledAt = time.Now()
		w.mu.Unlock()
	}
	_, err := k.answerVersion(q.Version)
	return offers, err
}

// maxRoundGap is the most time between two agreements, and so about the most that a quick restart of every node loses.
const maxRoundGap = 10 * time.Second

// retain is a coordinator's work for the rules. It leaves the agreements to a coordinator in an earlier seat, if one makes them.
func (k *Coordinator) retain(ctx context.Context, own paxos.Seat) {
	w, ledger := &k.watermarks, k.known()
	rules, gap := ledger.active(), maxRoundGap
	if len(rules) == 0 {
		return
	}
	for _, rule := range rules {
		w.learn(rule.ID, rule.Watermark.UnixMilli())
		gap = min(gap, max(rule.Keep()/100, coordinatorPoll))
	}
	k.storeWatermarks(rules)
	w.mu.Lock()
	led := time.Since(w.ledAt) < 2*gap+mesh.RPCTimeout
	w.mu.Unlock()
	if led || w.begun == ledger.Version && time.Since(w.lastRound) < gap {
		return
	}
	if w.lastRound = time.Now(); !k.agree(ctx, offersQuestion{Version: ledger.Version, Rules: w.latest(rules)}) {
		return
	}
	latest := w.latest(rules)
	k.tell(k.slots.Holders(topology.ControlGroup), topicOffers, offersQuestion{ledger.Version, latest, &own})
	if layout := k.maps.Map(); layout.Level < topology.StrictLevel || layout.Restore.Closed() { // see claims.go
		return // the watermarks keep time meanwhile
	}
	due := slices.Clone(latest)
	for i, rule := range latest {
		step := time.Duration(retention.Step(rule.Keep().Milliseconds())) * time.Millisecond
		if due[i].Watermark = rule.Watermark.Truncate(step); due[i].Watermark.Before(rules[i].Watermark) {
			due[i].Watermark = rules[i].Watermark
		}
	}
	if k.beginStep(ctx, due, gap) {
		w.begun = ledger.Version
	}
}

// agree gathers the coordinators' offers, and reports whether a majority made them.
func (k *Coordinator) agree(ctx context.Context, q offersQuestion) bool {
	seats := k.maps.Map().Groups[topology.ControlGroup]
	answers := make([]map[string]offer, len(seats))
	var asking sync.WaitGroup
	for i, seat := range seats {
		asking.Go(func() { answers[i], _ = ask[map[string]offer](ctx, k, seat.Node, topicOffers, q, mesh.RPCTimeout) }) // a failure has no offer
	}
	asking.Wait()
	for _, rule := range q.Rules {
		offers := map[paxos.Seat]int64{}
		for seat, answer := range answers {
			if o, made := answer[rule.ID]; made {
				k.watermarks.learn(rule.ID, o.Agreed)
				offers[paxos.Seat(seat)] = o.Offered
			}
		}
		agreed, ok := retention.Agree(offers, len(seats))
		if !ok {
			return false
		}
		k.watermarks.learn(rule.ID, agreed)
	}
	return true
}

// storedWatermarks is where a node's store has the agreed watermarks.
const storedWatermarks = "watermarks"

// storeWatermarks reads them from the disk if that has not been done, and writes them if they have moved. If either
// fails, the watermarks are only later after the next restart.
func (k *Coordinator) storeWatermarks(rules []Rule) {
	w := &k.watermarks
	if w.stored == nil {
		text, err := k.replicas.Meta(storedWatermarks)
		if err != nil {
			return
		}
		if w.stored = map[string]int64{}; json.Unmarshal(text, &w.stored) == nil {
			for id, agreed := range w.stored {
				w.learn(id, agreed)
			}
		}
	}
	latest := map[string]int64{}
	for _, rule := range w.latest(rules) {
		latest[rule.ID] = rule.Watermark.UnixMilli()
	}
	if !maps.Equal(latest, w.stored) && k.replicas.SetMeta(storedWatermarks, encode(latest)) == nil {
		w.stored = latest
	}
}
