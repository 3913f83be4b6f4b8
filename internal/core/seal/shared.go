package seal

import "slices"

// The replicas of a node hold nearly the same markers. This file lets their store keep each branch of their trees once.

// Branch is the markers of a set that lie under one prefix. It never changes.
type Branch = tree

// Parts returns all that a branch depends on: the markers at its own prefix, and the branches below. Neither may be changed.
func (t *Branch) Parts() (here []Marker, children []*Branch) { return t.here, t.children }

// Rebuilt returns the same markers, with each branch replaced by the equal one that like gives for it, children first.
// It passes over the branches that s shares with done, a set that has been rebuilt already.
func (s *Markers) Rebuilt(done *Markers, like func(*Branch) *Branch) *Markers {
	if s == nil || s == done {
		return s
	}
	same := *s
	same.root = s.root.rebuilt(done.tree(), like)
	for stage := Closed; stage <= Retired; stage++ {
		same.only[stage] = s.only[stage].Rebuilt(done.part(stage), like)
	}
	return &same
}

func (t *tree) rebuilt(done *tree, like func(*Branch) *Branch) *tree {
	if done = done.under(t.prefix); done == t {
		return t
	}
	same := *t
	same.children = slices.Clone(t.children)
	for i, child := range t.children {
		same.children[i] = child.rebuilt(done, like)
	}
	return like(&same)
}
