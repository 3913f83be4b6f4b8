package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"syscall"
)

// addresses returns where the node is to listen. Other machines may be able to
// connect only if it has TLS, or is told to be insecure.
func (cfg Config) addresses(ctx context.Context) (clients, peers string, err error) {
	self, ok := cfg.Node.Map.NodeNamed(cfg.Node.Name)
	if !ok {
		return "", "", fmt.Errorf("the cluster file has no node %q; give --node one of its names, such as %s", cfg.Node.Name, cfg.Node.Map.Nodes[0].Name)
	}
	exposed := cfg.TLSDir != "" || cfg.Insecure
	clients = cmp.Or(cfg.Listen, bindAddress(self.Address, exposed))
	peers = cmp.Or(cfg.PeerListen, bindAddress(self.PeerAddress(), exposed))
	if !exposed {
		err = cmp.Or(checkLoopback(ctx, clients), checkLoopback(ctx, peers))
	}
	return clients, peers, err
}

func listen(address string) (net.Listener, error) {
	listener, err := net.Listen("tcp", address)
	switch {
	case errors.Is(err, syscall.EADDRINUSE):
		return nil, fmt.Errorf("%w; is this node running already? If not, stop what holds the port, or change the node's address in the cluster file", err)
	case errors.Is(err, syscall.EADDRNOTAVAIL):
		return nil, fmt.Errorf("%w; is --node this machine's node? If it is behind address translation, give --listen and --peer-listen", err)
	}
	return listener, err
}

// bindAddress turns a host name into every interface. What the name means here
// need not be what it means to others: Debian maps a machine's own name to
// 127.0.1.1, and a cloud may map it to an address that only the gateway has.
func bindAddress(advertised string, exposed bool) string {
	host, port, _ := net.SplitHostPort(advertised)
	if _, err := netip.ParseAddr(host); err == nil || !exposed || strings.EqualFold(host, "localhost") {
		return advertised
	}
	return net.JoinHostPort("", port)
}

func checkLoopback(ctx context.Context, address string) error {
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		return fmt.Errorf("cannot listen on %q; write HOST:PORT, or :PORT for every interface", address)
	}
	// A name that cannot be resolved is not known to be loopback.
	ips, _ := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	if len(ips) == 0 || slices.ContainsFunc(ips, func(ip netip.Addr) bool { return !ip.IsLoopback() }) {
		return fmt.Errorf("%s is not a loopback address, and whoever can reach it could decide any slot for ever; "+
			"make certificates with 'verdict certs' and give --tls, or allow plain text and no credentials with --insecure", address)
	}
	return nil
}
