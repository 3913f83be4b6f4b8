package feed

import (
	"encoding/base64"
	"errors"
	"hash/crc32"
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/store"
)

// bookmarks has a bookmark for some nodes, by their ids. It is never changed.
type bookmarks map[uint32]store.Bookmark

func (marks bookmarks) append(b []byte) []byte {
	b = wire.AppendUint(b, uint64(len(marks)))
	for _, id := range slices.Sorted(maps.Keys(marks)) {
		b = marks[id].Append(wire.AppendUint(b, uint64(id)))
	}
	return b
}

func readBookmarks(r *wire.Reader) bookmarks {
	marks := bookmarks{}
	for range r.Count() {
		id := r.Uint32()
		marks[id] = store.ReadBookmark(r)
	}
	return marks
}

// over returns the bookmarks, with the older ones for the members that they lack.
func (marks bookmarks) over(older bookmarks, layout *topology.Map) bookmarks {
	if len(marks) >= len(layout.Nodes) {
		return marks
	}
	both := maps.Clone(marks)
	for id, mark := range older {
		if _, member := layout.Node(id); member && both[id] == (store.Bookmark{}) {
			both[id] = mark
		}
	}
	return both
}

// cursor says what a watcher has been given. The zero cursor is the beginning.
//
// In every group, the watcher has all that was chosen before some moment after the bookmarks behind. It catches up one
// group after another, and so may have more: the bookmarks ahead hold for the groups before at.group, and for that
// group's slots up to at.after.
type cursor struct {
	behind, ahead bookmarks
	at            position
	// waited is how much of scanPatience it has used. A client that leaves each node that waits would otherwise wait for ever.
	waited time.Duration
}

// position is a place in the order of groups and slots.
type position struct {
	group uint32
	after string
}

// encode names the cluster and the prefix, since a cursor of another would skip decisions. A cursor grants no right, and
// so needs no signature.
func (c cursor) encode(layout *topology.Map, prefix string) string {
	b := wire.AppendWord(wire.AppendWord(nil, xxhash.Sum64(layout.Cluster[:])), xxhash.Sum64String(prefix))
	b = wire.AppendString(wire.AppendUint(c.ahead.append(c.behind.append(b)), uint64(c.at.group)), c.at.after)
	b = wire.AppendUint(b, uint64(c.waited))
	return base64.RawURLEncoding.EncodeToString(append(wire.AppendUint([]byte{cursorFormat}, uint64(crc32.ChecksumIEEE(b))), b...))
}

const cursorFormat = 1

var (
	errDamagedCursor = errors.New("the cursor is damaged, or is not one that a feed has given")
	errOtherCluster  = errors.New("the cursor is of another cluster, or from before a recovery; watch without it, from the beginning")
	errOtherPrefix   = errors.New("the cursor is of another prefix; each prefix needs a cursor of its own")
)

func decodeCursor(layout *topology.Map, prefix, text string) (c cursor, err error) {
	if text == "" {
		return c, nil
	}
	b, err := base64.RawURLEncoding.DecodeString(text)
	r := wire.NewReader(b)
	if format, sum := r.Uint(), r.Uint32(); err != nil || format != cursorFormat || sum != crc32.ChecksumIEEE(b[len(b)-r.Len():]) {
		return c, errDamagedCursor
	}
	cluster, of := r.Word(), r.Word()
	c = cursor{behind: readBookmarks(&r), ahead: readBookmarks(&r), at: position{r.Uint32(), r.Text()}, waited: time.Duration(min(r.Uint(), uint64(scanPatience)))}
	switch {
	case r.Finish() != nil:
		return c, errDamagedCursor
	case cluster != xxhash.Sum64(layout.Cluster[:]):
		return c, errOtherCluster
	case of != xxhash.Sum64String(prefix):
		return c, errOtherPrefix
	case int(c.at.group) >= len(layout.Groups):
		return c, errDamagedCursor
	}
	return c, nil
}
