package local

import (
	"fmt"
	"slices"

	"github.com/verdict-project/verdict/check"
)

// validateEndings requires that each ending and lemma can be played. A step finds one by its name, so
// of two with one name the second never would be.
func validateEndings(system *check.System) error {
	var steps []check.Step
	unknown := func(id int) bool { return id < 0 || id >= len(system.Nodes) }
	for _, ending := range system.Endings {
		if ending.Name == "" || ending.Play == nil || slices.ContainsFunc(ending.Nodes, unknown) {
			return fmt.Errorf("the ending %q needs a Name, a Play, and only Nodes that exist", ending.Name)
		}
		steps = append(steps, ending.Step())
	}
	for _, lemma := range system.Argument.Lemmas {
		if lemma.Name == "" || lemma.Check == nil || system.Argument.Node == nil || system.Argument.Message == nil {
			return fmt.Errorf("the lemma %q needs a Name and a Check, and its Argument a Node and a Message", lemma.Name)
		}
		steps = append(steps, lemma.Step())
	}
	for i, step := range steps {
		if slices.Contains(steps[:i], step) {
			return fmt.Errorf("two endings or lemmas are both called %q; give each a name of its own", step.Action)
		}
	}
	return nil
}
