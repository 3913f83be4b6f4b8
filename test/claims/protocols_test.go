//go:build long

package claims

import (
	"context"
	"crypto/tls"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/lab/load"
	"github.com/verdict-project/verdict/internal/lab/workload"
)

// statusCode is an HTTP status, to which the other protocols are mapped, or 0 without a well-formed answer.
type statusCode int

const decided, won, undecided, overloaded, unavailable statusCode = 200, 201, 404, 429, 503

func (s statusCode) Tells() bool   { return s == decided || s == won }
func (s statusCode) Answers() bool { return s.Tells() || s == undecided }

type call struct {
	Propose          bool
	Slot, Key, Value string
	Wait             time.Duration
}

func (c call) request() workload.Request {
	r := workload.Request{Slot: c.Slot, Key: c.Key, Value: []byte(c.Value), Wait: c.Wait}
	if c.Propose {
		r.Kind = workload.First
	}
	return r
}

// answer has the decided value in its Body, or else the reason.
type answer struct {
	Status statusCode
	Body   string
}

func answerOf(a load.Answer) answer {
	switch {
	case a.Malformed != nil:
		return answer{Body: a.Malformed.Error()}
	case a.Err != nil:
		return answer{statusCode(a.Status), a.Err.Error()}
	}
	return answer{statusCode(a.Status), string(a.Value)}
}

// protocols asks one node by each of the public protocols.
type protocols struct {
	Patience time.Duration
	http1    *load.HTTP
	http2    *load.Stock
}

func connect(address string, config *tls.Config) *protocols {
	as := access.Client{TLS: config}
	p := &protocols{10 * time.Second, load.NewHTTP(address), load.NewStock(address, as, true)}
	p.http1.Client, p.http1.Strict = as, true
	p.http2.ShareConnections()
	return p
}

func (p *protocols) HTTP(c call) answer { return p.ask(p.http1, c) }
func (p *protocols) GRPC(c call) answer { return p.ask(load.GRPC{Stock: p.http2}, c) }

func (p *protocols) ask(target load.Target, c call) answer {
	ctx, cancel := context.WithTimeout(context.Background(), p.Patience)
	defer cancel()
	return answerOf(target.Ask(ctx, new(c.request())))
}

func (p *protocols) Batch(calls []call) (answers []answer) {
	ctx, cancel := context.WithTimeout(context.Background(), p.Patience)
	defer cancel()
	var requests []workload.Request
	for _, c := range calls {
		requests = append(requests, c.request())
	}
	for _, a := range p.http1.Batch(ctx, requests) {
		answers = append(answers, answerOf(a))
	}
	return answers
}
