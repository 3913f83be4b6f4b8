//go:build long

package test

import (
	"context"
	"flag"
	"fmt"
	"net"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/lab/local"
)

var (
	slowRate    = flag.String("slowlink.rate", "5mbit", "of the owner's link, each way")
	slowResults = flag.Int("slowlink.bytes", 3900, "in each result")
	slowLease   = flag.Duration("slowlink.lease", 6*time.Second, "the time to take over after")
)

// shaping gives the address 127.0.0.2 a link with a buffer of 60 kB each way.
const shaping = `ip link set lo up mtu 1500 gso_max_size 1500
tc qdisc add dev lo root handle 1: htb
for way in 2:src 3:dst; do
	tc class add dev lo parent 1: classid 1:${way%:*} htb rate 1gbit quantum 1500
	tc qdisc add dev lo parent 1:${way%:*} tbf rate $0 burst 6k limit 60k
	tc filter add dev lo parent 1: protocol ip u32 match ip ${way#*:} 127.0.0.2/32 flowid 1:${way%:*}
done`

func TestABurstOfResultsOnASlowLinkIsRecordedAndCostsNoClaim(t *testing.T) {
	if os.Getenv("VERDICT_TEST_SHAPED") == "" {
		shaped := func(args ...string) *exec.Cmd {
			cmd := exec.CommandContext(t.Context(), "sh", append([]string{"-ec", shaping + "\n" + `exec "$@"`, *slowRate}, args...)...)
			cmd.Env, cmd.SysProcAttr = append(os.Environ(), "VERDICT_TEST_SHAPED=1"), &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
			return cmd
		}
		if said, err := shaped("true").CombinedOutput(); err != nil {
			t.Skipf("it needs root, and tc: %v: %s", err, said)
		}
		said, err := shaped(os.Args[0], "-test.v", "-test.run", t.Name(), fmt.Sprint("-slowlink.bytes=", *slowResults), fmt.Sprint("-slowlink.lease=", *slowLease)).CombinedOutput()
		if t.Logf("%s", said); err != nil {
			t.Fatal(err)
		}
		return
	}
	const runs = 1000
	s := startSite(t, local.Config{})
	slow := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}
	owner, err := client.New(s.Endpoints(), client.WithTLS(s.Client.TLS), client.WithCluster(s.ID()), client.WithDialer(slow.DialContext))
	s.check(err)
	defer owner.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	var claimed, calls sync.WaitGroup
	var unrecorded, repeated atomic.Int32
	finish := make(chan struct{})
	for i := range runs {
		name, begun := fmt.Sprint("job/", i), sync.OnceFunc(claimed.Done)
		claimed.Add(1)
		calls.Go(func() {
			defer begun()
			result, err := owner.Once(ctx, name, nil, func(context.Context, int) ([]byte, error) {
				if begun(); i%10 == 0 {
					calls.Go(func() {
						_, _ = s.verdict.Once(ctx, name, nil, func(context.Context, int) ([]byte, error) { repeated.Add(1); return nil, nil }, client.TakeOverAfter(*slowLease))
					})
				}
				<-finish
				return make([]byte, *slowResults), nil
			}, client.TakeOverAfter(*slowLease))
			if (err != nil || !result.Ran) && unrecorded.Add(1) == 1 {
				t.Log("the first that is not recorded:", err)
			}
		})
	}
	claimed.Wait()
	time.Sleep(*slowLease)
	began := time.Now()
	close(finish)
	calls.Wait()
	if t.Log("the results took", time.Since(began)); unrecorded.Load() > 0 || repeated.Load() > 0 {
		t.Errorf("of %d results %d are not recorded, and a rival has repeated %d of %d runs", runs, unrecorded.Load(), repeated.Load(), runs/10)
	}
}
