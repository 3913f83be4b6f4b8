package access

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"regexp"
	"slices"
	"syscall"
	"time"
)

// ClusterHeader holds a cluster's id. In an answer it names the cluster that gave it. In a request it names the
// cluster that is meant, and any other refuses the request.
const ClusterHeader = "Verdict-Cluster"

// BindingGrace is how long a client waits for the other endpoints once most of them agree. It lets a stale endpoint
// be reported, and does not affect which cluster is chosen.
const BindingGrace = 250 * time.Millisecond

// slowFailure is how long an endpoint must take to fail for that to count as silence. Such a failure is most likely
// the work of a timer: the client's, a resolver's or a proxy's.
const slowFailure = time.Second

// IsSilence reports whether a failure to name a cluster, with any error, may not be the endpoint's own doing.
//
// Of the failures to connect, only a refusal is. The others come from this machine, a router or a resolver, and say
// only that the endpoint was not reached.
func IsSilence(err error, took time.Duration) bool {
	const refusedOnWindows = syscall.Errno(10061)
	if op, ok := errors.AsType[*net.OpError](err); ok && op.Op == "dial" && !errors.Is(op, syscall.ECONNREFUSED) && !errors.Is(op, refusedOnWindows) {
		return true
	}
	return took >= slowFailure || errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled)
}

// ErrWrongCluster says that some endpoint leads to another cluster than the rest, or than the one that was pinned.
var ErrWrongCluster = errors.New("an endpoint leads to the wrong cluster")

var clusterID = regexp.MustCompile(`^[0-9a-f]{32}$`)

// CheckClusterID returns an error unless id is empty or can be a cluster's.
func CheckClusterID(id string) error {
	if id != "" && !clusterID.MatchString(id) {
		return errors.New("a cluster's id is 32 hex digits in lower case; copy it from the cluster file")
	}
	return nil
}

// Binding chooses the one cluster whose answers a client takes. The client sends no call before it has chosen.
//
// The first endpoint to answer must not choose, or two clients with the same endpoints could choose differently,
// and both win a slot. So all are asked, and none may disagree. The choice is made once most have answered, since two
// majorities share an endpoint and so name one cluster; or once each has answered or refused.
//
// No length of silence counts as a refusal, since the silent endpoint may be the right one. Nor can a cluster answer
// for a silent endpoint, as its present or former node: the address may have passed to another cluster, unknown to it.
// So however slow any endpoints are, clients with the same list choose the same cluster, or none.
//
// That leaves the case in which every right endpoint refuses, which looks just like a sound list with some
// stale entries. Only a pin covers it. Without one, the client stops as soon as it hears of another cluster, unless
// most of its endpoints name its own.
type Binding struct {
	cluster   string
	pinned    bool
	endpoints []string
	named     map[string]string // by endpoint: the cluster that it named last, or "" if it has only failed
	silent    map[string]bool   // by endpoint: whether its last failure was silence
}

// NewBinding returns a Binding for some different endpoints. A pin, unless empty, is the choice.
func NewBinding(endpoints []string, pin string) *Binding {
	return &Binding{cluster: pin, pinned: pin != "", endpoints: endpoints, named: map[string]string{}, silent: map[string]bool{}}
}

// Cluster returns the id of the chosen cluster, or "" if there is none yet.
func (b *Binding) Cluster() string { return b.cluster }

// Note records the cluster that an endpoint has named, or with "" that it has failed to name one, and then whether it
// was silent.
func (b *Binding) Note(endpoint, cluster string, silent bool) {
	if last, known := b.named[endpoint]; known && last == "" && cluster != "" && b.cluster == "" {
		// An outage has ended, perhaps for the others too, so they must be asked again.
		maps.DeleteFunc(b.named, func(_, named string) bool { return named == "" })
	}
	if cluster != "" || b.named[endpoint] == "" {
		b.named[endpoint], b.silent[endpoint] = cluster, silent && cluster == ""
	}
	if len(b.named) == len(b.endpoints) {
		b.choose(func(cluster string) bool { return b.doubtAbout(cluster) == "" })
	}
}

// doubtAbout returns an endpoint whose answer a choice of the cluster must wait for, or "".
func (b *Binding) doubtAbout(cluster string) string {
	if b.count(cluster) > len(b.endpoints)/2 {
		return ""
	}
	for _, endpoint := range b.endpoints {
		if _, known := b.named[endpoint]; !known || b.silent[endpoint] {
			return endpoint
		}
	}
	return ""
}

// Doubt returns why no cluster has been chosen although one has been named, if a silent endpoint is the reason.
func (b *Binding) Doubt() error {
	for _, cluster := range b.named {
		if b.cluster == "" && cluster != "" && b.doubtAbout(cluster) != "" {
			return fmt.Errorf("%s is silent, and may lead to another cluster than %s; correct the endpoints, or name the right cluster in VERDICT_CLUSTER",
				b.doubtAbout(cluster), cluster)
		}
	}
	return nil
}

// Named reports whether an endpoint has named the chosen cluster.
func (b *Binding) Named(endpoint string) bool {
	return b.cluster != "" && b.named[endpoint] == b.cluster
}

// Quorate reports whether most endpoints have named some cluster, so that [Binding.StopWaiting] may follow.
func (b *Binding) Quorate() bool { return len(b.named)-b.count("") > len(b.endpoints)/2 }

// StopWaiting chooses the cluster that most endpoints have named, unless another has been named too.
func (b *Binding) StopWaiting() {
	b.choose(func(cluster string) bool { return b.count(cluster) > len(b.endpoints)/2 })
}

func (b *Binding) choose(certain func(cluster string) bool) {
	if b.cluster != "" || b.Err() != nil {
		return
	}
	for _, cluster := range b.named {
		if cluster != "" && certain(cluster) {
			b.cluster = cluster
			return
		}
	}
}

func (b *Binding) count(cluster string) (n int) {
	for _, named := range b.named {
		if named == cluster {
			n++
		}
	}
	return n
}

// Confirmed reports whether the choice stands whatever the remaining endpoints say.
func (b *Binding) Confirmed() bool {
	if b.pinned {
		return len(b.named)-b.count("")-b.count(b.cluster) < len(b.endpoints)
	}
	return b.cluster != "" && b.count(b.cluster) > len(b.endpoints)/2
}

// Err returns an [ErrWrongCluster] while the client must make no call.
func (b *Binding) Err() error {
	if b.Confirmed() {
		return nil
	}
	who, expected := "this client", b.cluster
	for _, endpoint := range slices.Sorted(maps.Keys(b.named)) {
		switch cluster := b.named[endpoint]; {
		case cluster == "" || cluster == expected:
		case expected == "":
			who, expected = endpoint, cluster
		default:
			return fmt.Errorf("%w: %s belongs to cluster %s, and %s to %s; correct the endpoints, or name the right cluster in VERDICT_CLUSTER",
				ErrWrongCluster, endpoint, cluster, who, expected)
		}
	}
	return nil
}
