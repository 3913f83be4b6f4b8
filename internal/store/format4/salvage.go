package format4

import (
	"github.com/verdict-project/verdict/internal/store/frame"
)

// SalvageTable shows add the records that are left of a table, given its list of blocks if there is one. It returns the
// lineages that the table names, and whether every block could be found.
func SalvageTable(table, blockList []byte, add func(group uint32, slot, record []byte)) (lineages []uint64, complete bool) {
	complete = Pebble.ScanTable(table, blockList, func(key, value []byte) {
		addIfRecord(key, value, add)
		if p := new(frame.Position); string(key) == string(PositionSpace) && p.Decode(value) == nil {
			lineages = append(lineages, p.Lineage)
		}
	})
	return lineages, complete
}

// SalvageCommit shows add the records of a commit that has passed its checksum.
func SalvageCommit(batch []byte, add func(group uint32, slot, record []byte)) {
	Pebble.ScanCommit(batch, func(key, value []byte) { addIfRecord(key, value, add) })
}

func addIfRecord(key, value []byte, add func(group uint32, slot, record []byte)) {
	if len(key) >= groupKeyLen && key[0] == RecordSpace {
		add(groupOf(key), key[groupKeyLen:], value)
	}
}
