package datadir

import (
	"fmt"
	"slices"
	"strings"

	"github.com/verdict-project/verdict/internal/store/failstop"
)

// EarlierNames returns what this node's live database was called in earlier formats, the latest first.
func (d *Dir) EarlierNames() (names []string) {
	for _, format := range earlierFormats {
		names = append(names, d.NameIn(format))
	}
	return names
}

// NameIn returns what this node's live database is called in a format.
func (d *Dir) NameIn(format int) string {
	return fmt.Sprintf("store-v%d-%s", format, DatabaseName.FindStringSubmatch(d.Name)[5])
}

// RenameEarlier gives this node's databases of earlier formats their new names, damaged ones too. The caller holds the
// directory's lock. After a crash, the next call renames the rest.
func (d *Dir) RenameEarlier() error {
	names, err := d.FS.List(d.Path)
	if err != nil {
		return failstop.ExplainUnreadable(err)
	}
	slices.Sort(names)
	for _, earlier := range d.EarlierNames() {
		for i, name := range names {
			role, old := strings.CutSuffix(name, earlier)
			if !old || !DatabaseName.MatchString(name) {
				continue
			}
			to := d.FS.PathJoin(d.Path, role+d.Name)
			if slices.Contains(names, role+d.Name) {
				// A backup from before the upgrade was unpacked here. The converted database is the later of the two.
				found, err := d.Survey()
				if err != nil {
					return err
				}
				to = d.Damaged(found.LastDamaged + 1)
				d.Log.Warn("setting aside data of an earlier format that lies beside its conversion; remove it", "to", to)
			} else {
				d.Log.Info("converting data of an earlier format; earlier releases can no longer open it", "to", to)
			}
			if err := d.Rename(d.FS.PathJoin(d.Path, name), to); err != nil {
				return err
			}
			names[i] = d.FS.PathBase(to)
		}
	}
	return nil
}

const blockListSuffix = ".blocks"

// BlockListOf returns the path at which a table of format 4 may have a list of its blocks.
func BlockListOf(table string) string { return strings.TrimSuffix(table, ".sst") + blockListSuffix }
