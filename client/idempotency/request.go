package idempotency

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"regexp"
	"slices"

	"github.com/verdict-project/verdict/client"
)

// A request is known by its method, path, query and body, a line each. That must never change.

const maxRequest = 16 << 20

var boundaryForm = regexp.MustCompile(`(?i)^multipart/.*;\s*boundary="?([^";]{1,256})(?:[";]|$)`)

type request struct {
	head, body []byte
	boundary   string // of an upload
}

// readRequest returns a request, or else the response that refuses it.
func readRequest(w http.ResponseWriter, r *http.Request) (_ request, refused []byte) {
	body, err := io.ReadAll(http.MaxBytesReader(w, cmp.Or(r.Body, io.ReadCloser(http.NoBody)), maxRequest))
	if _, tooLarge := errors.AsType[*http.MaxBytesError](err); tooLarge {
		return request{}, problem(http.StatusRequestEntityTooLarge, "The body is too large for a request with an Idempotency-Key.")
	} else if err != nil {
		return request{}, problem(http.StatusBadRequest, "The body is incomplete.")
	}
	target, err := url.ParseRequestURI(r.RequestURI) // r.URL may have lost a prefix
	if err != nil {
		target = r.URL
	}
	head := r.Method + "\n" + target.Path + "\n" + target.RawQuery + "\n"
	if len(body) == 0 { // something may have read it, and then requests that differ would seem alike
		if r.MultipartForm != nil || r.ContentLength > 0 && len(r.PostForm) == 0 {
			return request{}, problem(http.StatusInternalServerError, "The body has been read. Put the idempotency middleware before whatever reads it.")
		}
		return request{head: []byte(head + r.PostForm.Encode())}, nil
	}
	found := request{head: []byte(head), body: body}
	if match := boundaryForm.FindStringSubmatch(r.Header.Get("Content-Type")); match != nil {
		found.boundary = match[1]
	}
	return found, nil
}

// forms returns the bytes by which a request may be known under a name.
//
// An upload gets a new boundary each time that it is built. So a slot keeps the first, and later tries are known as if they had that.
// Release 0.4.0 knows a request only by its own bytes, and decides no such slot.
func (r request) forms(ctx context.Context, c *client.Client, name string) ([][]byte, error) {
	own := slices.Concat(r.head, r.body)
	if r.boundary == "" {
		return [][]byte{own}, nil
	}
	delimiter := []byte("--" + r.boundary)
	first, err := c.Propose(ctx, name+"/once/boundary", delimiter)
	if errors.Is(err, client.ErrSealed) || errors.Is(err, client.ErrRetired) {
		return [][]byte{own}, nil
	} else if err != nil {
		return nil, err
	}
	parts := bytes.Split(r.body, delimiter)
	if bytes.Equal(first.Value, delimiter) || slices.ContainsFunc(parts, func(part []byte) bool { return bytes.Contains(part, first.Value) }) { // which would pass for two
		return [][]byte{own}, nil
	}
	return [][]byte{slices.Concat(r.head, bytes.Join(parts, first.Value)), own}, nil
}
