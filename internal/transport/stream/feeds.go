package stream

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"strings"
)

// Feeds opens feeds. Each has a connection of its own, so that one whose reader is slow holds up nothing else. None is
// kept afterwards: behind a load balancer, that would take each retry to the same node.
type Feeds struct {
	dialer Dialer
	web    *http.Client
}

// Feeds returns a Feeds that reaches nodes as d does.
func (d Dialer) Feeds() Feeds {
	transport := d.transport("http/1.1", ALPN)
	transport.DisableKeepAlives = true
	return Feeds{d, &http.Client{Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}}
}

// post allows for a token that has just been renewed.
func (f Feeds) post(ctx context.Context, url, body string) (*http.Response, error) {
	response, err := f.postOnce(ctx, url, body)
	if earlier, renewed := f.dialer.beforeRenewal(); renewed && err == nil && response.StatusCode == http.StatusUnauthorized {
		response.Body.Close()
		return Feeds{earlier, f.web}.postOnce(ctx, url, body)
	}
	return response, err
}

func (f Feeds) postOnce(ctx context.Context, target, body string) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, target, strings.NewReader(body))
	if err != nil {
		return nil, err
	}
	authorize(request, f.dialer.token())
	if f.dialer.Cluster != "" {
		request.Header.Set(clusterHeader, f.dialer.Cluster)
	}
	response, err := f.web.Do(request)
	if quoting, ok := errors.AsType[*url.Error](err); ok {
		return nil, quoting.Err
	} else if err == nil && f.dialer.Recheck != nil && response.TLS != nil {
		response.Body = &recheckedBody{response.Body, f.dialer.recheckerOf(*response.TLS)}
	}
	return response, err
}

// recheckedBody gives no more of a feed once its node's certificate has been revoked.
type recheckedBody struct {
	io.ReadCloser
	rechecker
}

func (b *recheckedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if err := b.checkIfDue(); err != nil {
		return 0, err
	}
	return n, err
}
