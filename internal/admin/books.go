package admin

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/node/cmdtoken"
	"github.com/verdict-project/verdict/internal/node/retention"
	"github.com/verdict-project/verdict/internal/store/usage"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// This file has both ends of the requests that seal, retire and set retention rules.

// Books is all that has been ordered in a cluster.
type Books retention.Contents

// Books returns the retention rules, and every seal and retirement that was ordered.
func (c *Client) Books(ctx context.Context) (Books, error) {
	return decode[Books](c.callAny(ctx, http.MethodGet, "/v1/books", nil))
}

const settlePath = "/v1/books/settle"

// Settle is [retention.Coordinator.Settle].
func (c *Client) Settle(ctx context.Context) error {
	_, err := c.callAny(ctx, http.MethodPost, settlePath, nil)
	return err
}

// Estimate returns about how many slots a span has.
func (c *Client) Estimate(ctx context.Context, span stream.Span) (usage.Size, error) {
	return decode[usage.Size](c.callAny(ctx, http.MethodGet, "/v1/books/estimate?"+span.OrderQuery().Encode(), nil))
}

// ParseOrder reads the query of a seal or a retirement. The whole cluster is all=true, since an empty prefix is more
// often a variable that was not set.
func ParseOrder(query url.Values, retire bool) (o retention.Order, err error) {
	option, query := orderOptions[retire], maps.Clone(query)
	take := func(name string) bool {
		set := slices.Equal(query[name], []string{"true"})
		if set {
			query.Del(name)
		}
		return set
	}
	chosen, fixed := take(option), query.Has("before") && take(fixedWidth)
	o = retention.Order{Span: stream.Span{Span: seal.Prefix("")}, Retire: retire && !chosen, RetireIfEmpty: retire && chosen}
	if query.Encode() == "all=true" {
		return o, nil
	}
	switch o.Span, err = stream.ParseOrdered(query); {
	case o.Span.Span == seal.Prefix(""):
		err = errors.New("the prefix is empty; for the whole cluster, give all=true alone")
	case err == nil && !retire && !chosen && o.Span.Kind != seal.KindPrefix:
		err = errors.New("only a whole prefix can be sealed")
	case err == nil && !fixed:
		err = checkBound(o.Span.Span)
	}
	return o, err
}

// orderOptions has the switch of a retirement, and that of a seal. A partial seal restores what a retirement with if_empty has left.
var orderOptions = map[bool]string{true: "if_empty", false: "partial"}

func orderPath(o retention.Order, statesWidth bool) string {
	path, query, retires := "/v1/books/seal?", o.Span.OrderQuery(), o.Retire || o.RetireIfEmpty
	if retires {
		path = "/v1/books/retire?"
	}
	if o.Span.Span == seal.Prefix("") {
		query = url.Values{"all": {"true"}}
	}
	if o.RetireIfEmpty || !retires && o.Span.Kind != seal.KindPrefix {
		query.Set(orderOptions[retires], "true")
	}
	if statesWidth && unpaddedNumber(o.Span.Span) != "" { // the order has been through ParseOrder, or restores a marker
		query.Set(fixedWidth, "true")
	}
	return path + query.Encode()
}

// Carry gives an order, and waits for its receipt. It tells report how far the order has come, about once a second. If
// that is no further after the client's Timeout, it fails with an UnavailableError, and the cluster goes on by itself.
func (c *Client) Carry(ctx context.Context, o retention.Order, report func(retention.Progress)) (retention.Receipt, error) {
	t := cmdtoken.New(c.Timeout)
	var last retention.Progress
	for moved, taken := time.Now(), false; ; taken = true {
		p, err := decode[retention.Progress](c.order(ctx, t, orderPath(o, true), nil))
		if lacksFixedWidth(err) {
			p, err = decode[retention.Progress](c.order(ctx, t, orderPath(o, false), nil))
		}
		_, unavailable := errors.AsType[UnavailableError](err)
		switch {
		case err != nil && taken:
			return retention.Receipt{}, fmt.Errorf("%w\n%s", err, goesOn)
		case unavailable:
			return retention.Receipt{}, fmt.Errorf("%w\nThe order may have been taken: run the same command again, or 'verdict books' to settle that", err)
		case err != nil:
			return retention.Receipt{}, err
		case p.Receipt != nil:
			return *p.Receipt, nil
		case p.Trouble == "" || p.Step != last.Step || p.Done > last.Done:
			moved = time.Now()
		case time.Since(moved) > c.Timeout:
			return retention.Receipt{}, UnavailableError{fmt.Errorf("%s has ended in %d of %d groups: %s\n%s", p.Step, p.Done, p.Groups, p.Trouble, goesOn)}
		}
		last = p
		report(p)
	}
}

const goesOn = "The cluster goes on with the order by itself. Run the same command again to wait for it"

// SetRule is [retention.Coordinator.SetRule].
func (c *Client) SetRule(ctx context.Context, rule retention.Rule) (retention.Rule, error) {
	return c.setRule(ctx, cmdtoken.New(c.Timeout), rule)
}

// ConfirmRule is SetRule if confirm returns nil. It fails if another command sets or unsets the prefix's rule from the start of the call on.
func (c *Client) ConfirmRule(ctx context.Context, rule retention.Rule, confirm func() error) (retention.Rule, error) {
	t := cmdtoken.New(c.Timeout)
	if _, renewed, err := c.present(ctx, t, settlePath, nil); !renewed && err != nil {
		return rule, fmt.Errorf("nothing was done: %w", err)
	}
	if err := confirm(); err != nil {
		return rule, err
	}
	return c.setRule(ctx, t, rule)
}

func (c *Client) setRule(ctx context.Context, t *cmdtoken.Token, rule retention.Rule) (retention.Rule, error) {
	query := url.Values{"prefix": {rule.Prefix}, "keep_seconds": {fmt.Sprint(rule.KeepSeconds)}}
	if rule.Compact {
		query.Set("yyyymmdd", "true")
	}
	if rule.Paused {
		query.Set("paused", "true")
	} else {
		query.Set("watermark", rule.Watermark.UTC().Format(time.RFC3339Nano))
	}
	rule, err := decode[retention.Rule](c.order(ctx, t, "/v1/books/retention/set?"+query.Encode(), nil))
	if _, unavailable := errors.AsType[UnavailableError](err); unavailable {
		err = fmt.Errorf("%w\nThe rule may have been set, or may yet be: 'verdict books' settles that, and shows it", err)
	}
	return rule, err
}

// ParseRule reads the query of SetRule.
func ParseRule(query url.Values) (rule retention.Rule, err error) {
	rule.Prefix, rule.Paused = query.Get("prefix"), query.Get("paused") == "true"
	rule.KeepSeconds, err = strconv.ParseInt(query.Get("keep_seconds"), 10, 64)
	names := []string{"prefix", "keep_seconds", "paused"}
	if err == nil && !rule.Paused {
		names[2] = "watermark"
		rule.Watermark, err = time.Parse(time.RFC3339, query.Get("watermark"))
	}
	if err == nil && query.Has("yyyymmdd") {
		names = append(names, "yyyymmdd")
		rule.Compact, err = strconv.ParseBool(query.Get("yyyymmdd"))
	}
	if err != nil || len(query) != len(names) || slices.ContainsFunc(names, func(name string) bool { return len(query[name]) != 1 }) {
		return rule, errors.New("give prefix, keep_seconds, perhaps yyyymmdd=true, and either a watermark such as 2027-01-31T12:00:00Z or paused=true")
	}
	return rule, nil
}

// Unset is a node's answer to UnsetRule.
type Unset struct {
	Found bool `json:"found"`
}

// UnsetRule is [retention.Coordinator.UnsetRule].
func (c *Client) UnsetRule(ctx context.Context, prefix string) (found bool, _ error) {
	answer, err := decode[Unset](c.order(ctx, cmdtoken.New(c.Timeout), "/v1/books/retention/unset?prefix="+url.QueryEscape(prefix), nil))
	return answer.Found, err
}
