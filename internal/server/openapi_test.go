package server_test

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"

	"github.com/verdict-project/verdict/internal/server"
)

func loadOpenAPI(t *testing.T) *openapi3.T {
	spec, err := openapi3.NewLoader().LoadFromFile("../../api/openapi.yaml")
	must(t, err)
	must(t, spec.Validate(t.Context()))
	return spec
}

func TestOpenAPIListsExactlyTheRoutes(t *testing.T) {
	t.Parallel()
	var listed []string
	for path, item := range loadOpenAPI(t).Paths.Map() {
		for method := range item.Operations() {
			listed = append(listed, method+" "+path)
		}
	}
	served := server.Patterns()
	slices.Sort(listed)
	slices.Sort(served)
	if !slices.Equal(listed, served) {
		t.Errorf("api/openapi.yaml lists\n%q, but a node serves\n%q", listed, served)
	}
}

func TestOpenAPIDescribesTheAnswers(t *testing.T) {
	t.Parallel()
	spec := loadOpenAPI(t)
	a, _, _ := startCluster(t)
	conforms := func(pattern string, got answer) {
		t.Helper()
		method, path, _ := strings.Cut(pattern, " ")
		route := &routers.Route{Spec: spec, Operation: spec.Paths.Value(path).GetOperation(method)}
		input := &openapi3filter.ResponseValidationInput{
			RequestValidationInput: &openapi3filter.RequestValidationInput{Request: &http.Request{Method: method}, Route: route},
			Status:                 got.StatusCode,
			Header:                 got.Header,
			// The validator's YAML has no numbers for keys, and a cluster file does.
			Options: &openapi3filter.Options{IncludeResponseStatus: true, ExcludeResponseBody: path == "/v1/cluster"},
		}
		if err := openapi3filter.ValidateResponse(t.Context(), input.SetBodyBytes([]byte(got.body))); err != nil {
			t.Errorf("%s answered %d: %v", pattern, got.StatusCode, err)
		}
	}
	for _, pattern := range server.Patterns() {
		method, path, _ := strings.Cut(pattern, " ")
		for _, node := range []string{"a", "b"} { // a second proposal loses, and b is not this node
			conforms(pattern, a.ask(head(method, strings.NewReplacer("{name}", "s", "{node}", node, "/v1/watch", "/v1/watch?wait=0s").Replace(path))))
		}
	}
	conforms("GET /v1/slots/{name}", a.read("s"))
	conforms("GET /v1/decisions", a.get("/v1/decisions?prefix=s"))
	conforms("GET /v1/slots/{name}", a.read("s?wait=soon"))
	conforms("PUT /v1/slots/{name}", a.propose("%00", "v"))
	conforms("PUT /v1/slots/{name}", a.propose("s", strings.Repeat("v", 65537)))
}
