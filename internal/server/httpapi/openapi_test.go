package httpapi_test

import (
	"encoding/json"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"

	"github.com/tidewater-freight/tideline/internal/server/httpapi"
	"github.com/tidewater-freight/tideline/lab/nodetest"
)

var spec = sync.OnceValue(func() *openapi3.T {
	doc, err := openapi3.NewLoader().LoadFromData(httpapi.Description)
	if err != nil {
		panic(err)
	}
	return doc
})

// router is used for its table of routes alone.
var router = httpapi.New(struct{ httpapi.Backend }{}, httpapi.Options{Metrics: http.NotFoundHandler()})

func TestDescriptionListsExactlyTheRoutes(t *testing.T) {
	if err := spec().Validate(t.Context()); err != nil {
		t.Fatal(err)
	}
	described := map[string]string{}
	for path, item := range spec().Paths.Map() {
		for method, op := range item.Operations() {
			var names []string
			for _, parameter := range op.Parameters {
				if parameter.Value.In == openapi3.ParameterInQuery {
					names = append(names, parameter.Value.Name)
				}
			}
			slices.Sort(names)
			if taken := router.Parameters(method, path); !slices.Equal(names, taken) {
				t.Errorf("%s %s is described with the parameters %v, and takes %v", method, path, names, taken)
			}
			described[method+" "+path] = op.Extensions["x-role"].(string)
		}
	}
	if served := router.Roles(); !maps.Equal(described, served) {
		t.Errorf("described: %v\nserved:    %v", described, served)
	}
}

// caller makes requests, and holds every answer to the OpenAPI description.
type caller struct {
	*testing.T
	*nodetest.Depot
}

type answer struct {
	*testing.T
	request string
	status  int
	header  http.Header
	body    string
}

func (c caller) request(line, body string, headers ...string) *http.Request {
	c.Helper()
	method, path, _ := strings.Cut(line, " ")
	req, err := http.NewRequestWithContext(c.Context(), method, c.URL+path, strings.NewReader(body))
	if err != nil {
		c.Fatal(err)
	}
	req.Close = true                                                    // a restart would leave a dead connection in the pool
	req.Header.Set("Content-Type", "application/x-www-form-urlencoded") // as curl -d does
	for _, header := range headers {
		name, value, _ := strings.Cut(header, ": ")
		req.Header.Add(name, value)
	}
	req.Host = req.Header.Get("Host")
	return req
}

// do sends a request such as "GET /v1/status", with headers such as "Host: x".
func (c caller) do(line, body string, headers ...string) answer {
	c.Helper()
	req := c.request(line, body, headers...)
	resp, err := http.DefaultTransport.RoundTrip(req)
	if err != nil {
		c.Fatalf("%s: %v", line, err)
	}
	defer resp.Body.Close()
	data, err := io.ReadAll(resp.Body)
	if err != nil {
		c.Fatalf("%s: %v", line, err)
	}
	if item := spec().Paths.Value(router.Pattern(req.Method, req.URL.Path)); item != nil {
		route := &routers.Route{Spec: spec(), Operation: item.GetOperation(req.Method)}
		if route.Operation.Responses.Status(resp.StatusCode) == nil {
			c.Errorf("%.100s: its description does not list the status %d", line, resp.StatusCode)
		}
		input := &openapi3filter.ResponseValidationInput{
			RequestValidationInput: &openapi3filter.RequestValidationInput{Request: req, Route: route},
			Status:                 resp.StatusCode,
			Header:                 resp.Header,
		}
		if err := openapi3filter.ValidateResponse(c.Context(), input.SetBodyBytes(data)); err != nil {
			c.Errorf("%.100s departs from its description: %v", line, err)
		}
	}
	return answer{c.T, line, resp.StatusCode, resp.Header, string(data)}
}

// is requires a status, and pieces of text in the body.
func (a answer) is(status int, pieces ...string) answer {
	a.Helper()
	if a.status != status {
		a.Fatalf("%.100s: got %d %s, want %d", a.request, a.status, a.body, status)
	}
	for _, piece := range pieces {
		if !strings.Contains(a.body, piece) {
			a.Errorf("%.100s: got %s, want it to have %s", a.request, a.body, piece)
		}
	}
	return a
}

func (a answer) refused(status int, code string) answer {
	a.Helper()
	return a.is(status, `"code":"`+code+`"`).has("Content-Type", "application/problem+json")
}

func (a answer) has(header, want string) answer {
	a.Helper()
	if got := a.header.Get(header); got != want {
		a.Errorf("%.100s: %s is %q, want %q", a.request, header, got, want)
	}
	return a
}

// field returns a string at the top of the body.
func (a answer) field(name string) string {
	a.Helper()
	var fields map[string]any
	if err := json.Unmarshal([]byte(a.body), &fields); err != nil {
		a.Fatal(err)
	}
	value, ok := fields[name].(string)
	if !ok {
		a.Fatalf("%s: no %q in %s", a.request, name, a.body)
	}
	return value
}
