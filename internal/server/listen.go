package server

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"syscall"
)

// listen opens the address that others know this node by, or override if that
// is given. Only with insecure may other machines be able to connect.
func listen(ctx context.Context, advertised, override string, insecure bool) (net.Listener, error) {
	address := override
	if address == "" {
		address = bindAddress(advertised, insecure)
	}
	if !insecure {
		if err := checkLoopback(ctx, address); err != nil {
			return nil, err
		}
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", address)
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
func bindAddress(advertised string, insecure bool) string {
	host, port, _ := net.SplitHostPort(advertised)
	if _, err := netip.ParseAddr(host); err == nil || !insecure || strings.EqualFold(host, "localhost") {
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
			"if only trusted machines can, allow plain text and no credentials with --insecure", address)
	}
	return nil
}
