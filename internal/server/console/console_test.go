package console

import (
	"io/fs"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"
)

// What the page does is tested in a browser, by scripts/test-console.

func get(path, etag string) *httptest.ResponseRecorder {
	w, r := httptest.NewRecorder(), httptest.NewRequest("GET", path, nil)
	r.Header.Set("If-None-Match", etag)
	Handler().ServeHTTP(w, r)
	return w
}

// The page must reach every file, and refer to nothing else.
func TestThePageIsWholeAndSelfContained(t *testing.T) {
	reference := regexp.MustCompile(`(?:\b(?:src|href)="|from "(?:\./)?)([^"]+)"`)
	reached := map[string]bool{}
	for queue := []string{""}; len(queue) > 0; queue = queue[1:] {
		w := get("/"+queue[0], "")
		if w.Code != http.StatusOK || w.Header().Get("Content-Type") == "" || !strings.Contains(w.Header().Get("Content-Security-Policy"), "default-src 'none'") {
			t.Fatalf("%q got %d with %v", queue[0], w.Code, w.Header())
		}
		for _, match := range reference.FindAllStringSubmatch(w.Body.String(), -1) {
			if name := match[1]; !reached[name] {
				reached[name], queue = true, append(queue, name)
			}
		}
	}
	files, err := fs.ReadDir(static, "static")
	if err != nil {
		t.Fatal(err)
	}
	for _, file := range files {
		if name := file.Name(); !reached[name] && name != "index.html" {
			t.Errorf("nothing refers to %s", name)
		}
	}
}

func TestOnlyAnUnchangedFileIsNotSentAgain(t *testing.T) {
	etag := get("/main.js", "").Header().Get("ETag")
	if same, other := get("/main.js", etag).Code, get("/api.js", etag).Code; same != http.StatusNotModified || other != http.StatusOK {
		t.Errorf("got %d for the same content and %d for other content", same, other)
	}
}

func TestNothingElseIsServed(t *testing.T) {
	for _, path := range []string{"/absent.js", "/.", "/../console.go", "/../static/main.js", "/static/main.js"} {
		if code := get(path, "").Code; code != http.StatusNotFound {
			t.Errorf("%s got %d", path, code)
		}
	}
}
