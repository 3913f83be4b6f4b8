package h2

import (
	"net/http"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2"
)

// headerBlock decodes the headers or trailers of one request after another, and checks them by section 8 of RFC 9113.
// It uses the same http.Request for all, so only a value that is new to the connection is allocated.
type headerBlock struct {
	decoder decoder
	table   *table
	limit   int
	begun   []byte // the fragments so far, of a block that has several

	request    http.Request
	values     [usualFields]string // the first value of each name in request.Header
	scheme     string
	stream     uint32
	endsStream bool
	malformed  bool
	pseudo     uint8 // a bit for each pseudo-header that has come
	fields     int   // the other headers
	size       int   // decoded, as SETTINGS_MAX_HEADER_LIST_SIZE counts
	sent       int   // as it came, and a weight for each frame
}

const (
	// usualFields and usualName bound what is kept from one request to the next.
	usualFields = 32
	usualName   = 64
	// A block of up to oversizeFactor times the limit is decoded and refused, which costs only its own request. A larger one
	// ends the connection, since no later block can be decoded without it. The factor exceeds what fits into HAProxy's
	// buffer, because callers share that balancer's connections.
	oversizeFactor = 8
)

func (b *headerBlock) begin(f *http2.HeadersFrame) {
	b.stream, b.endsStream, b.malformed = f.StreamID, f.StreamEnded(), f.Priority.StreamDep == f.StreamID
	b.pseudo, b.fields, b.size, b.sent = 0, 0, 0, 0
}

// forget lets go of the block that was decoded last.
func (b *headerBlock) forget() {
	r := &b.request
	r.Method, r.RequestURI, r.Host, b.scheme = "", "", "", ""
	clear(b.values[:min(b.fields, usualFields)])
	if clear(r.Header); b.fields > usualFields {
		r.Header = http.Header{}
	}
}

func (b *headerBlock) decode(fragment []byte, last bool) error {
	const frameWeight = 18 // so that empty frames end too
	if b.sent += frameWeight + len(fragment); b.sent > oversizeFactor*b.limit {
		return http2.ConnectionError(http2.ErrCodeEnhanceYourCalm)
	}
	if !last {
		b.begun = append(b.begun, fragment...)
		return nil
	}
	if b.begun != nil {
		fragment, b.begun = append(b.begun, fragment...), nil
	}
	if b.decoder.decode(b.table, fragment, b.add) != nil {
		return http2.ConnectionError(http2.ErrCodeCompression)
	}
	return nil
}

func (b *headerBlock) oversized() bool { return b.size > b.limit }

func (b *headerBlock) add(f *field) {
	switch b.size += f.size(); {
	case b.oversized() || b.malformed:
	case f.control:
		b.malformed = true
	case !f.valid:
		b.malformed = !b.addPseudo(f)
	default:
		b.malformed = !b.addOrdinary(f)
	}
}

func (b *headerBlock) addPseudo(f *field) (ok bool) {
	var bit uint8
	switch r := &b.request; f.name {
	case ":method":
		r.Method, bit = f.value, 1
	case ":scheme":
		b.scheme, bit = f.value, 2
	case ":authority":
		r.Host, bit = f.value, 4
	case ":path":
		r.RequestURI, bit = f.value, 8
	}
	ok = bit != 0 && b.pseudo&bit == 0 && b.fields == 0
	b.pseudo |= bit
	return ok
}

func (b *headerBlock) addOrdinary(f *field) (ok bool) {
	values := b.request.Header[f.name]
	if values == nil && b.fields < usualFields {
		values = b.values[b.fields : b.fields : b.fields+1]
	}
	b.request.Header[f.name] = append(values, f.value)
	b.fields++
	return f.name != "Te" || (f.value == "trailers" || f.value == "") && len(values) == 0
}

// complete fills in the rest of the request, and reports whether it has all that it must. CONNECT is not served.
func (b *headerBlock) complete() bool {
	r := &b.request
	if host := r.Header.Get("Host"); r.Host == "" {
		r.Host = host // it may have neither, as when a load balancer passes on HTTP/1.0
	} else if host != "" && !sameAuthority(host, r.Host, b.scheme) {
		return false
	}
	return httpguts.ValidHeaderFieldName(r.Method) && r.Method != http.MethodConnect &&
		(b.scheme == "https" || b.scheme == "http") && httpguts.ValidHostHeader(r.Host) &&
		(strings.HasPrefix(r.RequestURI, "/") || r.RequestURI == "*") && !strings.Contains(r.RequestURI, "\t")
}

func sameAuthority(a, b, scheme string) bool {
	usualPort := ":443"
	if scheme == "http" {
		usualPort = ":80"
	}
	return strings.EqualFold(strings.TrimSuffix(a, usualPort), strings.TrimSuffix(b, usualPort))
}

// statedLength returns the length that the request gives its body, or -1 if it gives none. It is not ok if no body could
// have that length.
func (b *headerBlock) statedLength() (length int64, ok bool) {
	stated := b.request.Header["Content-Length"]
	if stated == nil {
		return -1, true
	}
	for _, other := range stated[1:] {
		if other != stated[0] {
			return -1, false
		}
	}
	n, err := strconv.ParseUint(stated[0], 10, 63)
	if err != nil {
		return -1, false
	}
	return int64(n), true
}
