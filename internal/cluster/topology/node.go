package topology

import (
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// Node is one process, on one machine.
type Node struct {
	ID      uint32 // from 1, and never used again
	Name    string
	Address string // HOST:PORT, where it serves clients
	Zone    string // what may fail together with it; empty for nothing
	Leaving bool   // it is handing its seats over, and will then be removed
	// A Spare holds no seats, except while it Covers for the node of that id, which is Away.
	Spare  bool
	Covers uint32
	// Away is set while healing gives the node's seats to others, and until the node is back.
	Away bool
	// Maintenance is set from when the node is drained until it is back. Healing is patient with it meanwhile.
	Maintenance bool
}

// TakesSeats reports whether the node is to have a share of the seats.
func (n Node) TakesSeats() bool { return !n.Leaving && !n.Away && !n.inReserve() }

func (n Node) inReserve() bool { return n.Spare && n.Covers == 0 }

// ParseNode reads "NAME=HOST:PORT" or "NAME=HOST:PORT@ZONE". The ID is left zero.
func ParseNode(text string) (Node, error) {
	name, rest, ok := strings.Cut(text, "=")
	address, zone, zoned := strings.Cut(rest, "@")
	if !ok || zoned && zone == "" {
		return Node{}, fmt.Errorf("cannot read the node %q; write NAME=HOST:PORT or NAME=HOST:PORT@ZONE, such as a=10.0.0.1:7400@east", text)
	}
	node := Node{Name: name, Address: address, Zone: zone}
	return node, node.check()
}

// ParseNodes reads a list of nodes, and one of spares.
func ParseNodes(seated, spares []string) ([]Node, error) {
	nodes := []Node{}
	for i, text := range slices.Concat(seated, spares) {
		n, err := ParseNode(text)
		if err != nil {
			return nil, err
		}
		n.Spare = i >= len(seated)
		nodes = append(nodes, n)
	}
	return nodes, nil
}

// String returns the node as ParseNode reads it.
func (n Node) String() string {
	if n.Zone == "" {
		return n.Name + "=" + n.Address
	}
	return n.Name + "=" + n.Address + "@" + n.Zone
}

// PeerAddress returns where the node listens for other nodes: on PORT+1.
func (n Node) PeerAddress() string {
	host, port := n.hostPort()
	return net.JoinHostPort(host, strconv.Itoa(port+1))
}

// hostPort returns a zero port if the address is malformed.
func (n Node) hostPort() (string, int) {
	host, digits, _ := net.SplitHostPort(n.Address)
	port, err := strconv.ParseUint(digits, 10, 16)
	if err != nil {
		return host, 0
	}
	return host, int(port)
}

var (
	// Names end up in paths, metric labels and certificates.
	label    = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)
	hostName = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9._-]{0,253}$`)
)

const labelRule = "use 1 to 63 letters, digits, dots, dashes and underscores, starting with a letter or digit"

// MaxLabel is the most bytes in the name of a node, a zone or an identity.
const MaxLabel = 63

// CheckLabel says why name cannot name the given kind of thing, or returns nil.
func CheckLabel(name, kind string) error {
	if !label.MatchString(name) {
		return fmt.Errorf("%q cannot name %s; %s", name, kind, labelRule)
	}
	return nil
}

func (n Node) check() error {
	host, port := n.hostPort()
	ip, notIP := netip.ParseAddr(host)
	switch {
	case !label.MatchString(n.Name):
		return CheckLabel(n.Name, "a node")
	case n.Zone != "" && !label.MatchString(n.Zone):
		return fmt.Errorf("node %s: %q cannot name a zone; %s", n.Name, n.Zone, labelRule)
	case port == 0 || port == 65535:
		return fmt.Errorf("node %s: bad address %q; write HOST:PORT with a PORT from 1 to 65534 (peers use PORT+1)", n.Name, n.Address)
	case ip.IsUnspecified() || notIP != nil && !hostName.MatchString(host):
		return fmt.Errorf("node %s: others cannot dial %q; give the machine's own name or IP address", n.Name, n.Address)
	}
	return nil
}

// checkNodes checks each node, and that no two collide.
func checkNodes(nodes []Node) error {
	if count := len(staying(nodes)); count < MinNodes || count > MaxNodes {
		return fmt.Errorf("a cluster has %d to %d nodes, not %d; five survive the loss of any two", MinNodes, MaxNodes, count)
	}
	names, lastID := map[string]bool{}, uint32(0)
	for _, n := range nodes {
		if err := n.check(); err != nil {
			return err
		}
		if n.ID <= lastID {
			return fmt.Errorf("node %s has id %d; ids must rise from 1, in the order listed", n.Name, n.ID)
		}
		if names[n.Name] {
			return fmt.Errorf("two nodes are named %s; give each a name of its own", n.Name)
		}
		names[n.Name], lastID = true, n.ID
	}
	if i, j, found := overlap(nodes); found {
		return fmt.Errorf("the ports of %s and %s overlap: a node uses PORT and PORT+1, so keep ports on one host at least 2 apart", nodes[i], nodes[j])
	}
	return nil
}

// overlap returns the indexes of two nodes that would listen on one port.
func overlap(nodes []Node) (i, j int, found bool) {
	type socket struct {
		host string
		port int
	}
	users := map[socket]int{}
	for j, n := range nodes {
		if n.Leaving {
			continue // its replacement may be the same machine, installed afresh
		}
		host, port := n.hostPort()
		for _, s := range []socket{{canonical(host), port}, {canonical(host), port + 1}} {
			if i, taken := users[s]; taken {
				return i, j, true
			}
			users[s] = j
		}
	}
	return 0, 0, false
}

func staying(nodes []Node) []Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n Node) bool { return n.Leaving })
}

func takingSeats(nodes []Node) []Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n Node) bool { return !n.TakesSeats() })
}

// canonical gives one spelling to a host, as far as that needs no look-up.
func canonical(host string) string {
	if ip, err := netip.ParseAddr(host); err == nil {
		return ip.Unmap().String()
	}
	if strings.EqualFold(host, "localhost") {
		return "127.0.0.1"
	}
	return strings.ToLower(host)
}
