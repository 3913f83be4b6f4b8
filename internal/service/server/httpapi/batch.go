package httpapi

import (
	"io"
	"net/http"

	"google.golang.org/protobuf/encoding/protojson"

	verdictv1 "github.com/verdict-project/verdict/api/verdict/v1"
	"github.com/verdict-project/verdict/internal/service/server/reply"
)

const maxBatchBytes = 4 << 20 // as in gRPC

// serveBatch is gRPC's Batch over HTTP, with its messages in JSON.
func (a *API) serveBatch(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxBatchBytes))
	if err != nil {
		reply.BadRequest.Because("the body is broken, or has over %d bytes; nothing was proposed", maxBatchBytes).ServeHTTP(w, r)
		return
	}
	var in verdictv1.BatchRequest
	if protojson.Unmarshal(body, &in) != nil { // the error would quote the body, and so perhaps a value
		reply.BadRequest.Because(`send JSON such as {"calls": [{"propose": {"slot": "a", "value": "BASE64"}}, {"read": {"slot": "b"}}]}`).ServeHTTP(w, r)
		return
	}
	out, p := a.RPC.BatchFrom(callerOf(r), &in)
	if p != nil {
		p.ServeHTTP(w, r)
		return
	}
	body, _ = protojson.MarshalOptions{EmitDefaultValues: true}.Marshal(out) // only text that is not UTF-8 fails
	w.Header().Set("Content-Type", "application/json")
	w.Write(body)
}
