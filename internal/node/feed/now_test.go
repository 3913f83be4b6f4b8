package feed

import (
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/verdict-project/verdict/internal/store"
)

func TestNowIsNotWhereAStuckHubStands(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := oneVote{resolve: func(string) (Listing, error) { return Listing{}, errors.New("unavailable") }}
		f := c.start(t)
		var lineage atomic.Uint64
		lineage.Store(1)
		f.mesh.RPC.Handle(topicSubscribe, func([]byte) ([]byte, error) { return store.Bookmark{Lineage: lineage.Load()}.Append(nil), nil })
		other := f.join("payroll/")
		defer f.leave(other)
		other.restart()
		time.Sleep(time.Minute)
		lineage.Store(2)
		time.Sleep(time.Minute)
		end := time.Now().Add(3 * time.Second)
		for _, u := range watchUntil(t, f, Query{Prefix: "shard/", FromNow: true}, func(Update) bool { return time.Now().After(end) }) {
			if at, err := decodeCursor(c.Map(), "shard/", u.Cursor); err != nil || at.since[0].bookmarks[1].Lineage != 2 {
				t.Fatalf("got the cursor %+v from two minutes ago, and %v", at, err)
			}
		}
	})
}
