package admin

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/node/retention"
	"github.com/verdict-project/verdict/internal/store/usage"
)

// BooksStatus is the part of an Overview on seals, retention and space.
type BooksStatus struct {
	UnderWay  []retention.Pending `json:"under_way,omitempty"`
	Retention []retention.Rule    `json:"retention,omitempty"`
	// RulesWait says why no rule retires anything for now, if that is so.
	RulesWait string `json:"rules_wait,omitempty"`
	// Space has the slots under each first segment of names, and the bytes of all their copies, the largest first.
	Space []usage.Prefix `json:"space,omitempty"`
}

func assessBooks(layout *topology.Map, reports map[uint32]NodeReport) BooksStatus {
	var newest retention.Ledger
	watermarks, sizes, replicas := map[string]time.Time{}, map[string]usage.Size{}, 0
	for _, report := range reports {
		if report.Books.Ledger.Version > newest.Version {
			newest = report.Books.Ledger
		}
		for _, rule := range report.Books.Ledger.Rules {
			if rule.Watermark.After(watermarks[rule.ID]) {
				watermarks[rule.ID] = rule.Watermark
			}
		}
		for _, p := range report.Books.Space {
			sizes[p.Prefix] = sizes[p.Prefix].Plus(p.Size)
		}
		if report.Books.Measured {
			replicas += len(report.Replicas)
		}
	}
	status := BooksStatus{UnderWay: newest.UnderWay}
	for _, rule := range newest.Rules {
		rule.Watermark = watermarks[rule.ID]
		status.Retention = append(status.Retention, rule)
	}
	if err := layout.Needs(topology.StrictLevel); err != nil && len(newest.Rules) > 0 {
		status.RulesWait = err.Error()
	}
	oneCopy := float64(len(layout.Groups)) / float64(max(replicas, 1)) // some nodes may not have answered
	for prefix, size := range sizes {
		size = usage.Size{Records: uint64(float64(size.Records)*oneCopy + 0.5), Bytes: uint64(float64(size.Bytes) * oneCopy * float64(len(layout.Groups[0])))}
		status.Space = append(status.Space, usage.Prefix{Prefix: prefix, Size: size})
	}
	slices.SortFunc(status.Space, func(a, b usage.Prefix) int {
		return cmp.Or(cmp.Compare(b.Bytes, a.Bytes), strings.Compare(a.Prefix, b.Prefix))
	})
	return status
}

// maxBookRows keeps each of the three lists short, so that the status fits on a screen.
const maxBookRows = 4

func (s BooksStatus) writeRows(row func(...any)) {
	writeSome(row, "under way", s.UnderWay, pendingText)
	writeSome(row, "retention", s.Retention, func(rule retention.Rule) string {
		if rule.Paused {
			return ruleText(rule)
		}
		text := ruleText(rule) + "; the watermark is at " + rule.Watermark.UTC().Format(time.RFC3339)
		if late := time.Since(rule.Watermark) - rule.Keep(); late > max(rule.Keep()/100, time.Minute) {
			text += fmt.Sprintf(", %v late ('verdict retention set' catches up)", late.Round(time.Minute))
		}
		return text
	})
	if s.RulesWait != "" {
		row("", "the rules WAIT: "+s.RulesWait)
	}
	writeSome(row, "space", s.Space, func(p usage.Prefix) string {
		where := fmt.Sprintf("under %q", p.Prefix)
		if p.Prefix == "" {
			where = "with other names"
		}
		size, slots := fmt.Sprintf("about %.1f MB", float64(p.Bytes)/1e6), fmt.Sprint(p.Records, " slots")
		if p.Bytes < 1e5 {
			size = "under 0.1 MB"
		}
		if p.Records == 1 {
			slots = "1 slot"
		}
		return fmt.Sprintf("%s for %s %s", size, slots, where)
	})
}

func writeSome[T any](row func(...any), heading string, items []T, text func(T) string) {
	for _, item := range items[:min(len(items), maxBookRows)] {
		row(heading, text(item))
		heading = ""
	}
	if rest := len(items) - maxBookRows; rest > 0 {
		row("", fmt.Sprintf("and %d more; --json lists them all", rest))
	}
}

func pendingText(p retention.Pending) string {
	return fmt.Sprintf("%s %v, since %s", map[bool]string{false: "sealing", true: "retiring"}[p.Retire], p.Span, p.Since.Format(time.RFC3339))
}

func ruleText(rule retention.Rule) string {
	text := fmt.Sprintf("%q is kept for %s by the time in its names", rule.Prefix, PeriodText(rule.Keep()))
	if rule.Compact {
		text += ", as YYYYMMDD"
	}
	if rule.Paused {
		text += "; PAUSED until 'verdict retention set'"
	}
	return text
}

// PeriodText writes whole days as in 365d.
func PeriodText(period time.Duration) string {
	if day := 24 * time.Hour; period%day == 0 {
		return fmt.Sprintf("%dd", period/day)
	}
	return period.String()
}

// String returns the books for a terminal.
func (b Books) String() string {
	var text strings.Builder
	table(&text, func(row func(...any)) {
		for _, r := range b.Receipts {
			if at := r.At.Format(time.RFC3339); r.Retire {
				row("retired", fmt.Sprintf("%v at %s", r.Span, at))
			} else if r.PartlyRetired {
				row("sealed", fmt.Sprintf("%v at %s: %v, besides what was retired by then", r.Span, at, r.Tally))
			} else {
				row("sealed", fmt.Sprintf("%v at %s: %v", r.Span, at, r.Tally))
			}
		}
		for _, span := range b.Inherited {
			row("sealed", fmt.Sprintf("%v by the recovery; 'verdict seal' counts its decisions", span))
		}
		for _, p := range b.UnderWay {
			row("under way", pendingText(p))
		}
		for _, rule := range b.Rules {
			row("retention", ruleText(rule))
		}
	})
	return text.String()
}
