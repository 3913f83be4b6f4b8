package history_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	. "github.com/verdict-project/verdict/internal/lab/history"
)

// In each story the order is given at 10 s, and confirmed at 20 s.
func TestSealsAndRetirements(t *testing.T) {
	for order, stories := range map[string][]story{
		"seal": {
			{"the winner's retry still wins", "", []string{"0 1 0 a=x 201 x", "21 22 1 a=x 201 x", "21 22 1 b=y 200 x"}},
			{"an open proposal is voided", "", []string{"0 1 0 a=x silence -", "12 13 1 read 404 -", "14 15 1 read sealed -", "21 22 1 a=x sealed -"}},
			{"an open proposal is finished", "", []string{"0 1 0 a=x silence -", "21 22 1 read 200 x"}},
			{"a proposal wins while the seal is under way", "", []string{"19 21 0 a=x 201 x"}},
			{"a late rival wins", Final, []string{"21 22 0 a=x 201 x"}},
			{"a late rival wins unknown to itself", Final, []string{"21 22 0 a=x 503 -", "23 24 1 read 200 x"}},
			{"a decided slot is called sealed", Final, []string{"0 1 0 a=x 201 x", "21 22 1 read sealed -"}},
			{"a voided vote comes back", Final, []string{"0 1 0 a=x silence -", "12 13 1 read sealed -", "14 15 1 read 200 x"}},
			{"undecided after the seal", Final, []string{"21 22 1 read 404 -"}},
			{"undecided after sealed", Final, []string{"12 13 1 read sealed -", "14 15 1 read 404 -"}},
			{"sealed before the order", Ordered, []string{"8 9 1 read sealed -"}},
			{"retired by a mere seal", Ordered, []string{"21 22 1 read retired -"}},
		},
		"retire": {
			{"a stale node gives the old decision", "", []string{"0 1 0 a=x 201 x", "21 22 1 a=x retired -", "23 24 2 read 200 x"}},
			{"sealed on the way", "", []string{"12 13 1 read sealed -", "21 22 1 read retired -"}},
			{"a rival wins the empty slot", OneDecision, []string{"0 1 0 a=x 201 x", "21 22 1 b=y 201 y"}},
			{"a rival wins after retired", Final, []string{"12 13 1 read retired -", "14 15 1 b=y 201 y"}},
			{"a deleted slot is called never decided", Final, []string{"0 1 0 a=x 201 x", "21 22 1 read sealed -"}},
			{"retired early", Ordered, []string{"0 1 0 a=x 201 x", "8 9 1 read retired -"}},
		},
		"retire another": {
			{"retired all the same", Ordered, []string{"21 22 1 read retired -"}},
			{"decided as ever", "", []string{"21 22 1 read 404 -", "23 24 0 a=x 201 x"}},
		},
	} {
		for _, s := range stories {
			t.Run(order+"/"+s.name, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					h := record(t, s.lines)
					confirmed := h.Close(Closing{
						From:    func(string) (time.Time, bool) { return origin.Add(seconds(10)), order != "retire another" },
						Retires: order != "seal",
					})
					time.Sleep(time.Until(origin.Add(seconds(20)).Round(0)))
					confirmed()
					want := slices.DeleteFunc([]Promise{s.broken}, func(p Promise) bool { return p == "" })
					if got := h.Check(nil).Broken(); !slices.Equal(got, want) {
						t.Errorf("broken: %q, want %q", got, want)
					}
				})
			})
		}
	}
}
