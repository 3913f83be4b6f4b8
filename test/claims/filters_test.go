//go:build long

package claims

import "testing"

func TestFiltersAreLimitedByTheFlagOrElseByTheMachine(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.start("a", "--filter-memory=3")
	c.start("bcde")
	c.awaitAllWell()
	app := c.as("client-app.pem")
	if a, b := app.metric('a', "verdict_store_filter_limit_bytes"), app.metric('b', "verdict_store_filter_limit_bytes"); a != 3<<20 || b < 32<<20 || b > 1<<46 {
		t.Errorf("the limit is %v with the flag, and %v without", a, b)
	}
}
