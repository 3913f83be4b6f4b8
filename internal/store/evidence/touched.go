package evidence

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

// logsWereRestored also holds after a chmod of the logs that changed nothing and was not recorded. The progress file cannot
// tell the two apart: a loss of power may have taken it back to the backup's, so that a restore leaves it alone.
func (was description) logsWereRestored(now description) bool {
	return len(was.touchedLogs(now.Logs)) > 0 && now.File.Changed == was.File.Changed // chmod -R changes that too
}

// Sighting is what can change about the files of a running store.
type Sighting struct {
	logs    [2]fileFacts
	devices []string
}

// Look goes by path, and may wait for a device. It may run beside any other method.
func (id *Identity) Look() (seen Sighting) {
	for i, name := range id.logs {
		path := id.fs.PathJoin(id.path, name)
		if info, err := id.fs.Stat(path); err == nil { // or else it is not accepted
			seen.logs[i] = factsOf(path, info)
		}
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
	if otherDevices(d.Devices, seen.devices) {
		d.Devices = seen.devices
	} else if len(d.touchedLogs(seen.logs)) == 0 && d.Logs[0].Access == seen.logs[0].Access && d.Logs[1].Access == seen.logs[1].Access {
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
