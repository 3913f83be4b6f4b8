// Package statuspage is the web page that shows how a cluster stands.
package statuspage

import (
	"crypto/sha256"
	_ "embed"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"strings"
)

var (
	//go:embed page.html
	skeleton string
	//go:embed page.css
	style string
	//go:embed map.js
	mapScript string
	//go:embed page.js
	pageScript string

	script   = "'use strict';\n" + mapScript + pageScript
	document = strings.NewReplacer("<style></style>", "<style>"+style+"</style>", "<script></script>", "<script>"+script+"</script>").Replace(skeleton)

	// The page shows values, which are any client's bytes. Should one ever be
	// taken for markup, this keeps it from running.
	policy = fmt.Sprintf("default-src 'none'; connect-src 'self'; img-src data:; frame-ancestors 'none'; style-src %s; script-src %s", hash(style), hash(script))
)

func hash(source string) string {
	sum := sha256.Sum256([]byte(source))
	return "'sha256-" + base64.StdEncoding.EncodeToString(sum[:]) + "'"
}

// Serve answers with the page that every node serves at /status. It is one document, which loads nothing
// but its data, from the node that served it.
func Serve(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	w.Header().Set("Content-Security-Policy", policy)
	io.WriteString(w, document)
}
