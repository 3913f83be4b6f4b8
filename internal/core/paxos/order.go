package paxos

// Order ranks the seats of a group of the given size for one slot. The first
// is the slot's home, where rival proposals meet; the next stands in for it.
// Entries from size on are zero.
//
// Every ranking is equally likely, so the slots of a dead home spread evenly
// over the other seats. The ranking must never change: nodes of two releases
// have to agree on a slot's home.
func Order(slot string, size int) [MaxSeats]Seat {
	var order [MaxSeats]Seat
	draw := scramble(slot)
	for seat := range size {
		place := draw % uint64(seat+1)
		draw /= uint64(seat + 1)
		order[seat] = order[place]
		order[place] = Seat(seat)
	}
	return order
}

// scramble is FNV-1a with the finaliser of SplitMix64, without which the low
// bits are poor. It is unrelated to the hash that picks the group, or all the
// slots of a group could share one home.
func scramble(slot string) uint64 {
	h := uint64(0xcbf29ce484222325)
	for i := range len(slot) {
		h = (h ^ uint64(slot[i])) * 0x100000001b3
	}
	h = (h ^ h>>30) * 0xbf58476d1ce4e5b9
	h = (h ^ h>>27) * 0x94d049bb133111eb
	return h ^ h>>31
}
