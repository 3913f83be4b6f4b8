package chaos

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/lab/history"
	"github.com/verdict-project/verdict/internal/lab/load"
	"github.com/verdict-project/verdict/internal/lab/workload"
)

// A long freeze at the peak leaves more callers waiting than one process has files for. So a run can deal its
// workload's requests out to senders, which are processes of their own. Each reads an order, and then the nodes to
// ask, until its input ends. It writes a record, which the run takes in as it comes. The run keeps the probes.

// sendersStartAfter is the time that senders get to start and connect, so that they begin the plan together.
const sendersStartAfter = 250 * time.Millisecond

// order is what a sender is to do.
type order struct {
	Workload           *workload.Workload
	Share              load.Share
	Endpoints, Clients []string
	Asked              []int
	Cluster, Prefix    string
	Patience           time.Duration
	Origin             time.Time
}

// driveSenders is drive, in r.Senders processes.
func (r *run) driveSenders(ctx context.Context, prefix string) error {
	senders, ctx := errgroup.WithContext(ctx)
	for i := range r.Senders {
		o := order{r.Workload, load.Share{Number: i, Of: r.Senders}, r.Endpoints, r.Clients, r.asked(), r.Client.Cluster, prefix, r.Patience, r.origin}
		senders.Go(func() error { return r.driveSender(ctx, o) })
	}
	return senders.Wait()
}

func (r *run) driveSender(ctx context.Context, o order) error {
	cmd := exec.Command(r.Binary, append([]string{"chaos", "send"}, r.cluster.Flags...)...)
	// With a thread for every core in each, the senders would spend those cores on looking for work.
	cmd.Env = append(cmd.Environ(), fmt.Sprint("GOMAXPROCS=", runtime.GOMAXPROCS(0)/r.Senders+1), "GOGC=400")
	var log strings.Builder
	cmd.Stderr = &log
	in, inErr := cmd.StdinPipe()
	out, outErr := cmd.StdoutPipe()
	if err := errors.Join(inErr, outErr); err != nil {
		return err
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	go func() {
		defer in.Close()
		orders := json.NewEncoder(in)
		_ = orders.Encode(o) // a sender that has died is found by its record
		every(ctx, watchInterval, func() { _ = orders.Encode(r.asked()) })
	}()
	s, err := readRequests(json.NewDecoder(bufio.NewReaderSize(out, 1<<16)), func(request history.Request) {
		r.requests.Add(1)
		r.history.Add(request)
		if request.Outcome == history.Won {
			r.addWinner(request.Slot, request.Key, request.Value)
		}
	})
	if err != nil {
		_ = cmd.Process.Kill() // it may have ended already
	}
	if err := errors.Join(err, cmd.Wait()); err != nil {
		return fmt.Errorf("sender %d: %w\n%s", o.Share.Number, err, &log)
	}
	r.unsent.Add(s.Unsent)
	for _, stall := range s.Stalls {
		r.stateLog.hostStall(stall)
	}
	return nil
}

// Send is the whole work of a sender.
func Send(ctx context.Context, as access.Client, in io.Reader, out io.WriteCloser) error {
	var o order
	orders := json.NewDecoder(in)
	if err := orders.Decode(&o); err != nil {
		return err
	}
	as.Cluster = o.Cluster
	now := time.Now()
	r := &run{Config: Config{Endpoints: o.Endpoints, Client: as, Clients: o.Clients, Patience: o.Patience}, origin: now.Add(o.Origin.Sub(now))}
	r.stateLog = newStateLog(nil, r.now)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if err := r.connect(ctx); err != nil {
		return err
	}
	defer r.clients.close()
	r.history, r.file = nil, newRecord(out, r.origin)
	r.setNodes(o.Asked)
	loading, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		defer stop()
		for {
			var nodes []int
			if orders.Decode(&nodes) != nil {
				return
			}
			r.setNodes(nodes)
		}
	}()
	var beside sync.WaitGroup
	beside.Go(func() { r.watchRecorder(ctx, nil) })
	beside.Go(func() { every(loading, idleInterval, r.dropIdle) })
	beside.Go(func() { every(ctx, watchInterval, r.file.flush) })
	err := r.drive(loading, load.Config{Workload: o.Workload, Prefix: o.Prefix, Share: o.Share, Start: r.origin.Add(sendersStartAfter)}, r.Clients)
	cancel()
	beside.Wait()
	return errors.Join(err, r.file.finish(&summary{Unsent: r.unsent.Load(), Stalls: r.stateLog.hostStalls}))
}
