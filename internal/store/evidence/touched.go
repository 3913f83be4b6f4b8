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

// logsWereRestored tells a restore that skips unchanged files from a chmod of the logs. The restore must put the progress
// file back too, unless a loss of power has already done so. That takes the file back to the last change of logs at most,
// so then only one log differs from the backup, and no commit follows its restore.
func (was description) logsWereRestored(now description) bool {
	logs := was.touchedLogs(now.Logs)
	if len(logs) == 0 || now.File.Changed != was.File.Changed { // as after chmod -R
		return false
	}
	if now.Progress.Inode == 0 || now.Progress.touched() {
		return true
	}
	return len(logs) == 1 && logs[0].Changed >= now.Progress.Changed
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
//
// A disk that joins a mirror is not recorded until the earlier ones have left. So it stays a copy if it is split off again.
func (id *Identity) Accept(seen Sighting) bool {
	d := id.recorded
	if id.number == 0 || !d.Logs[0].sameFile(seen.logs[0]) || !d.Logs[1].sameFile(seen.logs[1]) {
		return false
	}
	if otherDevices(d.Devices, seen.devices) {
		d.Devices = seen.devices
	} else if len(d.touchedLogs(seen.logs)) == 0 {
		return false
	}
	d.Logs = seen.logs
	return id.setRecord(d) == nil
}
