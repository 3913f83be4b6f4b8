package evidence

import "slices"

// Two signs of a copy can also befall the original: its logs are touched, or the disks beneath it are replaced. One job
// does that to every node, so a mistake would stop the cluster. A running store knows its files to be the original, and
// records what has happened to them (Look, Accept). That record is a commit, which a start reads only if it has all before it.

// touched reports whether a file last changed by something other than a write, which leaves the two times equal. That may
// be a restore that set its times, or else a chmod, a chown or the removal of a hard link.
func (f fileFacts) touched() bool { return f.Changed != f.Modified }

// touchedLogs returns the logs that have been touched since the record, with no new owner or mode to explain it.
func (was description) touchedLogs(logs [2]fileFacts) (touched []fileFacts) {
	for i, log := range logs {
		if then := was.Logs[i]; then.Inode != 0 && log.Access == then.Access && log.Changed != then.Changed && log.touched() {
			touched = append(touched, log)
		}
	}
	return touched
}

// logsLookRestored is for a restore that truncates nothing and sets the logs' times. It also holds for
// a chmod of the logs that changed nothing and was not recorded, which leaves the same traces.
func (was description) logsLookRestored(now description) bool {
	for i, found := range now.TruncationMarks {
		if was.TruncationMarks[i] == unknownMark && was.TruncationMarks[1-i].isLaid() && found.isLaid() {
			now.Logs[i] = was.Logs[i] // the store touched it by laying a truncation mark, and crashed before it could record that
		}
	}
	allTouched := now.File.Changed != was.File.Changed // as by chmod -R
	return len(was.touchedLogs(now.Logs)) > 0 && !allTouched
}

// progressSpeaksForLogs reports whether the progress file would have shown older logs. It would not if it was restored too,
// or if a loss of power has taken it back to the backup's. A volume that is torn from a running machine takes it back as well.
// That is left to the rollback counter, and to the truncation marks in case that is restored too.
func (was description) progressSpeaksForLogs(now description) bool {
	return was.Boot != "" && was.Boot == now.Boot && !now.Progress.touched() && slices.ContainsFunc(was.TruncationMarks[:], truncationMark.isLaid)
}

// Sighting is what can change about the files of a running store.
type Sighting struct {
	logs            [2]fileFacts
	truncationMarks [2]truncationMark
	holes           [2]bool
	devices         []string
}

// Look goes by path, and may wait for a device. It may run beside any other method.
func (id *Identity) Look() (seen Sighting) {
	for i := range id.logs {
		path := id.logPath(i)
		if info, err := id.fs.Stat(path); err == nil { // or else it is not accepted
			seen.logs[i] = factsOf(path, info)
		}
		seen.truncationMarks[i], _ = truncationMarkOf(path, firstMark) // Accept asks again
		seen.holes[i], _ = hasHole(path)                               // an error only has the hole ignored until the next look
	}
	seen.devices = devicesOf(id.path)
	return seen
}

// Accept reports whether the next start could take what was seen for a copy. If so, the next commit records it.
// So it does a log's new owner or mode, which would otherwise excuse a later restore.
//
// A disk that joins a mirror is not recorded until the earlier ones have left. So it stays a copy if it is split off again.
func (id *Identity) Accept(seen Sighting) bool {
	d := id.recorded
	if id.number == 0 || !d.Logs[0].sameFile(seen.logs[0]) || !d.Logs[1].sameFile(seen.logs[1]) {
		return false
	}
	if seen.truncationMarks != d.TruncationMarks {
		d.TruncationMarks = id.layTruncationMarks()
		for i := range seen.logs { // on Btrfs, that touches them
			if log, err := id.factsAbout(id.logPath(i)); err == nil && log.sameFile(seen.logs[i]) {
				seen.logs[i] = log
			}
		}
	}
	if d.Holes = seen.holes; id.closing {
		d.Holes = [2]bool{}
	}
	if otherDevices(d.Devices, seen.devices) {
		d.Devices = seen.devices
	} else if d.TruncationMarks == id.recorded.TruncationMarks && d.Holes == id.recorded.Holes && len(d.touchedLogs(seen.logs)) == 0 && d.Logs[0].Access == seen.logs[0].Access && d.Logs[1].Access == seen.logs[1].Access {
		return false
	}
	d.Logs = seen.logs
	return id.setRecord(d) == nil
}

// Refilled returns those of Files that were emptied and are empty no longer, as the progress file is after the next commit.
// The space that was reserved for them is gone, which the next start would take for a restore.
func (id *Identity) Refilled() (paths []string) {
	then := [...]fileFacts{id.recorded.File, id.recorded.Progress}
	for i, path := range id.Files() {
		info, err := id.fs.Stat(path)
		if err != nil {
			continue // that shows nothing
		}
		if now := factsOf(path, info); then[i].Reserved && !now.Reserved && now.Modified != 0 && now.Modified != then[i].Modified {
			paths = append(paths, path)
		} else if !now.Reserved {
			break // a file system that drops reserves drops both
		}
	}
	return paths
}
