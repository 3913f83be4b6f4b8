package copying

import (
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/store/cursor"
)

func TestAVoterDoesNotScanASeatThatHasJustBeenRefilled(t *testing.T) {
	g, b, _ := loneVoter(t)
	g.pageFrom(b, replica.PullReply{Changes: replica.Changes{Next: cursor.Cursor{Scanning: true, Width: cursor.None.Width}.Encode()}, Joined: true})
	now := time.Now()
	g.seats[b].differs, g.seats[b].behind = true, now
	if _, found := g.bestSource(now.Add(time.Second)); found {
		t.Error("it scans a second later")
	}
	if seat, found := g.bestSource(now.Add(5 * time.Second)); !found || seat != b {
		t.Error("it never scans")
	}
	g.demanded = now.Add(time.Second)
	if _, found := g.bestSource(now.Add(time.Second)); !found {
		t.Error("it keeps a node waiting that has asked for a full copy")
	}
}
