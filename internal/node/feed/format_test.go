package feed

import (
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/wire"
)

func marksOf(commit int) bookmarks { return bookmarks{1: {Lineage: 7, Flushes: uint64(commit)}} }

func commitOf(s *stamp) uint64 { return s.bookmarks[1].Flushes }

func TestCursorsOfTheLastReleaseKeepTheirMeaning(t *testing.T) {
	layout := &topology.Map{Groups: make([][]topology.Seat, 4)}
	// Release 0.2.0 wrote these: one that is at commit 10, and one that has come to commit 20 up to the slot a/m of group 2.
	const level, halfway = "AbHiuqALMnwkFhX3Ca8NiXJ9n2srOAEBBwAAAAAAAAAKAAAAAA", "Afmq16IKMnwkFhX3Ca8NiXJ9n2srOAEBBwAAAAAAAAAKAQEHAAAAAAAAABQCA2EvbQA"
	c, err := decodeCursor(layout, "a/", halfway)
	var commits []uint64
	for _, s := range c.since {
		commits = append(commits, commitOf(s))
	}
	if p := c.parts[2]; err != nil || !slices.Equal(commits, []uint64{20, 20, 10, 10}) || len(c.parts) != 1 || p.after != "a/m" || commitOf(p.stamp) != 20 || c.next != 2 {
		t.Errorf("got the commits %v in %+v, and %v", commits, c, err)
	}
	if c, err = decodeCursor(layout, "a/", level); err != nil || commitOf(c.since[3]) != 10 || c.encode(layout, "a/") != level {
		t.Errorf("got %+v, and %v", c, err)
	}
}

func TestAWrittenCursorStaysSmallAndClaimsNoMoreThanWasGiven(t *testing.T) {
	layout, random := &topology.Map{Groups: make([][]topology.Seat, 60)}, rand.New(rand.NewPCG(1, 1))
	c := newCursor(layout, nil)
	for commit := 1; commit < 2000; commit++ {
		c.lap, c.next = c.lap+random.IntN(2), random.Uint32N(61)
		c.reach(position{random.Uint32N(60), []string{"", fmt.Sprint(commit)}[random.IntN(2)]}, c.newStamp(layout, marksOf(commit), time.Now()))
		c.setTries(random.Uint32N(60), random.Uint64N(maxTries+1))
		text := c.encode(layout, "")
		read, err := decodeCursor(layout, "", text)
		if err != nil || len(text) > 500 {
			t.Fatalf("got %v for %s", err, text)
		}
		b, _ := base64.RawURLEncoding.DecodeString(text)
		r := wire.NewReader(b)
		_, _, _, _, ofOldNodes := r.Uint(), r.Uint(), r.Word(), r.Word(), readBookmarks(&r)
		for group, s := range read.since {
			if max(commitOf(s), ofOldNodes[1].Flushes) > commitOf(c.since[group]) {
				t.Fatalf("group %d is at commit %d, and is written as at %d and %v", group, commitOf(c.since[group]), commitOf(s), ofOldNodes)
			}
		}
		for group, p := range read.parts {
			if was := c.parts[group]; p.after != was.after || p.tries != was.tries || p.after != "" && commitOf(p.stamp) > commitOf(was.stamp) {
				t.Fatalf("the part %+v is written as %+v", was, p)
			}
		}
		if read.next != c.next || read.parts[c.next].after != c.parts[c.next].after {
			t.Fatalf("the place in the lap is lost: %+v", read)
		}
	}
}
