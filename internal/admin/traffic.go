package admin

import "time"

// Tally counts clients' requests, either in all or for each second.
type Tally struct {
	Decisions float64  `json:"decisions"`
	Requests  float64  `json:"requests"`
	Refusals  float64  `json:"refusals"`
	Waits     []Bucket `json:"waits"` // of proposals; shortest first
}

// Bucket counts the waits that ended within some seconds.
type Bucket struct {
	Within float64 `json:"within"`
	Count  float64 `json:"count"`
}

// since returns the rates between an earlier tally and t.
func (t Tally) since(before Tally, elapsed time.Duration) Tally {
	var rates Tally
	rates.add(t, 1/elapsed.Seconds())
	rates.add(before, -1/elapsed.Seconds())
	return rates
}

func (t *Tally) add(other Tally, weight float64) {
	// The conversions forbid a fused multiply-add, after which equal counts would not cancel.
	t.Decisions += float64(weight * other.Decisions)
	t.Requests += float64(weight * other.Requests)
	t.Refusals += float64(weight * other.Refusals)
	for i, b := range other.Waits {
		if i == len(t.Waits) {
			t.Waits = append(t.Waits, Bucket{Within: b.Within})
		}
		t.Waits[i].Count += float64(weight * b.Count)
	}
}

// quantile estimates a wait in seconds, as Prometheus would. It is 0 without waits.
func (t Tally) quantile(q float64) float64 {
	var below Bucket
	for _, b := range t.Waits {
		if rank := q * t.Waits[len(t.Waits)-1].Count; b.Count >= rank && rank > 0 {
			return below.Within + (b.Within-below.Within)*(rank-below.Count)/(b.Count-below.Count)
		}
		below = b
	}
	return 0
}

// Traffic is what clients asked for in the last second, and how long proposals waited.
type Traffic struct {
	Decisions float64 `json:"decisions_per_second"`
	Requests  float64 `json:"requests_per_second"`
	Refusals  float64 `json:"refusals_per_second"`
	P50       float64 `json:"p50_seconds"`
	P99       float64 `json:"p99_seconds"`
}

func (t Tally) traffic() Traffic {
	return Traffic{t.Decisions, t.Requests, t.Refusals, t.quantile(0.5), t.quantile(0.99)}
}
