//go:build long

package claims

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/verdict-project/verdict/client"
)

// goClient returns a Go client that knows of one node.
func (c *cluster) goClient(node rune) *client.Client {
	options := []client.Option{client.WithCluster(c.id())}
	if !c.plain {
		options = append(options, client.WithTLS(c.as("client-app.pem").config))
	}
	app := must(client.New([]string{c.addresses[node]}, options...))
	c.Cleanup(func() { app.Close() })
	return app
}

func (c *cluster) within(patience time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(c.Context(), patience)
	c.Cleanup(cancel)
	return ctx
}

// expectDecision proposes under the key "k".
func (c *cluster) expectDecision(app *client.Client, slot, value, want string) {
	c.Helper()
	got, err := app.Propose(c.within(time.Minute), slot, []byte(value), client.WithKey("k"))
	if err != nil || string(got.Value) != want || got.Won != (value == want) {
		c.Fatalf("%q for %s: told %q, won %v, error %v; want %q", value, slot, got.Value, got.Won, err, want)
	}
}

func TestTheGoClientSaysWhatBecameOfACall(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	app := c.goClient('a')
	if _, err := app.Propose(t.Context(), "a\n", nil); !errors.Is(err, client.ErrInvalid) {
		t.Errorf("a bad name: %v", err)
	}
	if _, err := app.Read(c.within(time.Minute), "s"); !errors.Is(err, client.ErrUndecided) {
		t.Errorf("an open slot: %v", err)
	}
	waited := make(chan string, 1)
	go func() { value, err := app.Wait(t.Context(), "s"); waited <- fmt.Sprint(string(value), err) }()

	c.stop("cde", syscall.SIGKILL)
	if _, err := app.Read(c.within(3*time.Second), "t"); !errors.Is(err, client.ErrUnavailable) {
		t.Errorf("a read without a majority: %v", err)
	}
	var unknown *client.UnknownOutcomeError
	c.eventually("a proposal is sent", func() bool {
		_, err := app.Propose(c.within(2*time.Second), "s", []byte("v"))
		if errors.As(err, &unknown) == errors.Is(err, client.ErrUnavailable) {
			t.Fatalf("a proposal without a majority: %v", err)
		}
		return unknown != nil
	})
	c.stop("ab", syscall.SIGKILL)
	c.start("bcd") // all that it knows of these is from the map
	if got, err := app.Propose(c.within(time.Minute), "s", []byte("v"), client.WithKey(unknown.Key)); err != nil || !got.Won {
		t.Errorf("its retry: %+v, %v", got, err)
	}
	c.eventually("the wait has ended", func() bool { return len(waited) > 0 })
	if got := <-waited; got != "v<nil>" {
		t.Errorf("a wait across the outage: %s", got)
	}
}

// Without TLS, since with it the other cluster's certificate gives it away.
func TestNoAnswerComesFromAnotherClusterAtAnAddressInTheMap(t *testing.T) {
	t.Parallel()
	ours := newCluster(t)
	theirs := foundAt(t, map[rune]string{'a': freeAddress(t), 'b': freeAddress(t), 'c': freeAddress(t), 'd': ours.addresses['d'], 'e': ours.addresses['e']})
	ours.plain, theirs.plain = true, true
	ours.start("abcde")
	ours.awaitAllWell()
	early := ours.goClient('a')
	for i := range decisions {
		ours.expectDecision(early, fmt.Sprint("s", i), "ours", "ours")
	}

	ours.stop("de", syscall.SIGKILL)
	theirs.start("abcde")
	other := theirs.goClient('a')
	for i := range decisions {
		theirs.expectDecision(other, fmt.Sprint("s", i), "theirs", "theirs")
		theirs.expectDecision(other, fmt.Sprint("t", i), "theirs", "theirs")
	}
	late, byHTTP := ours.goClient('a'), connect(ours.addresses['b'], nil)
	for i := range decisions {
		ours.expectDecision(early, fmt.Sprint("t", i), "ours", "ours")
		ours.expectDecision(late, fmt.Sprint("s", i), "another", "ours")
		if got := byHTTP.HTTP(read(fmt.Sprint("t", i))); got.Status.Answers() && got != (answer{Status: decided, Body: "ours"}) {
			t.Fatalf("over HTTP, t%d is %v", i, got)
		}
	}
}

// The calls that cannot be answered never give up, so any that waited behind them would wait for ever.
func TestGroupsWithoutAMajorityDoNotHoldUpTheOthers(t *testing.T) {
	const crowd = 20000
	c := found(t, "abcdefg")
	c.start("abcdefg")
	c.awaitAllWell()
	stopped, going := c.slotsByFate("abc")
	app, byHTTP := c.goClient('d'), c.as("client-app.pem")
	c.stop("abc", syscall.SIGKILL)

	var waiting sync.WaitGroup
	defer waiting.Wait()
	ctx, giveUp := context.WithCancel(c.within(time.Hour))
	defer giveUp()
	for i := range crowd {
		waiting.Go(func() {
			if _, err := app.Propose(ctx, stopped[i%len(stopped)], nil); err == nil || ctx.Err() == nil {
				t.Errorf("a call to a group without a majority ends with the error %v", err)
			}
		})
	}
	for i, slot := range going {
		time.Sleep(5 * time.Second / time.Duration(len(going)))
		if i%2 == 0 {
			c.expectDecision(app, slot, "v", "v")
		} else {
			byHTTP.awaitStatus(201, rune('d'+i/2%4), "PUT", slots+slot, "k", "v")
		}
	}
}

// slotsByFate returns some slots that have a replica on each of three nodes, and some that do not.
func (c *cluster) slotsByFate(three string) (onAll, others []string) {
	admin := c.as("client-admin.pem")
	for i := range 300 {
		slot, held := fmt.Sprint("s", i), 0
		var inspected struct{ Replicas []struct{ Node string } }
		json.Unmarshal([]byte(admin.awaitStatus(200, 'd', "GET", "/v1/inspect?slot="+slot, "", "")), &inspected)
		for _, replica := range inspected.Replicas {
			held += strings.Count(three, replica.Node)
		}
		if held == 3 {
			onAll = append(onAll, slot)
		} else {
			others = append(others, slot)
		}
	}
	if len(onAll) == 0 || len(others) == 0 {
		c.Fatalf("%d slots are on all of %s, and %d are not", len(onAll), three, len(others))
	}
	return onAll, others
}
