package ladder

import (
	"slices"
	"strings"

	"github.com/verdict-project/verdict/internal/model"
)

// The ladder ends by sampling each pair of kinds that no earlier rung has. So a kind that is added here meets
// all the others, whatever happens to the rungs that are picked by hand.

// kind is a setting of a scenario, followed by the settings without which it would do nothing.
type kind string

var (
	// faults are what happens to a group's machines, members and spans. Every two get a small scenario of their own.
	faults = []kind{
		"seal retries=1", "retire", "read-errors=1", "parks=1", "crashes=1", "reboots=1", "disk-losses=1", "spares=1", "copies=1", "lost=1",
		"move", "rehome", "stand-ins=2",
	}
	// otherKinds meet the faults, and each other, several to a scenario.
	otherKinds = []kind{
		"later-losses=1 disk-losses=1", "all-emptied", "recovery", "forming", "steps move", "tables paged", "vouches reboots=1",
		"trusted reboots=1", "renewal crashes=1", "repairs=1", "export", "paged", "slots=2", "hurried", "replicas=5", "proposers=3",
		"twins", "anywhere", "cancels=1", "retries=1", "reads=1",
	}
)

const (
	// The least in which a lost decision shows, and the same with a rival.
	oneProposer  = "replicas=3 proposers=1 reads=1 no-joins reticent"
	twoProposers = "replicas=3 proposers=2 reads=1 no-joins reticent"

	// mostExtras keeps a scenario so small that its runs repeat states, on which sampling lives.
	mostExtras = 2
	// mostBudgets is as many as a search can count.
	mostBudgets = 10
)

// withEveryPair adds rungs until every two kinds have met, and each has met progress, as far as the model allows.
func withEveryPair(ladder []rung) []rung {
	// Two faults get their scenario even if they have met in another, which may be narrowed to a few of its runs.
	ladder = slices.Concat(ladder, part(2, narrow(pairSamples, meetings{}.arrange(oneProposer, faults, faults, 0))))
	met := meetings{}
	for _, r := range ladder {
		if !r.extra {
			met.note(r.Scenario)
		}
	}
	all := slices.Concat(faults, otherKinds)
	return slices.Concat(ladder,
		rungs(pairCalms/2, met.arrange(oneProposer, []kind{"progress"}, all, 0)),
		part(4, narrow(pairSamples/10, met.arrange(twoProposers, all, all, mostExtras))),
	)
}

// meetings holds the pairs of settings that some scenario has together, by their names.
type meetings map[[2]string]bool

// nameOf leaves out a setting's count, unless that is the size of the scenario.
func nameOf(setting string) string {
	if name, _, _ := strings.Cut(setting, "="); name != "replicas" && name != "proposers" {
		return name
	}
	return setting
}

func (k kind) name() string { return nameOf(strings.Fields(string(k))[0]) }

// news returns the pairs of s that have not met.
func (met meetings) news(s Scenario) (pairs [][2]string) {
	settings := strings.Fields(s.String())
	for _, a := range settings {
		for _, b := range settings {
			if pair := [2]string{nameOf(a), nameOf(b)}; !met[pair] {
				pairs = append(pairs, pair)
			}
		}
	}
	return pairs
}

func (met meetings) note(s Scenario) {
	for _, pair := range met.news(s) {
		met[pair] = true
	}
}

// arrange returns scenarios in which each of these meets each of those. To each it adds as many extras as given, those that bring most news.
func (met meetings) arrange(base string, these, those []kind, extras int) (scenarios []Scenario) {
	for _, a := range these {
		for _, b := range those {
			best, ok := smallestWith(base, a, b)
			if !ok || a == b || met[[2]string{a.name(), b.name()}] {
				continue
			}
			for range extras {
				before := best.String()
				for _, k := range those {
					if s, ok := mix(before, k); ok && len(met.news(s)) > len(met.news(best)) {
						best = s
					}
				}
			}
			met.note(best)
			scenarios = append(scenarios, best)
		}
	}
	return scenarios
}

// smallestWith returns a scenario with both kinds, if the model has one. Some two go together only beside a third setting.
func smallestWith(base string, a, b kind) (Scenario, bool) {
	for _, third := range []kind{"", "wipes", "move", "disk-losses=1 wipes", "replicas=5"} {
		if s, ok := mix(base, a+" "+b+" "+third); ok {
			return s, true
		}
	}
	return Scenario{}, false
}

// mix adds a kind to the scenario of that name. Writes wait for a flush only where that is the kind.
func mix(name string, k kind) (Scenario, bool) {
	s, err := model.Parse(name + " " + string(k))
	s.Prompt = !s.Hurried
	return s, err == nil && len(s.Budgets()) <= mostBudgets && (s.Prompt || s.ChangesEpoch())
}
