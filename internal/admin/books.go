package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/node/books"
	"github.com/verdict-project/verdict/internal/store/usage"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// This file has both ends of the requests that seal, retire and set retention rules.

// Books is all that has been ordered in a cluster.
type Books struct {
	Rules    []books.Rule    `json:"rules,omitempty"`
	UnderWay []books.Pending `json:"under_way,omitempty"`
	Receipts []books.Receipt `json:"receipts"`
}

// ReadBooks reads them from a majority of the control group.
func ReadBooks(ctx context.Context, k *books.Keeper) (Books, error) {
	ledger, err := k.Latest(ctx) // first, or an order that ends meanwhile would be in neither list
	if err != nil {
		return Books{}, err
	}
	receipts, err := k.Receipts(ctx)
	return Books{ledger.Rules, ledger.UnderWay, receipts}, err
}

// Books returns the retention rules, and every seal and retirement that was ordered.
func (c *Client) Books(ctx context.Context) (Books, error) {
	return decode[Books](c.callAny(ctx, http.MethodGet, "/v1/books", nil))
}

// Estimate returns about how many slots a span has.
func (c *Client) Estimate(ctx context.Context, span stream.Span) (usage.Size, error) {
	return decode[usage.Size](c.callAny(ctx, http.MethodGet, "/v1/books/estimate?"+span.OrderQuery().Encode(), nil))
}

// ParseOrder reads the query of a seal or a retirement. The whole cluster is all=true, since an empty prefix is more
// often a variable that was not set.
func ParseOrder(query url.Values, retire bool) (books.Order, error) {
	if query.Encode() == "all=true" {
		return books.Order{Span: stream.Span{Span: seal.Prefix("")}, Retire: retire}, nil
	}
	span, err := stream.ParseOrdered(query)
	if span.Span == seal.Prefix("") {
		err = errors.New("the prefix is empty; for the whole cluster, give all=true alone")
	}
	return books.Order{Span: span, Retire: retire}, err
}

// Carry gives an order, and waits for its receipt. It tells report how far the order has come, about once a second. If
// that is no further after the client's Timeout, it fails with an UnavailableError, and the cluster goes on by itself.
func (c *Client) Carry(ctx context.Context, o books.Order, report func(books.Progress)) (books.Receipt, error) {
	path, query := "/v1/books/seal?", o.Span.OrderQuery().Encode()
	if o.Retire {
		path = "/v1/books/retire?"
	}
	if o.Span.Span == seal.Prefix("") {
		query = "all=true"
	}
	var last books.Progress
	for moved, taken := time.Now(), false; ; taken = true {
		p, err := decode[books.Progress](c.callAny(ctx, http.MethodPost, path+query, nil))
		_, unavailable := errors.AsType[UnavailableError](err)
		switch {
		case err != nil && taken:
			return books.Receipt{}, fmt.Errorf("%w\n%s", err, goesOn)
		case unavailable:
			return books.Receipt{}, fmt.Errorf("%w\nThe order may have been taken: run the same command again", err)
		case err != nil:
			return books.Receipt{}, err
		case p.Receipt != nil:
			return *p.Receipt, nil
		case p.Trouble == "" || p.Step != last.Step || p.Done > last.Done:
			moved = time.Now()
		case time.Since(moved) > c.Timeout:
			return books.Receipt{}, UnavailableError{fmt.Errorf("%s has ended in %d of %d groups: %s\n%s", p.Step, p.Done, p.Groups, p.Trouble, goesOn)}
		}
		last = p
		report(p)
	}
}

const goesOn = "The cluster goes on with the order by itself. Run the same command again to wait for it"

// SetRule is [books.Keeper.SetRule].
func (c *Client) SetRule(ctx context.Context, rule books.Rule) (books.Rule, error) {
	query := url.Values{"prefix": {rule.Prefix}, "keep_seconds": {fmt.Sprint(rule.KeepSeconds)}}
	if rule.Compact {
		query.Set("yyyymmdd", "true")
	}
	if rule.Paused {
		query.Set("paused", "true")
	} else {
		query.Set("watermark", rule.Watermark.UTC().Format(time.RFC3339Nano))
	}
	return decode[books.Rule](c.callAny(ctx, http.MethodPost, "/v1/books/retention/set?"+query.Encode(), nil))
}

// ParseRule reads the query of SetRule.
func ParseRule(query url.Values) (rule books.Rule, err error) {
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

// UnsetRule is [books.Keeper.UnsetRule].
func (c *Client) UnsetRule(ctx context.Context, prefix string) (found bool, _ error) {
	answer, err := decode[Unset](c.callAny(ctx, http.MethodPost, "/v1/books/retention/unset?prefix="+url.QueryEscape(prefix), nil))
	return answer.Found, err
}
