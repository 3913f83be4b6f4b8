package ladder

import (
	"fmt"
	"slices"

	"github.com/verdict-project/verdict/internal/model"
)

// A bug often needs one fault, one kind of request, and one size of group: two replies are a majority of three but not of five,
// so only there does a read wait for a second reply while an epoch changes. Pairs of settings do not cover such a triple,
// and a rung that is narrowed to one reader covers less than its settings suggest. So the grid has a rung for every fault with
// every kind of request at both sizes. Any node may read, and replicas are set as a server sets them.

// requests is a set of the grid's columns.
type requests uint8

const (
	read requests = 1 << iota
	slowRead
	rival
	retry
	export
	twoSlots

	// withOneSlot is all that a proof by cases can end in a second or two.
	withOneSlot = twoSlots - 1
)

// columns has the settings of each kind of request.
var columns = []struct {
	requests
	settings string
}{
	{read, "proposers=1 reads=1 prompt no-joins"},
	{slowRead, "proposers=1 reads=1 no-joins"}, // writes wait for a flush
	{rival, "proposers=2 anywhere prompt no-joins"},
	{retry, "proposers=1 retries=1 cancels=1 twins prompt"},
	{export, "proposers=1 export prompt no-joins"},
	{twoSlots, "proposers=1 slots=2 reads=1 no-joins"},
}

// rows has a row for each fault, with the columns that are proved at three replicas and at five. The others are sampled.
// A new fault needs only its settings. Then try its cells with --cases, and mark those that take under two seconds of processor time.
var rows = []struct {
	fault       kind
	three, five requests
}{
	{"", withOneSlot, withOneSlot},
	{"crashes=1", withOneSlot, withOneSlot &^ rival},
	{"read-errors=1", withOneSlot, withOneSlot &^ rival},
	{"move", withOneSlot, read | retry},
	{"reboots=1", withOneSlot, read | retry | export},
	{"disk-losses=1", read | retry | export, 0},
	{"put-back=1", read | retry | export, 0},
	{"rehome", withOneSlot, read | retry | export},
	{"stand-ins=1", withOneSlot, read | retry | export},
	{"repairs=1", withOneSlot, withOneSlot &^ rival},
	{"renewal crashes=1", withOneSlot, 0},
	{"forming", withOneSlot, 0},
	{"steps move", read | retry | export, 0},
	{"copies=1", withOneSlot &^ rival, 0},
	{"spares=1", 0, 0},
	{"parks=1", read | retry | export, 0},
	{"lost=1", withOneSlot, withOneSlot &^ rival},
	{"vouches reboots=1", withOneSlot &^ rival, 0},
	{"trusted reboots=1", withOneSlot, retry | export},
	{"recovery", withOneSlot &^ slowRead, read | retry | export},
	{"retire", withOneSlot, withOneSlot},
	{"seal", export, 0},
}

// gridSamples is for a cell of three replicas. One of five, whose runs are slower, gets half as many.
const gridSamples = 4000

// grid returns the cells that are proved, and those that are sampled.
func grid() (proved, sampled []rung) {
	for _, column := range columns {
		for _, row := range rows {
			for i, provable := range []requests{row.three, row.five} {
				s, err := model.Parse(fmt.Sprintf("replicas=%d %s %s reticent", 3+2*i, column.settings, row.fault))
				switch samples := int64(gridSamples >> i); {
				case err != nil:
					panic(fmt.Sprintf("ladder: the grid has no %q with %q: %v", row.fault, column.settings, err))
				case provable&column.requests != 0:
					proved = append(proved, rung{Scenario: s, byCases: true})
				case column.requests == read: // the quickest to show a lost decision, and so worth most
					sampled = slices.Concat(sampled, rungs(5*samples, []Scenario{s}))
				default:
					sampled = slices.Concat(sampled, rungs(samples, []Scenario{s}))
				}
			}
		}
	}
	return proved, sampled
}

// servedCells sample every fault beside runs, which is how a server sends nearly all requests. At five replicas the home is the last
// seat, and has a rival.
func servedCells() (sampled []rung) {
	for _, row := range rows {
		for i, settings := range []string{"replicas=3 proposers=1", "replicas=5 proposers=2"} {
			s, ok := mix(settings+" reads=1 runs no-joins reticent", row.fault)
			if !ok {
				panic(fmt.Sprintf("ladder: the grid has no %q in runs", row.fault))
			}
			s.LastHome, s.Renewal = s.Replicas == 5 && !s.Rehome, s.Renewal || s.Recovery // or its home would have no ballot for a run
			sampled = append(sampled, rungs(gridSamples>>(1+2*i), []Scenario{s})...)
		}
	}
	return sampled
}
