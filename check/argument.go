package check

import "slices"

// Argument is why a system should keep its promises. It is optional.
//
// A deep bug breaks a lemma many steps before it breaks a promise. Sampling looks
// at the lemmas after every step, and once one is broken, spends its runs on making
// that worse. If no broken promise comes of it, the outcome is [Doubtful].
type Argument struct {
	// Node and Message return what the lemmas need to know of one. Each is called
	// once for a state or a message, and must not change it.
	Node    func(Node) any
	Message func(Message) any
	// Lemmas are in the order of the argument: the last is nearest to the promises.
	Lemmas []Lemma
}

// Lemma is a claim about every state of the whole system.
type Lemma struct {
	Name string
	// Check says what is wrong, if anything, given what the [Argument] made of each
	// node and of every message sent so far, the oldest step's first. It must be fast.
	Check func(nodes, sent []any) error
}

// Step returns the last step of a run that is to be held against the lemma.
func (l Lemma) Step() Step { return Step{Node: Everyone, Action: "see whether " + l.Name} }

// Judge returns the breach of the lemma, or nil if it holds.
func (l Lemma) Judge(nodes, sent []any) *Violation {
	if err := l.Check(nodes, sent); err != nil {
		return &Violation{Property: "the lemma that " + l.Name, Detail: err.Error()}
	}
	return nil
}

// endings lets a trace end with a look at a lemma.
func (a Argument) endings(others []Ending) []Ending {
	endings := slices.Clip(others)
	for _, lemma := range a.Lemmas {
		endings = append(endings, Ending{Name: lemma.Step().Action, Play: func(run *Run, _ func(string)) *Violation {
			var nodes, sent []any
			for _, node := range run.Nodes {
				nodes = append(nodes, a.Node(node))
			}
			for _, delivery := range run.deliveries {
				sent = append(sent, a.Message(run.sent[delivery]))
			}
			return lemma.Judge(nodes, sent)
		}})
	}
	return endings
}
