package peer_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/transport/peer"
)

// The test binary doubles as a neighbour of node 1 that can be paused.
func TestMain(m *testing.M) {
	if id, err := strconv.Atoi(os.Getenv("ECHO_NODE")); err == nil {
		runEcho(uint32(id), os.Getenv("ECHO_TO"))
		return
	}
	m.Run()
}

// echo sends every message back, and answers "downs?" with how often it saw node 1 go down.
type echo struct {
	network atomic.Pointer[peer.Network]
	downs   atomic.Int32
}

func (e *echo) Receive(from uint32, lane peer.Lane, messages [][]byte) {
	for _, m := range messages {
		if string(m) == "downs?" {
			m = fmt.Append(nil, e.downs.Load())
		}
		e.network.Load().Send(from, lane, m)
	}
	e.network.Load().Flush(from)
}

func (e *echo) Changed(_ uint32, up bool) {
	if !up {
		e.downs.Add(1)
	}
}

func runEcho(id uint32, to string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		panic(err)
	}
	var b book
	b.Store(uint32(1), to)
	var e echo
	e.network.Store(peer.New(peer.Config{Self: id, Listener: listener, Address: b.address, Handler: &e}))
	e.network.Load().Keep([]uint32{1})
	fmt.Println(listener.Addr())
	io.Copy(io.Discard, os.Stdin)
}

// spawn starts echo processes as nodes 2 and up, and makes them one's neighbours.
func spawn(t testing.TB, b *book, one *station, count int) (ids []uint32, processes []*os.Process) {
	t.Helper()
	for id := uint32(2); len(ids) < count; id++ {
		cmd := exec.Command(os.Args[0])
		cmd.Env = append(os.Environ(), fmt.Sprint("ECHO_NODE=", id), "ECHO_TO="+one.address)
		cmd.Stderr = os.Stderr
		_, _ = cmd.StdinPipe()
		out, _ := cmd.StdoutPipe()
		if err := cmd.Start(); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() {
			if !t.Failed() {
				cmd.Process.Kill()
			}
			_ = cmd.Process.Signal(syscall.SIGQUIT) // it then prints what it was doing
			_ = cmd.Process.Signal(syscall.SIGCONT)
			if err := cmd.Wait(); t.Failed() {
				t.Logf("node %d ended with: %v", id, err)
			}
		})
		lines := bufio.NewScanner(out)
		lines.Scan()
		b.Store(id, lines.Text())
		ids, processes = append(ids, id), append(processes, cmd.Process)
	}
	one.Keep(ids)
	eventually(t, "all are up", func() bool {
		return !slices.ContainsFunc(ids, func(id uint32) bool { return !one.Echoed(id) })
	})
	return ids, processes
}

func TestAPausedNodeIsDownToOthersButBlamesNobody(t *testing.T) {
	t.Parallel()
	var b book
	one := start(t, &b, 1)
	_, processes := spawn(t, &b, one, 1)

	if err := processes[0].Signal(syscall.SIGSTOP); err != nil {
		t.Error(err)
	}
	one.sees(t, 2, false)
	time.Sleep(3 * time.Second) // for abandoned dials to pile up
	if err := processes[0].Signal(syscall.SIGCONT); err != nil {
		t.Error(err)
	}
	one.sees(t, 2, true)

	eventually(t, "it answers", func() bool { one.tell(2, peer.Urgent, "downs?"); return len(one.inbox) > 0 })
	one.expect(t, message{2, peer.Urgent, "0"})
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		panic(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkQuorum is the shape of a Paxos phase: a small message to four
// processes, and a wait for two answers. It rests between phases, as a node
// does at ordinary load, so that waking up is part of the cost.
func BenchmarkQuorum(b *testing.B) {
	var addresses book
	one := start(b, &addresses, 1)
	ids, _ := spawn(b, &addresses, one, 4)
	var waits []time.Duration
	accept, before := make([]byte, 120), cpuTime()
	for b.Loop() {
		began := time.Now()
		for _, id := range ids {
			one.Send(id, peer.Urgent, accept)
			one.Flush(id)
		}
		<-one.inbox
		<-one.inbox
		waits = append(waits, time.Since(began))
		<-one.inbox
		<-one.inbox
		time.Sleep(300 * time.Microsecond)
	}
	slices.Sort(waits)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(waits[len(waits)/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64(waits[len(waits)*99/100].Microseconds()), "p99-µs")
	b.ReportMetric(float64((cpuTime()-before).Microseconds())/float64(b.N), "cpu-µs/op")
}

// BenchmarkIdle is what a node pays to watch eight neighbours.
func BenchmarkIdle(b *testing.B) {
	var addresses book
	spawn(b, &addresses, start(b, &addresses, 1), 8)
	before := cpuTime()
	for b.Loop() {
		time.Sleep(time.Second)
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(100*(cpuTime()-before).Seconds()/b.Elapsed().Seconds(), "%core")
}
