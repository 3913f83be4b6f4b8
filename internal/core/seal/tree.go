package seal

import (
	"cmp"
	"slices"
	"strings"
)

// tree is a radix tree of markers, by the prefixes of their spans. It never changes: an edit copies the path to one node,
// and shares the rest. A node has markers, or else two or more children, so the same markers always make the same tree.
// The empty tree is nil.
type tree struct {
	prefix   string   // begins the prefix of every marker here and below
	edges    string   // the byte that follows prefix in each child, in order
	children []*tree  // one for each edge
	here     []Marker // whose prefix is just that, in order
}

func compareMarkers(a, b Marker) int {
	return cmp.Or(a.Span.compare(b.Span), cmp.Compare(a.Stage, b.Stage))
}

// towards returns the next node on the way to a name, or nil. The way passes every marker whose prefix begins the name.
// It may pass others too, since only one byte of each node is compared.
func (t *tree) towards(name string) *tree {
	if len(name) > len(t.prefix) {
		if i := strings.IndexByte(t.edges, name[len(t.prefix)]); i >= 0 {
			return t.children[i]
		}
	}
	return nil
}

// stage returns the highest stage of the markers that hold a name.
func (t *tree) stage(name string) (stage Stage) {
	for ; t != nil; t = t.towards(name) {
		for i := range t.here {
			if m := &t.here[i]; m.Stage > stage && m.Span.Contains(name) {
				stage = m.Stage
			}
		}
	}
	return stage
}

// stageOf returns the highest stage of the markers that include the whole of a span.
func (t *tree) stageOf(span Span) (stage Stage) {
	for ; t != nil; t = t.towards(span.Prefix) {
		for i := range t.here {
			if m := &t.here[i]; m.Stage > stage && m.Span.Includes(span) {
				stage = m.Stage
			}
		}
	}
	return stage
}

// under returns the markers whose prefixes begin with prefix.
func (t *tree) under(prefix string) *tree {
	for t != nil && !strings.HasPrefix(t.prefix, prefix) {
		t = t.towards(prefix)
	}
	return t
}

// each yields the markers in order, and reports whether it got to the end.
func (t *tree) each(yield func(Marker) bool) bool {
	return t == nil || !slices.ContainsFunc(t.here, func(m Marker) bool { return !yield(m) }) &&
		!slices.ContainsFunc(t.children, func(child *tree) bool { return !child.each(yield) })
}

// appendUncovered appends the markers that another tree does not cover. It passes over the nodes that the two share.
func (t *tree) appendUncovered(list []Marker, other *tree) []Marker {
	if t == nil || other.under(t.prefix) == t {
		return list
	}
	for _, m := range t.here {
		if other.stageOf(m.Span) < m.Stage {
			list = append(list, m)
		}
	}
	for _, child := range t.children {
		list = child.appendUncovered(list, other)
	}
	return list
}

// toggled returns the tree with a marker added, or without it if it was there.
func (t *tree) toggled(m Marker) *tree {
	prefix := m.Span.Prefix
	if t == nil {
		return &tree{prefix: prefix, here: []Marker{m}}
	}
	shared, n := 0, *t
	for shared < min(len(prefix), len(t.prefix)) && prefix[shared] == t.prefix[shared] {
		shared++
	}
	if shared < len(t.prefix) {
		n = tree{prefix: prefix[:shared], edges: t.prefix[shared : shared+1], children: []*tree{t}}
	}
	if shared == len(prefix) {
		i, found := slices.BinarySearchFunc(n.here, m, compareMarkers)
		n.here = spliced(n.here, i, found, m)
	} else {
		i, found := slices.BinarySearch([]byte(n.edges), prefix[shared])
		if child := n.towards(prefix).toggled(m); found && child != nil {
			n.children = slices.Clone(n.children)
			n.children[i] = child
		} else {
			n.edges, n.children = string(spliced([]byte(n.edges), i, found, prefix[shared])), spliced(n.children, i, found, child)
		}
	}
	switch {
	case len(n.here) > 0 || len(n.children) > 1:
		return &n
	case len(n.children) == 1:
		return n.children[0]
	}
	return nil
}

// spliced returns a copy of a list, without its element i if remove is set, and otherwise with one inserted there.
func spliced[T any](list []T, i int, remove bool, inserted T) []T {
	if remove {
		return slices.Concat(list[:i], list[i+1:])
	}
	return slices.Concat(list[:i], []T{inserted}, list[i:])
}
