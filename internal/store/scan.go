package store

import (
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"github.com/verdict-project/verdict/internal/core/replica"
)

// Scan shows visit the records whose slots have the prefix and sort after the
// given slot, in order, until it returns false. They include all that was
// committed before the call.
func (g *Group) Scan(prefix, after string, visit func(replica.Entry) bool) error {
	first := recordKey(nil, g.id, max(prefix, after+"\x00"))
	return g.store.use(func() error {
		return g.store.iterate(groupBounds(recordSpace, g.id), func(it *pebble.Iterator) error {
			for ok := it.SeekGE(first); ok; ok = it.Next() {
				slot := slotOf(it.Key())
				record, err := decodeRecord(it.Value())
				if err != nil || !strings.HasPrefix(slot, prefix) || !visit(replica.Entry{Slot: slot, Record: record}) {
					return err
				}
			}
			return nil
		})
	})
}
