package server

import (
	"errors"
	"log/slog"
	"net/http"

	"github.com/valyala/fasthttp"
	"github.com/valyala/fasthttp/fasthttpadaptor"

	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/topology"
)

// newHTTPServer serves the slots on fasthttp, and the other routes through its adapter.
func (s *Server) newHTTPServer() *fasthttp.Server {
	others := fasthttpadaptor.NewFastHTTPHandler(s.router())
	return &fasthttp.Server{
		Handler: func(c *fasthttp.RequestCtx) {
			if name, query, ok := cutSlotTarget(string(c.RequestURI())); ok {
				s.serveSlot(c, name, query)
			} else {
				others(c)
			}
		},
		ErrorHandler: func(c *fasthttp.RequestCtx, err error) {
			if errors.Is(err, fasthttp.ErrBodyTooLarge) {
				errValueTooLarge.write(c)
			} else {
				badRequest.because("send HTTP/1.1 or gRPC without TLS").write(c)
			}
		},
		ReadTimeout:                  requestTimeout,
		WriteTimeout:                 writeTimeout,
		IdleTimeout:                  idleTimeout,
		ReadBufferSize:               maxHeaderBytes,
		MaxRequestBodySize:           topology.MaxValue,
		DisablePreParseMultipartForm: true,
		NoDefaultServerHeader:        true,
		Logger:                       slog.NewLogLogger(s.log.Handler(), slog.LevelDebug),
	}
}

// serveSlot proposes for a slot or reads it.
func (s *Server) serveSlot(c *fasthttp.RequestCtx, name, query string) {
	req := node.Request{Propose: c.IsPut()}
	if !req.Propose && !c.IsGet() && !c.IsHead() {
		c.Response.Header.Set("Allow", "GET, HEAD, PUT")
		wrongMethod.because("use GET, HEAD, PUT here").write(c)
		return
	}
	p := decodeTarget(&req, name, query)
	if p == nil && req.Propose {
		if len(c.Request.Header.PeekAll("Idempotency-Key")) > 1 {
			p = badKey.because("the request has several Idempotency-Key headers; send one")
		}
		req.Proposal.Key, req.Proposal.Value = string(c.Request.Header.Peek("Idempotency-Key")), string(c.PostBody())
	}
	if p != nil {
		s.reject(req, p).write(c)
		return
	}
	switch result, p := s.ask(s.stopping, req); {
	case p != nil:
		p.write(c)
	case result.Outcome == node.Undecided:
		errUndecided.write(c)
	default:
		c.SetContentType("application/octet-stream")
		if result.Outcome == node.Won {
			c.SetStatusCode(http.StatusCreated)
		}
		c.SetBodyString(result.Value)
	}
}

var errUndecided = undecided.because("nothing is decided yet; this is no licence to act, for a proposal in flight may still win")

func (p *problem) write(c *fasthttp.RequestCtx) {
	header := http.Header{}
	c.SetBody(p.render(header))
	c.SetStatusCode(p.status)
	for name, values := range header {
		c.Response.Header.Set(name, values[0])
	}
}
