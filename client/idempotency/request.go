package idempotency

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"regexp"
)

// A request is known by its method, path, query and body, a line each. That must never change.

const maxRequest = 16 << 20

var boundaryForm = regexp.MustCompile(`(?i)^multipart/.*;\s*boundary="?([^";]+)`)

// readRequest returns a request's body and the forms by which it may be known, or else the response that refuses it.
//
// An upload gets a new boundary each time that it is built, so it is known by its parts. Release 0.4.0 knew it by its bytes, which are its second form.
func readRequest(w http.ResponseWriter, r *http.Request) (body []byte, forms [][]byte, refused []byte) {
	body, err := io.ReadAll(http.MaxBytesReader(w, cmp.Or(r.Body, io.ReadCloser(http.NoBody)), maxRequest))
	if _, tooLarge := errors.AsType[*http.MaxBytesError](err); tooLarge {
		return nil, nil, problem(http.StatusRequestEntityTooLarge, "The body is too large for a request with an Idempotency-Key.")
	} else if err != nil {
		return nil, nil, problem(http.StatusBadRequest, "The body is incomplete.")
	}
	target, err := url.ParseRequestURI(r.RequestURI) // r.URL may have lost a prefix
	if err != nil {
		target = r.URL
	}
	head := r.Method + "\n" + target.Path + "\n" + target.RawQuery + "\n"
	if len(body) == 0 { // something may have read it, and then requests that differ would seem alike
		if r.MultipartForm != nil || r.ContentLength > 0 && len(r.PostForm) == 0 {
			return nil, nil, problem(http.StatusInternalServerError, "The body has been read. Put the idempotency middleware before whatever reads it.")
		}
		return nil, [][]byte{[]byte(head + r.PostForm.Encode())}, nil
	}
	if boundary := boundaryForm.FindStringSubmatch(r.Header.Get("Content-Type")); boundary != nil {
		parts := []byte(head)
		for part := range bytes.SplitSeq(body, []byte("--"+boundary[1])) {
			parts = fmt.Appendf(parts, "%d\n%s", len(part), part)
		}
		forms = append(forms, parts)
	}
	return body, append(forms, append([]byte(head), body...)), nil
}
