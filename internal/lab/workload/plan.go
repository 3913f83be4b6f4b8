package workload

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"strconv"
	"strings"
	"time"
)

// Kind is what a request is for.
type Kind uint8

// The kinds of request. All but Read are proposals.
const (
	Read  Kind = iota
	First      // the first proposal on a new slot
	Rival      // another proposal in the race for a new slot
	Late       // a proposal on an earlier slot
)

// Request is one call that a client makes.
type Request struct {
	At     time.Duration // its planned start, from the start of the run
	Kind   Kind
	Slot   string
	Key    string        // of a proposal
	Value  []byte        // of a proposal
	Wait   time.Duration // how long a read may wait for a decision
	Pick   uint32        // a random number, for choosing the node to ask
	Region int           // the caller's, as an index of Workload.Regions

	// Decided is what an earlier run decided for the slot, and otherwise nil.
	Decided []byte
}

// Plan yields a workload's requests in the order of their planned starts. It
// keeps nothing per slot, so it may be of any length, and it depends on nothing
// but the workload and the prefix.
type Plan struct {
	workload *Workload
	prefix   string
	random   *rand.Rand
	regions  lottery
	earlier  *Plan // the one that this revisits

	phases []phase       // those that have begun; the last is the present one
	now    time.Duration // when the next arrival is due
	slots  int           // how many have been proposed on
	due    []Request     // planned but not yet yielded, earliest first
}

type phase struct {
	Phase
	end           time.Duration
	firstSlot     int
	racers, sizes lottery
}

// Plan starts the plan of a valid workload. Every slot's name gets the prefix,
// so that a run can have slots that no earlier run has used.
func (w *Workload) Plan(prefix string) *Plan {
	p := &Plan{workload: w, prefix: prefix, regions: w.callers().lottery(0), random: rand.New(rand.NewPCG(w.Seed, 0))}
	if w.Revisits() {
		// A stream of its own, so that no late proposal has an earlier one's key.
		p.earlier, p.random = w.earlier.Plan(prefix), rand.New(rand.NewPCG(w.Seed, 1))
	}
	p.beginPhase()
	p.advance()
	return p
}

// Next returns the next request, or false at the end. The plan of a closed loop
// does not end with time, and its planned starts mean nothing.
func (p *Plan) Next() (Request, bool) {
	for p.arriving() && (len(p.due) == 0 || p.now < p.due[0].At) {
		p.arrive()
		p.advance()
	}
	if len(p.due) == 0 {
		return Request{}, false
	}
	r := p.due[0]
	p.due = p.due[1:]
	return r, true
}

func (p *Plan) phase() *phase { return &p.phases[len(p.phases)-1] }

func (p *Plan) arriving() bool {
	return p.now < p.phase().end && (p.workload.Slots == 0 || p.slots < p.workload.Slots)
}

func (p *Plan) beginPhase() {
	next := p.workload.Phases[len(p.phases)]
	if len(next.Names) == 0 {
		next.Names = []string{"slot-{n}"}
	}
	p.phases = append(p.phases, phase{
		Phase: next, end: p.now + seconds(next.Seconds), firstSlot: p.slots,
		racers: next.Racers.lottery(1), sizes: next.ValueBytes.lottery(32),
	})
}

// arrivalsPerSlot counts the new slot itself, and what comes with it.
func (ph *phase) arrivalsPerSlot() float64 {
	return 1 + ph.ReadsPerSlot + ph.ReproposalsPerSlot + ph.UndecidedReadsPerSlot
}

// advance moves now to the next arrival. New slots, reads and late proposals
// are each a Poisson process, so together they are one.
func (p *Plan) advance() {
	for p.workload.Clients == 0 {
		ph := p.phase()
		gap := math.Inf(1)
		if ph.Rate > 0 {
			gap = p.random.ExpFloat64() / (ph.Rate * ph.arrivalsPerSlot())
		}
		if gap < (ph.end - p.now).Seconds() {
			p.now += seconds(gap)
			return
		}
		if p.now = ph.end; len(p.phases) == len(p.workload.Phases) {
			return
		}
		p.beginPhase()
	}
}

func (p *Plan) arrive() {
	ph := p.phase()
	switch ticket := p.random.Float64()*ph.arrivalsPerSlot() - 1; {
	case p.earlier != nil:
		p.revisitSlot()
	case ticket < 0 || p.slots == 0:
		p.race()
	case ticket < ph.ReadsPerSlot:
		p.add(p.stray(p.about(p.earlierSlot(), Read)))
	case ticket < ph.ReadsPerSlot+ph.ReproposalsPerSlot:
		late := p.about(p.earlierSlot(), Late)
		late.Value = p.value()
		p.add(p.stray(late))
	default:
		p.add(p.stray(p.futureRead()))
	}
}

// race plans every proposal of the race for a new slot.
func (p *Plan) race() {
	ph := p.phase()
	first := p.about(p.slots, First)
	first.Value = p.value()
	p.slots++
	p.add(first)
	sameValue := p.random.Float64() < ph.SameValueShare
	for range ph.racers.draw(p.random) - 1 {
		rival := first
		rival.Kind = Rival
		rival.At += seconds(p.random.Float64() * ph.RaceSpreadMs / 1000)
		if !sameValue {
			rival.Value = p.value()
		}
		p.add(p.stray(rival))
	}
}

func (p *Plan) add(r Request) {
	r.Pick = p.random.Uint32()
	if r.Kind != Read {
		r.Key = hex16(p.random.Uint64())
	}
	after := sort.Search(len(p.due), func(i int) bool { return p.due[i].At > r.At })
	p.due = slices.Insert(p.due, after, r)
}

// value draws random bytes, which no store can compress.
func (p *Plan) value() []byte {
	size := p.phase().sizes.draw(p.random)
	value := make([]byte, 0, size+8)
	for len(value) < size {
		value = binary.LittleEndian.AppendUint64(value, p.random.Uint64())
	}
	return value[:size]
}

func (p *Plan) earlierSlot() int {
	return p.slots - zipf(p.random, p.phase().Zipf, p.slots)
}

// futureRead reads one of the next hundred slots, or as often one that is never
// proposed on.
func (p *Plan) futureRead() Request {
	if p.random.IntN(2) == 0 {
		return p.about(p.slots+p.random.IntN(100), Read)
	}
	never := p.about(p.slots+p.random.IntN(1<<20), Read)
	never.Slot += "/never"
	return never
}

// name works a slot's name out from its number.
func (p *Plan) name(slot int) string {
	born := len(p.phases) - 1
	for p.phases[born].firstSlot > slot {
		born--
	}
	templates := p.phases[born].Names
	var random rand.PCG
	random.Seed(uint64(slot), p.workload.Seed)
	name := templates[random.Uint64()%uint64(len(templates))]
	if strings.Contains(name, "{r}") {
		name = strings.ReplaceAll(name, "{r}", hex16(random.Uint64()))
	}
	return p.prefix + strings.ReplaceAll(name, "{n}", strconv.Itoa(slot))
}

func hex16(n uint64) string {
	var raw [8]byte
	binary.BigEndian.PutUint64(raw[:], n)
	return hex.EncodeToString(raw[:])
}

// lottery is Shares in a fixed order, which a map does not have.
type lottery struct {
	numbers []int
	upTo    []float64 // running total of the shares
}

func (s Shares) lottery(otherwise int) lottery {
	if len(s) == 0 {
		s = Shares{otherwise: 1}
	}
	l := lottery{numbers: slices.Sorted(maps.Keys(s))}
	total := 0.0
	for _, number := range l.numbers {
		total += s[number]
		l.upTo = append(l.upTo, total)
	}
	return l
}

func (l lottery) draw(random *rand.Rand) int {
	// The ticket lies in (0, total], so a share of 0 never wins.
	ticket := (1 - random.Float64()) * l.upTo[len(l.upTo)-1]
	i, _ := slices.BinarySearch(l.upTo, ticket)
	return l.numbers[i]
}

// zipf draws a rank k from 1 to n with weight k^-s. Unlike rand.Zipf it takes
// any s from 0 up, and another n at each call.
//
// It draws a point under the curve x^-s. The curve is convex, so the area
// within half a unit of k is at least k^-s, and the excess is rejected.
func zipf(random *rand.Rand, s float64, n int) int {
	area, inverse := math.Log, math.Exp
	if s != 1 {
		area = func(x float64) float64 { return math.Pow(x, 1-s) / (1 - s) }
		inverse = func(a float64) float64 { return math.Pow(a*(1-s), 1/(1-s)) }
	}
	low, high := area(1.5)-1, area(float64(n)+0.5)
	for {
		a := low + random.Float64()*(high-low)
		k := min(max(math.Round(inverse(a)), 1), float64(n))
		if k == 1 || a >= area(k+0.5)-math.Pow(k, -s) {
			return int(k)
		}
	}
}

const (
	// lateShare is the share of an open revisit's requests that are proposals.
	lateShare = 0.2
	// longestStride limits how many of the earlier run's slots are skipped between two requests. Each takes a
	// microsecond to plan, and too many would make the generator late.
	longestStride = 100
)

// revisit turns w, which an earlier run took to its end, into a later visit to
// that run's slots. The earlier plan says what each was decided, so the visit
// needs no record of the run, however many slots it had.
//
// At rate 0 the visit reads every slot once. At any other it is an open loop of
// reads and late proposals, each on another slot, from the oldest on.
func (w *Workload) revisit(rate float64) error {
	first := w.Phases[0]
	if w.Clients == 0 || w.Slots == 0 || len(first.Racers) > 0 || first.ReproposalsPerSlot > 0 {
		return errors.New(`only a closed loop with a number of "slots" and no rivals can be revisited, such as fill`)
	}
	earlier := *w
	earlier.Phases = slices.Clone(w.Phases)
	w.earlier, w.Name = &earlier, w.Name+"-revisited"
	w.Phases = []Phase{{Seconds: first.Seconds, Rate: rate}}
	if rate != 0 {
		w.Clients = 0
	}
	return nil
}

// Revisits reports whether the workload is a later visit to an earlier run's slots.
func (w *Workload) Revisits() bool { return w.earlier != nil }

// revisitSlot plans a request on the next of the earlier run's slots.
func (p *Plan) revisitSlot() {
	ph, stride := p.phase(), 1
	if ph.Rate > 0 {
		stride = int(min(max(1, float64(p.workload.Slots)/(ph.Rate*ph.Seconds)), longestStride))
	}
	var old Request
	for goal := min(p.slots+stride, p.workload.Slots); p.slots < goal; {
		if old, _ = p.earlier.Next(); old.Kind == First {
			p.slots++
		}
	}
	r := Request{At: p.now, Kind: Read, Slot: old.Slot, Region: old.Region, Decided: old.Value}
	if ph.Rate > 0 && p.random.Float64() < lateShare {
		r.Kind, r.Value = Late, p.value()
	}
	p.add(r)
}
