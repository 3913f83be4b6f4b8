package feed

import (
	"encoding/base64"
	"errors"
	"hash/crc32"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/wire"
)

// A cursor is written as bookmarks that hold for every group, later ones that hold up to a position, and that position.
// Release 0.2.0 knew no more. Today's cursors leave the later bookmarks empty, and have their details in place of the position's
// slot. So a node of either release skips nothing with a cursor of the other, as a watcher needs during an upgrade.
const (
	cursorFormat = 1
	detailsMark  = "\xff" // which begins no slot's name

	// A written cursor has usualStamps at most, or maxStamps if groups have stopped at different times, and maxParts. It
	// may therefore stand for less than the watcher has.
	usualStamps, maxStamps, maxParts = 4, 8, 16
)

var (
	errDamagedCursor = errors.New("the cursor is damaged, or is not one that a feed has given")
	errOtherCluster  = errors.New("the cursor is of another cluster, or from before a recovery; watch without it, from the beginning")
	errOtherPrefix   = errors.New("the cursor is of another prefix; each prefix needs a cursor of its own")
)

// encode names the cluster and the prefix, since a cursor of another would skip decisions. A cursor grants no right, and
// so needs no signature.
func (c *cursor) encode(layout *topology.Map, prefix string) string {
	stamps, details := thin(c.stamps()), []byte(nil)
	if len(stamps) > 1 || len(c.parts) > 0 || c.next < c.groups() {
		details = c.appendDetails([]byte(detailsMark), stamps)
	}
	b := wire.AppendWord(wire.AppendWord(nil, xxhash.Sum64(layout.Cluster[:])), xxhash.Sum64String(prefix))
	b = wire.AppendString(wire.AppendUint(bookmarks{}.append(stamps[0].append(b)), 0), string(details))
	b = wire.AppendUint(b, uint64(c.waited))
	return base64.RawURLEncoding.EncodeToString(append(wire.AppendUint([]byte{cursorFormat}, uint64(crc32.ChecksumIEEE(b))), b...))
}

// thin returns the stamps to write. The groups of any other get the next older one, which only has some decisions given again.
// It keeps the first stamp of each recent lap, so that every lap gains on the one before.
func thin(stamps []*stamp) []*stamp {
	for i := len(stamps) - 2; i > 0 && len(stamps) > usualStamps; i-- {
		if stamps[i].lap == stamps[i-1].lap {
			stamps = slices.Delete(stamps, i, i+1)
		}
	}
	if len(stamps) > maxStamps {
		return slices.Delete(stamps, maxStamps-usualStamps, len(stamps)-usualStamps)
	}
	return stamps
}

func (c *cursor) appendDetails(b []byte, stamps []*stamp) []byte {
	b = wire.AppendUint(wire.AppendUint(b, uint64(stamps[0].at)), uint64(len(stamps)-1))
	for i, s := range stamps[1:] {
		b = wire.AppendUint(wire.AppendBool(s.append(b), s.lap != stamps[i].lap), uint64(s.at))
	}
	b = wire.AppendUint(wire.AppendBool(b, c.lap != stamps[len(stamps)-1].lap), uint64(c.next))
	indexOf := func(s *stamp) (i uint64) {
		for s != nil && int(i)+1 < len(stamps) && stamps[i+1].order <= s.order {
			i++
		}
		return i
	}
	for rest := c.since; len(rest) > 0; {
		index, run := indexOf(rest[0]), 1
		for run < len(rest) && (rest[run] == rest[0] || indexOf(rest[run]) == index) {
			run++
		}
		b, rest = wire.AppendUint(b, uint64(run-1)*maxStamps+index), rest[run:]
	}
	groups := slices.Sorted(maps.Keys(c.parts))
	turn, _ := slices.BinarySearch(groups, c.next)
	groups = slices.Concat(groups[turn:], groups[:turn])
	for _, group := range groups[:min(len(groups), maxParts)] {
		p := c.parts[group]
		b = wire.AppendUint(wire.AppendString(wire.AppendUint(wire.AppendUint(b, uint64(group)), indexOf(p.stamp)), p.after), p.tries)
	}
	return b
}

// readDetails adds to a new cursor what appendDetails wrote.
func (c *cursor) readDetails(details string) error {
	r, stamps, groups := wire.NewReader([]byte(details)), c.stamps(), uint64(c.groups())
	stamps[0].at = int64(r.Uint())
	for range r.UpTo(maxStamps - 1) {
		marks := readBookmarks(&r)
		c.lap += int(r.UpTo(1))
		stamps = append(stamps, &stamp{marks, len(stamps), c.lap, int64(r.Uint())})
	}
	c.lap += int(r.UpTo(1))
	c.next, c.since = uint32(r.UpTo(groups)), c.since[:0]
	for left := groups; left > 0; left = groups - uint64(len(c.since)) {
		run := r.UpTo(left*maxStamps - 1)
		if int(run%maxStamps) >= len(stamps) {
			return errDamagedCursor
		}
		c.since = append(c.since, slices.Repeat([]*stamp{stamps[run%maxStamps]}, int(run/maxStamps)+1)...)
	}
	for r.Len() > 0 {
		group, p := uint32(r.UpTo(groups-1)), part{stamps[r.UpTo(uint64(len(stamps)-1))], r.Text(), r.UpTo(maxTries)}
		if p.after == "" {
			p.stamp = nil
		}
		c.parts[group] = p
	}
	return r.Finish()
}

func decodeCursor(layout *topology.Map, prefix, text string) (c cursor, err error) {
	if text == "" {
		return newCursor(layout, nil), nil
	}
	b, err := base64.RawURLEncoding.DecodeString(text)
	r := wire.NewReader(b)
	if format, sum := r.Uint(), r.Uint32(); err != nil || format != cursorFormat || sum != crc32.ChecksumIEEE(b[len(b)-r.Len():]) {
		return c, errDamagedCursor
	}
	cluster, of := r.Word(), r.Word()
	c = newCursor(layout, readBookmarks(&r))
	ahead, at := &stamp{readBookmarks(&r), 1, 1, 0}, position{r.Uint32(), r.Text()}
	c.waited = time.Duration(min(r.Uint(), uint64(scanPatience)))
	switch details, detailed := strings.CutPrefix(at.after, detailsMark); {
	case r.Finish() != nil:
		return c, errDamagedCursor
	case cluster != xxhash.Sum64(layout.Cluster[:]):
		return c, errOtherCluster
	case of != xxhash.Sum64String(prefix):
		return c, errOtherPrefix
	case at.group >= c.groups() || detailed && c.readDetails(details) != nil:
		return c, errDamagedCursor
	case !detailed && at != position{}:
		for group := range at.group {
			c.reach(position{group: group}, ahead)
		}
		if c.lap, c.next = ahead.lap, at.group; at.after != "" {
			c.reach(at, ahead)
		}
	}
	return c, nil
}

// WithoutNames returns a cursor of the whole cluster that holds no slot's name. A group that was half given is then begun again.
func WithoutNames(layout *topology.Map, text string) (string, error) {
	c, err := decodeCursor(layout, "", text)
	if err != nil || len(c.parts) == 0 {
		return text, err
	}
	clear(c.parts)
	return c.encode(layout, ""), nil
}
