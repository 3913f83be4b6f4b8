package conformance

import (
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
)

// list returns the sorted decisions, each as slot, value, winner, key and time in ms, or else the error alone.
func (d *driver) list(timeout time.Duration, prefix string, since int64) []result {
	results := d.begin("list", timeout, prefix, fmt.Sprint(since)).all()
	slices.SortFunc(results, slices.Compare)
	return slices.DeleteFunc(results, func(r result) bool { return r.kind() == "end" })
}

func TestAListingHasEveryDecisionUnderItsPrefixOrFails(t *testing.T) {
	const prefix, size = "allowed/ä +&%2F#", 1200 // more than a page
	c := startCluster(t, local.Config{})
	writer := c.driver(t, "go")
	pairs := []string{"allowed/other", "v"}
	for i := range size {
		pairs = append(pairs, fmt.Sprintf("%s%04d", prefix, i), fmt.Sprint("\"<\n€", i))
	}
	for _, r := range writer.begin("proposeMany", patience, pairs...).all() {
		r.is(t, "won")
	}
	since := time.Now().UnixMilli() + 1
	time.Sleep(time.Until(time.UnixMilli(since)))
	writer.begin("propose", patience, prefix+"late", "\xff\x00", "my:key").result().is(t, "won")
	localtest.Apply(t, c.Cluster, "pause", 0)
	localtest.Apply(t, c.Cluster, "kill", 1)

	forEach(t, clients, func(t *testing.T, name string) {
		d, other := c.driver(t, name), c.driver(t, name, c.credential(confined))
		all := other.list(patience, prefix, 0)
		if len(all) != size+1 {
			t.Fatalf("got %d results, first %.200q", len(all), all[:min(len(all), 1)])
		}
		for i, r := range all[:size] {
			r.is(t, "listed", pairs[2+2*i], pairs[3+2*i], "app", "")
		}
		late := d.list(patience, prefix, since)
		at, _ := strconv.ParseInt(late[0].is(t, "listed", prefix+"late", "\xff\x00", "app", "my:key")[5], 10, 64)
		if len(late) != 1 || at < since || at > time.Now().UnixMilli() {
			t.Errorf("since %d: %.200q", since, late)
		}
		if none := d.list(patience, "nothing/", 0); len(none) != 0 {
			t.Errorf("got %.200q", none)
		}
		other.list(patience, "", 0)[0].is(t, "Denied")
	})
	localtest.Apply(t, c.Cluster, "kill", 2)
	forEach(t, clients, func(t *testing.T, name string) {
		c.driver(t, name).list(3*brief, prefix, 0)[0].is(t, "Unavailable")
	})
}
