package store

import (
	"slices"
	"strconv"
	"strings"

	"github.com/verdict-project/verdict/internal/store/failstop"
)

// A database of format 4 is a valid one of format 5. Its headers and records say by their first bytes that they are
// old, and are read by replica/format4.go and paxos/format4.go. No record is rewritten, so every digest, sketch and
// cursor stays true, and replicas that are converted at different times still hold equal bytes.
//
// Conversion is therefore a rename, which keeps the older releases out. The files keep their identity, so the store
// is judged as it would have been before.

const format4Prefix = "store-v4-"

// format4Name returns what this node's live database was called in format 4.
func (d *directory) format4Name() string {
	return format4Prefix + strings.TrimPrefix(d.name, "store-v"+strconv.Itoa(FormatVersion)+"-")
}

// convert renames this node's databases of format 4, damaged ones too. The caller holds the directory's lock.
// After a crash, the next call renames the rest.
func (d *directory) convert() error {
	names, err := d.fs.List(d.path)
	if err != nil {
		return failstop.ExplainUnreadable(err)
	}
	slices.Sort(names)
	for _, name := range names {
		role, old := strings.CutSuffix(name, d.format4Name())
		if !old || !databaseName.MatchString(name) {
			continue
		}
		to := d.fs.PathJoin(d.path, role+d.name)
		if slices.Contains(names, role+d.name) {
			// A backup from before the upgrade was unpacked here. The converted database is the later of the two.
			found, err := d.survey()
			if err != nil {
				return err
			}
			to = d.damaged(found.lastDamaged + 1)
			d.log.Warn("setting aside data of format 4 that lies beside its conversion; remove it", "to", to)
		} else {
			d.log.Info("converting data of format 4; earlier releases can no longer open it", "to", to)
		}
		if err := d.rename(d.fs.PathJoin(d.path, name), to); err != nil {
			return err
		}
	}
	return nil
}
