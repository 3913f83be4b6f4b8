package store_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/store"
)

// pullRipe copies the ripe records of group 0, and returns the cursor and the entries sent.
func (n *node) pullRipe(source *node, after replica.Cursor) (_ replica.Cursor, sent []replica.Entry) {
	n.t.Helper()
	for range enoughPages {
		page := n.pullWith(n.Group(0).RipeSummary(after, false), source, after, false)
		if after, sent = page.Next, append(sent, page.Entries...); page.End || store.Level(after) {
			return after, sent
		}
	}
	n.t.Fatalf("the copy does not end")
	return "", nil
}

// proposedNow returns decisions whose proposals bear the present time.
func proposedNow(from, to int) (entries []replica.Entry) {
	for i := from; i < to; i++ {
		e := decision(i)
		e.Record.Proposal.At = uint64(time.Now().UnixMilli())
		entries = append(entries, e)
	}
	return entries
}

func votesFor(decisions []replica.Entry) (votes []replica.Entry) {
	for _, e := range decisions {
		e.Record, _ = paxos.Record{}.Accept(paxos.Ballot{Round: 1}, e.Record.Proposal)
		votes = append(votes, e)
	}
	return votes
}

// Each second, far more is on its way than a sketch decodes.
func TestReplicasThatDifferOnlyByWhatIsOnItsWayAreLevelAndKeepTheirCursorsFresh(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const each, seconds = 1000, 10
		source, n := newNode(t), newNode(t)
		var cursor replica.Cursor
		for i := range seconds {
			decisions := proposedNow(i*each, (i+1)*each)
			source.merge(0, decisions...)
			n.merge(0, votesFor(decisions[:each/2])...)
			if cursor = n.pullWith(n.Group(0).RipeSummary(cursor, true), source, cursor, true).Next; !store.Level(cursor) {
				t.Fatalf("after %d s, a probe finds a difference", i)
			}
			n.merge(0, decisions...)
			time.Sleep(time.Second)
		}
		source.merge(0, proposedNow(seconds*each, (seconds+1)*each)...)
		if _, sent := n.pull(source, cursor); sent > 4*each || n.Group(0).Digest() != source.Group(0).Digest() {
			t.Errorf("a copy to the end took %d entries, and left %d records", sent, n.Group(0).Count())
		}
	})
}

func TestWhatWasMissedIsCopiedOnceItIsRipeAndNothingElseIs(t *testing.T) {
	for _, later := range []int{1000, 9000} { // the second is further back than a page searches the log
		synctest.Test(t, func(t *testing.T) {
			source, n := newNode(t), newNode(t)
			source.decide(0, 10)
			cursor, _ := n.pull(source, "")
			decisions := proposedNow(10, 500)
			source.merge(0, decisions...)
			n.merge(0, decisions[100:]...)
			cursor, sent := n.pullRipe(source, cursor)
			if len(sent) != 0 {
				t.Errorf("%d records were sent that may have been on their way", len(sent))
			}
			time.Sleep(store.Ripening)
			source.merge(0, proposedNow(500, 500+later)...)
			if _, sent = n.pullRipe(source, cursor); len(sent) != 100 {
				t.Errorf("100 missed records took %d entries", len(sent))
			}
			n.expectHeld(decisions)
		})
	}
}

func TestADifferenceIsReadFromRecordsThatHaveRipenedOrWereStoredUnripe(t *testing.T) {
	for how, age := range map[string]func(*node){
		"ripened": func(*node) { time.Sleep(time.Minute) },
		"stored":  func(n *node) { n.stop(); n.open() },
	} {
		synctest.Test(t, func(t *testing.T) {
			source, n := newNode(t), newNode(t)
			decisions := proposedNow(0, 1000)
			source.merge(0, decisions...)
			n.merge(0, decisions[100:]...)
			n.pullPage(source, "", true) // which has both sum them
			age(source)
			if _, sent := n.pull(source, ""); sent != 100 {
				t.Errorf("%s: 100 missed records took %d entries", how, sent)
			}
		})
	}
}

func TestASecondSourceIsNotScannedHoweverMuchIsOnItsWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, n := newNode(t), newNode(t)
		source.decide(0, 5000)
		n.decide(0, 5000)
		source.merge(0, proposedNow(5000, 6000)...)
		if _, sent := n.pull(source, ""); sent != 1000 {
			t.Errorf("1000 missed records took %d entries", sent)
		}
	})
}

// The cursor passes a vote that the caller lacks, on the strength of a later change that the rollback undoes.
func TestACursorThatPassedAReplacedRecordIsNotHonouredOnceThatIsBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, n := newNode(t), newNode(t)
		vote := votesFor([]replica.Entry{decision(0)})
		source.merge(0, vote...)
		backup := source.backup()
		source.merge(0, proposedNow(0, 1)...)
		cursor, sent := n.pullRipe(source, "")
		if len(sent) != 0 || store.Scanning(cursor) {
			t.Fatal("the cursor has not passed the vote")
		}
		n.pull(source.swap(backup).open(), cursor)
		n.expectHeld(vote)
	})
}
