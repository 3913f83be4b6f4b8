package replica

// Why a group forms only once. Five empty disks look the same whether their group is new, or has decided a million
// slots and lost every disk. So empty disks never form a group by themselves: each needs a permit first.
//
// Every disk gets a random id when it is first used, and an emptied disk gets a new one. "verdict bootstrap" writes
// the id of each node's disk into a record outside those disks. It writes that list once, and gives permits only for
// the disks in it. A replica takes only the permit that names its own disk, and a group forms only in an epoch in which
// every seat is blank and has a permit (catchup.go).
//
// Suppose that a group has formed, and forms again. Both times every seat had a permit, so both times it had the same
// disks. But a founder flushes that it has joined before it says anything else (flush.go), and is never blank again.
// For example, a to e form a group on disks 1 to 5, and come back on disks 6 to 10. A second run of the command, or a late
// request from the first, can only bring the permits for disks 1 to 5, and nobody takes those.
//
// The argument assumes that the record is kept, and that the founders are not all put back, unnoticed, to a
// time before they joined. A permit is not stored, and the command gives none once it has recorded that every group has
// formed. So from then on even such a rollback forms nothing.

// DiskID tells a disk from every other that its node has had. Zero is no id, and gets no permit.
type DiskID uint64

// Permit lets the replica take part in forming its group, if the permit names its disk.
func (r *Replica) Permit(disk DiskID) {
	if disk != 0 && disk == r.diskID && !r.header.Joined {
		r.permitted = true
	}
}

// lacksPermit reports whether this replica keeps its group from forming.
func (r *Replica) lacksPermit() bool { return !r.header.Joined && !r.permitted }

// allPermitted reports whether every seat that has been heard in this epoch has a permit.
func (r *Replica) allPermitted() bool {
	for _, s := range r.sources {
		if s.unpermitted {
			return false
		}
	}
	return !r.lacksPermit()
}

// AwaitsPermit reports whether the replica is blank, has no permit, and has heard of no seat that is not blank.
func (r *Replica) AwaitsPermit() bool {
	for _, s := range r.sources {
		if s.used {
			return false
		}
	}
	return r.lacksPermit() && r.prospects.used == 0 && r.header.Standing != Behind && !r.header.Epoch.changedHands()
}

// Permitted reports whether this process has taken a permit, and has yet to join.
func (r *Replica) Permitted() bool { return r.permitted && !r.header.Joined }
