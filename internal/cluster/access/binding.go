package access

import (
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"time"
)

// ClusterHeader holds a cluster's id. In an answer it names the cluster that gave it. In a request it names the
// cluster that is meant, and any other refuses the request.
const ClusterHeader = "Verdict-Cluster"

// BindingGrace is how long a client waits for the other endpoints once most of them agree. It lets a stale endpoint
// be reported, and does not affect which cluster is chosen.
const BindingGrace = 250 * time.Millisecond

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
// and both win a slot. So all are asked, and none may disagree. The choice is made once each has answered or
// failed, or once most have answered: two majorities share an endpoint, and so name one cluster.
//
// That leaves the case in which only the wrong cluster is in reach, which looks just like a sound list with some
// nodes down. Only a pin covers it. Without one, the client stops as soon as it hears of another cluster, unless
// most of its endpoints name its own.
type Binding struct {
	cluster   string
	pinned    bool
	endpoints int
	named     map[string]string // by endpoint: the cluster that it named last, or "" if it has only failed
}

// NewBinding returns a Binding for a number of different endpoints. A pin, unless empty, is the choice.
func NewBinding(endpoints int, pin string) *Binding {
	return &Binding{cluster: pin, pinned: pin != "", endpoints: endpoints, named: map[string]string{}}
}

// Cluster returns the id of the chosen cluster, or "" if there is none yet.
func (b *Binding) Cluster() string { return b.cluster }

// Note records the cluster that an endpoint has named, or with "" that it has failed to name one.
func (b *Binding) Note(endpoint, cluster string) {
	if last, known := b.named[endpoint]; known && last == "" && cluster != "" && b.cluster == "" {
		// An outage has ended, perhaps for the others too, so they must be asked again.
		maps.DeleteFunc(b.named, func(_, named string) bool { return named == "" })
	}
	if cluster != "" || b.named[endpoint] == "" {
		b.named[endpoint] = cluster
	}
	if len(b.named) == b.endpoints {
		b.choose(1)
	}
}

// Named reports whether an endpoint has named the chosen cluster.
func (b *Binding) Named(endpoint string) bool {
	return b.cluster != "" && b.named[endpoint] == b.cluster
}

// Quorate reports whether most endpoints have named some cluster, so that [Binding.StopWaiting] may follow.
func (b *Binding) Quorate() bool { return len(b.named)-b.count("") > b.endpoints/2 }

// StopWaiting chooses the cluster that most endpoints have named, unless another has been named too.
func (b *Binding) StopWaiting() { b.choose(b.endpoints/2 + 1) }

func (b *Binding) choose(least int) {
	if b.cluster != "" || b.Err() != nil {
		return
	}
	for _, cluster := range b.named {
		if cluster != "" && b.count(cluster) >= least {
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
		return len(b.named)-b.count("")-b.count(b.cluster) < b.endpoints
	}
	return b.cluster != "" && b.count(b.cluster) > b.endpoints/2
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
