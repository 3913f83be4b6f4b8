package runs

// Writing a table again needs room for what it keeps. On a disk without that room, the blocks of its dropped groups are
// first freed where they lie, and then read as zeros. Nothing relies on them: the drop is durable, no older view is left,
// the scrub passes over them, and an erasure that cannot read them writes the table again.

// nextToHollow returns a file with such blocks, if the disk's free bytes are few beside it, or nil.
func (v *View) nextToHollow(free int64) *file {
	if v.set.opts.Hollow == nil {
		return nil
	}
	for f := range v.files() {
		if f.hollowed < len(f.dropped) && 2*f.size >= free && f.views.Load() == 1 {
			return f
		}
	}
	return nil
}

func (f *file) hollow() {
	var parts [][2]int64
	for _, group := range f.dropped {
		start, end := f.section(group)
		if last := len(parts) - 1; last >= 0 && parts[last][1] == start {
			parts[last][1] = end
		} else {
			parts = append(parts, [2]int64{start, end})
		}
	}
	f.hollowed = len(f.dropped)
	if err := f.set.opts.Hollow(f.path(), parts); err != nil {
		f.set.opts.Logger.Warn("cannot free discarded records in place, so that needs room for a table", "table", f.path(), "cause", err)
	}
}
