//go:build known && linux

package deadlines

import (
	"context"
	"crypto/rand"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/lab/history"
	"github.com/verdict-project/verdict/internal/lab/known"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
)

// offered counts some calls, and those that had no answer in time.
type offered struct {
	sync.WaitGroup
	calls, late atomic.Int64
}

// offer begins calls at a steady rate, and returns once it has begun the last.
func offer(perSecond float64, lasting time.Duration, call func() error) *offered {
	o, began := new(offered), time.Now()
	for i := range int(perSecond * lasting.Seconds()) {
		time.Sleep(time.Until(began.Add(time.Duration(float64(i) / perSecond * float64(time.Second)))))
		o.calls.Add(1)
		o.Go(func() {
			if asked := time.Now(); call() != nil || time.Since(asked) > history.Patience {
				o.late.Add(1)
			}
		})
	}
	return o
}

// capacityOf returns the calls a second of a closed loop.
func capacityOf(callers int, call func() error) float64 {
	var all sync.WaitGroup
	var answered atomic.Int64
	began := time.Now()
	for range callers {
		all.Go(func() {
			for time.Since(began) < 3*time.Second {
				if call() == nil {
					answered.Add(1)
				}
			}
		})
	}
	all.Wait()
	return float64(answered.Load()) / time.Since(began).Seconds()
}

func TestKnownIssueACrowdsClaimsAreLateAfterASurge(t *testing.T) {
	var cores []int
	for _, core := range strings.Split(takeCores(t), ",")[:5] {
		number, _ := strconv.Atoi(core)
		cores = append(cores, number)
	}
	nodes := localtest.Start(t, local.Config{Cores: cores})
	connect := func() *client.Client {
		c, err := client.New(nodes.Endpoints(), client.WithCluster(nodes.ID()))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { c.Close() })
		return c
	}
	crowd, other, ctx := make([]*client.Client, 200), connect(), context.Background()
	for i := range crowd {
		crowd[i] = connect()
	}
	var calls atomic.Int64
	claim := func() error {
		names, prefix := make([]string, 1000), rand.Text()
		for i := range names {
			names[i] = prefix + strconv.Itoa(i)
		}
		got, err := crowd[calls.Add(1)%int64(len(crowd))].Claim(ctx, "owner", names)
		if err == nil && !got.Won {
			t.Errorf("a claim of new names has lost %q", got.Name)
		}
		return err
	}
	const surgeLasts, settling, watched = 3 * time.Second, 2 * time.Second, 5 * time.Second
	capacity, beside := capacityOf(8, claim), make(chan *offered)
	go func() {
		beside <- offer(100, surgeLasts+settling+watched, func() error { _, err := other.Propose(ctx, rand.Text(), nil); return err })
	}()
	surge, soon, later, plain := offer(3*capacity, surgeLasts, claim), offer(capacity/2, settling, claim), offer(capacity/2, watched, claim), <-beside
	for _, o := range []*offered{surge, soon, later, plain} {
		o.Wait()
	}
	var broken error
	if later.late.Load() > 0 {
		broken = fmt.Errorf("from %v after the surge, %d of %d claims had no answer in time", settling, later.late.Load(), later.calls.Load())
	}
	known.Race(t, broken, known.AtMost("claims that were late", later.late.Load(), later.calls.Load()*9/10),
		known.AtMost("another client's proposals that were late", plain.late.Load(), plain.calls.Load()/10))
}
