package silence

// A claim's owner may never have beaten, so its silence begins no sooner than the claim. The time that the claim states is for people: it
// comes from another machine's clock. A node knows only for how long it has itself known of the claim. That is never more than the
// claim's age, so the longest time that any one node reports counts.

// Key stands for a claim that has won its slot.
type Key [16]byte

// sightingBytes is about what a sighting takes.
const sightingBytes = 64

// Sightings is when one node first knew of some claims. Those that it was asked about have room of their own, as watches do in a [Memory].
type Sightings struct{ told, asked generations[Key, Time] }

// NewSightings returns sightings that take up to so many bytes.
func NewSightings(room int) *Sightings {
	return &Sightings{newGenerations[Key, Time](room / 2), newGenerations[Key, Time](room / 2)}
}

// Tell notes that a claim has just won.
func (s *Sightings) Tell(claim Key, now Time) { s.told.put(claim, now, sightingBytes) }

// WasTold reports whether that is remembered.
func (s *Sightings) WasTold(claim Key) bool {
	_, young := s.told.young[claim]
	_, old := s.told.old[claim]
	return young || old
}

// Ask returns a time for which the claim has stood. For an unknown one that begins now.
func (s *Sightings) Ask(claim Key, now Time) Duration {
	first := now
	for _, known := range []map[Key]Time{s.asked.young, s.asked.old, s.told.young, s.told.old} {
		if at, ok := known[claim]; ok {
			first = min(first, at)
		}
	}
	if _, ok := s.asked.young[claim]; !ok {
		s.asked.put(claim, first, sightingBytes)
	}
	return now.Since(first)
}
