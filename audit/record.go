package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/verdict-project/verdict/audit/door"
	"github.com/verdict-project/verdict/audit/load"
	"github.com/verdict-project/verdict/audit/record"
	"github.com/verdict-project/verdict/client"
)

func recordCommand(args []string) error {
	r := load.Recorder{Out: record.NewWriter(os.Stdout)}
	flags := flag.NewFlagSet("record", flag.ExitOnError)
	ca := flags.String("ca", "", "speak TLS, and trust the authority in `FILE`")
	credential := flags.String("credential", "", "the `FILE` with the client's certificate and key")
	duration := flags.Duration("for", time.Hour, "how long to offer load, unless interrupted")
	patience := flags.Duration("patience", door.Timeout, "how long to wait for one node; the Go client always gets the default")
	flags.StringVar(&r.Prefix, "prefix", fmt.Sprintf("audit/%d/", time.Now().Unix()), "of the slots' names; no slot may have it yet")
	flags.Float64Var(&r.Rate, "rate", 3000, "new slots a second")
	flags.Uint64Var(&r.Seed, "seed", 1, "of the workload")
	flags.Parse(args)

	config, err := loadTLS(*ca, *credential)
	if err != nil {
		return err
	}
	var addresses []string
	for _, arg := range flags.Args() {
		name, address, ok := strings.Cut(arg, "=")
		if !ok {
			return errors.New(usage)
		}
		addresses = append(addresses, address)
		node := door.NewNode(name, address, config)
		node.Patience = *patience
		r.Nodes = append(r.Nodes, node)
	}
	c, err := client.New(addresses, client.WithTLS(config))
	if err != nil {
		return err
	}
	defer c.Close()
	r.Client = func(call record.Call) record.Answer { return viaClient(c, call) }

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	ctx, cancel := context.WithTimeout(ctx, *duration)
	defer cancel()
	fmt.Fprintf(os.Stderr, "%v; reading back\n", r.Run(ctx))
	stop()
	r.ReadBack()
	return r.Out.Flush()
}

func loadTLS(ca, credential string) (*tls.Config, error) {
	if ca == "" {
		return nil, nil
	}
	authority, err := os.ReadFile(ca)
	if err != nil {
		return nil, err
	}
	certificate, err := tls.LoadX509KeyPair(credential, credential)
	config := &tls.Config{RootCAs: x509.NewCertPool(), Certificates: []tls.Certificate{certificate}}
	config.RootCAs.AppendCertsFromPEM(authority)
	return config, err
}

// viaClient is the audit's one use of Verdict's code. The Go client is under audit here, and has no part in judging.
func viaClient(c *client.Client, call record.Call) record.Answer {
	ctx, cancel := context.WithTimeout(context.Background(), door.Timeout)
	defer cancel()
	var decision client.Decision
	var err error
	if call.Op == record.Propose {
		decision, err = c.Propose(ctx, call.Slot, []byte(call.Value), client.WithKey(call.Key))
	} else {
		decision.Value, err = c.Read(ctx, call.Slot)
	}
	switch {
	case err == nil:
		return door.Outcome(call.Op, decision.Value, decision.Won || call.Op == record.Read)
	case errors.Is(err, client.ErrUndecided):
		return record.Answer{Status: record.Undecided}
	case errors.Is(err, context.DeadlineExceeded):
		return record.Answer{Status: record.TimedOut, Body: err.Error()}
	}
	// The client promises to try until its context ends.
	return record.Answer{Status: record.Malformed, Body: err.Error()}
}
