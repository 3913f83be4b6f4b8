package conformance

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/verdict-project/verdict/client"
)

const (
	// goDriverVariable makes the test's binary the driver of the Go client.
	goDriverVariable = "CONFORMANCE_DRIVER"
	// relayVariable, followed by a node's port, holds the address of its relay. The Go client finds
	// the nodes in the cluster's map, and would otherwise go round the relays.
	relayVariable = "CONFORMANCE_RELAY_"
)

func driveGoClient() {
	var options []client.Option
	// A dialer of one's own also makes its own lookups, so only a story with relays has one.
	if strings.Contains(strings.Join(os.Environ(), " "), relayVariable) {
		options = append(options, client.WithDialer(func(ctx context.Context, network, address string) (net.Conn, error) {
			if relay := os.Getenv(relayVariable + portOf(address)); relay != "" {
				address = relay
			}
			return new(net.Dialer).DialContext(ctx, network, address)
		}))
	}
	c, err := client.FromEnvironment(options...)
	if err != nil {
		panic(err)
	}
	var calls sync.Map
	lines := bufio.NewScanner(os.Stdin)
	for lines.Buffer(nil, 1<<28); lines.Scan(); {
		words := strings.Split(lines.Text(), "\t")
		number, op, args := words[0], words[1], unhex(words[3:])
		switch known, _ := calls.Load(number); op {
		case "end":
			known.(*goCall).ending <- args
		case "close":
			c.Close()
			fmt.Println(number + "\tclosed")
		case "cancel":
			known.(*goCall).cancel()
		default:
			timeout, _ := time.ParseDuration(words[2] + "ms")
			ctx, cancel := context.WithTimeout(context.Background(), timeout)
			call := &goCall{c, number, cancel, make(chan []string, 1)}
			calls.Store(number, call)
			go func() {
				defer cancel()
				defer calls.Delete(number)
				call.say(call.invoke(ctx, op, args)...)
			}()
		}
	}
}

type goCall struct {
	client *client.Client
	number string
	cancel func()
	ending chan []string
}

func (g *goCall) say(results ...result) {
	line := []string{g.number}
	for _, r := range results {
		line = append(line, r.kind()+toHex(",", r[1:]))
	}
	fmt.Println(strings.Join(line, "\t"))
}

func (g *goCall) invoke(ctx context.Context, op string, args []string) []result {
	switch op {
	case "propose":
		d, err := g.client.Propose(ctx, args[0], []byte(args[1]), client.WithKey(args[2]))
		return describe(err, map[bool]string{true: "won", false: "lost"}[d.Won], string(d.Value))
	case "read":
		value, err := g.client.Read(ctx, args[0])
		return describe(err, "value", string(value))
	case "wait":
		value, err := g.client.Wait(ctx, args[0])
		return describe(err, "value", string(value))
	case "list":
		since, _ := strconv.ParseInt(args[1], 10, 64)
		results := []result{{"end"}}
		for d, err := range g.client.List(ctx, client.ListQuery{Prefix: args[0], Since: time.UnixMilli(since)}) {
			if err != nil {
				return describe(err)
			}
			results = append(results, listed(d))
		}
		return results
	case "watch":
		return g.watch(ctx, client.WatchQuery{Prefix: args[0], Cursor: args[1], FromNow: args[2] != ""}, args[3])
	case "retired":
		page, err := g.client.ListPage(ctx, client.ListQuery{Prefix: args[0]})
		words := []string{"retired"}
		for _, span := range page.Retired {
			words = append(words, span.Prefix)
		}
		return describe(err, words...)
	case "claim":
		r, err := g.client.Claim(ctx, args[0], args[2:], client.WithKey(args[1]))
		return describe(err, map[bool]string{true: "won", false: "lost"}[r.Won], r.Name, r.Owner)
	case "holder":
		owner, err := g.client.Holder(ctx, args[0])
		return describe(err, "value", owner)
	case "chain":
		return g.chain(ctx, args)
	case "election":
		return g.election(ctx, args)
	case "once", "onceNow":
		r, err := g.once(ctx, args[0], []byte(args[1]), args[2], args[3:], op == "once")
		return describe(err, map[bool]string{true: "ran", false: "replayed"}[r.Ran], string(r.Value), strconv.Itoa(r.Fence))
	}
	return g.batch(ctx, op, args)
}

// watch ends with the first cursor after the slot last.
func (g *goCall) watch(ctx context.Context, q client.WatchQuery, last string) (decisions []result) {
	for e, err := range g.client.Watch(ctx, q) {
		switch {
		case err != nil:
			return describe(err)
		case e.Kind == client.DecisionEvent:
			if decisions = append(decisions, listed(e.Listed)); e.Slot == last {
				last = ""
			}
		case e.Cursor != "" && last == "":
			return append([]result{{"cursor", e.Cursor}}, decisions...)
		}
	}
	panic("a watch ends with an error")
}

func listed(d client.Listed) result {
	return result{"listed", d.Slot, string(d.Value), d.Winner, d.Key, fmt.Sprint(d.At.UnixMilli())}
}

func (g *goCall) batch(ctx context.Context, op string, args []string) (results []result) {
	if op == "readMany" {
		for _, a := range g.client.ReadMany(ctx, args) {
			results = append(results, describe(a.Err, "value", string(a.Value))...)
		}
		return results
	}
	var proposals []client.Proposal
	for pair := range slices.Chunk(args, 2) {
		proposals = append(proposals, client.Proposal{Slot: pair[0], Value: []byte(pair[1])})
	}
	for _, a := range g.client.ProposeMany(ctx, proposals) {
		results = append(results, describe(a.Err, map[bool]string{true: "won", false: "lost"}[a.Won], string(a.Value))...)
	}
	return results
}

func (g *goCall) once(ctx context.Context, name string, request []byte, takeOver string, lease []string, waits bool) (client.Result, error) {
	action := func(_ context.Context, fence int) ([]byte, error) {
		g.say(result{"running", strconv.Itoa(fence)})
		end := <-g.ending
		how, value := end[0], end[1]
		err := cmp.Or(map[string]error{
			"abandon": client.ErrAbandoned, "time out": syscall.ETIMEDOUT, "cancel": context.Canceled,
			"interrupt": errors.New("rpc error: code = Canceled desc = "), "no answer": client.ErrUnavailable,
			"fail": client.FinalFailure(errors.New(value)), "release": client.NothingHappened(errors.New(value)),
		}[how], errors.New(value))
		switch {
		case how == "return":
			return []byte(value), nil
		case how == "wait in vain":
			limited, cancel := context.WithTimeout(ctx, time.Second)
			defer cancel()
			return g.client.Wait(limited, "never")
		case how == "run":
			return exec.Command("sh", "-c", value).Output()
		case how == "fail unprintably":
			return nil, client.FinalFailure((*net.DNSConfigError)(nil))
		case how == "lose a step's result":
			_, err = g.client.Once(ctx, name+"/step", nil, func(context.Context, int) ([]byte, error) { return make([]byte, 65_001), nil })
		case how == "nothing":
			return nil, nil
		case value == "nested":
			_, err = g.client.Once(ctx, name+"/step", nil, func(context.Context, int) ([]byte, error) { return nil, err })
		case value == "wrapped":
			return nil, fmt.Errorf("no payment: %w", err)
		case value == "among others":
			return nil, errors.Join(syscall.EINVAL, err)
		}
		return nil, err
	}
	var options []client.OnceOption
	if !waits {
		options = append(options, client.NoWait())
	}
	for _, millis := range lease {
		silence, _ := time.ParseDuration(millis + "ms")
		options = append(options, client.TakeOverAfter(silence))
	}
	if fence, _ := strconv.Atoi(takeOver); fence > 0 {
		return g.client.TakeOver(ctx, name, request, fence, action, options...)
	}
	return g.client.Once(ctx, name, request, action, options...)
}

func describe(err error, success ...string) []result {
	if err == nil {
		return []result{success}
	} else if e, ok := errors.AsType[*client.FailedError](err); ok {
		return []result{{"Failed", e.Message, strconv.Itoa(e.Fence)}}
	} else if e, ok := errors.AsType[*client.ResultLostError](err); ok {
		return []result{{"ResultLost", strconv.Itoa(e.Fence)}}
	} else if e, ok := errors.AsType[*client.ReleasedError](err); ok {
		return []result{{"Released", strconv.Itoa(e.Fence)}}
	} else if e, ok := errors.AsType[*client.InProgressError](err); ok {
		return []result{{"InProgress", strconv.Itoa(e.Fence)}}
	} else if e, ok := errors.AsType[*client.NotRecordedError](err); ok {
		return []result{{"NotRecorded", strconv.Itoa(e.Fence), string(e.Value)}}
	} else if e, ok := errors.AsType[*client.UnfinishedError](err); ok {
		return []result{{"Unfinished", strconv.Itoa(e.Fence)}}
	} else if e, ok := errors.AsType[*client.UnknownOutcomeError](err); ok {
		return []result{{"OutcomeUnknown", e.Key}}
	}
	kinds := []string{"Sealed", "Retired", "Invalid", "Denied", "Undecided", "Mismatch", "Abandoned", "Conflict", "Unavailable"}
	for i, kind := range []error{client.ErrSealed, client.ErrRetired, client.ErrInvalid, client.ErrDenied, client.ErrUndecided, client.ErrMismatch, client.ErrAbandoned, client.ErrConflict, client.ErrUnavailable} {
		if errors.Is(err, kind) {
			return []result{{kinds[i], err.Error()}}
		}
	}
	return []result{{"an error of no kind", err.Error()}}
}

func portOf(address string) string { return address[strings.LastIndex(address, ":")+1:] }
