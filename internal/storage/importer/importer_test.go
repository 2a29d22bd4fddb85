package importer

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/iotest"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"

	"github.com/tidewater-freight/tideline/lab/memfs"
)

// sorted imports in spills of a few documents.
func sorted(t *testing.T, ctx context.Context, scratch *memfs.FS, in io.Reader) (docs []string, err error) {
	defer func(n int) { spillBytes = n }(spillBytes)
	spillBytes = 500
	for d, failure := range (Form{}).Sorted(ctx, scratch, in) {
		if err = failure; err == nil {
			docs = append(docs, d.Key+string(d.Doc))
		}
	}
	if files := scratch.Files(); len(files) > 0 {
		t.Errorf("%q are left", files)
	}
	return docs, err
}

func shuffled(count int) (lines string, want []string) {
	for _, n := range rand.New(rand.NewPCG(1, 2)).Perm(count) {
		lines += fmt.Sprintf(`{"key":"%03d","doc":{"n":%d.0}}`+"\r\n \n", n, n)
		want = append(want, fmt.Sprintf(`%03d{"n":%d.0}`, n, n))
	}
	slices.Sort(want)
	return lines, want
}

func TestSpillsAreMergedInKeyOrder(t *testing.T) {
	for _, count := range []int{0, 1, 6, 7, 200} {
		lines, want := shuffled(count)
		got, err := sorted(t, t.Context(), memfs.New(1), strings.NewReader(strings.TrimSpace(lines)))
		if err != nil || !slices.Equal(got, want) {
			t.Errorf("%d documents: got %q, %v", count, got, err)
		}
	}
}

func TestABadLineIsNamed(t *testing.T) {
	lines, _ := shuffled(50)
	for line, want := range map[string]string{
		`{"key":"007","doc":{}}`:                  `line 101: the key "007" appears twice`,
		`{"key":"x","doc":{}`:                     "line 101",
		`{"key":"x"}`:                             "line 101",
		`{"key":"","doc":{}}`:                     "line 101",
		`{"key":"x","doc":{},"tll":"1s"}`:         `line 101: json: unknown field "tll"`,
		`{"key":"x","doc":{},"ttl":"soon"}`:       "line 101: ttl must be",
		"id,ship":                                 "line 101: it must be a JSON object",
		`[]`:                                      "line 101",
		"{\"key\":\"\xe5\",\"doc\":{}}":           "line 101: it must be UTF-8",
		"{" + strings.Repeat(" ", 3*maxLineBytes): "line 101: it is over",
	} {
		if _, err := sorted(t, t.Context(), memfs.New(1), strings.NewReader(lines+line)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.40q: got %v", line, err)
		}
	}
}

func TestEverySpellingOfAFileReadsTheSame(t *testing.T) {
	const first, second = `{"key":"å","doc":{"n":1}}`, `{"key":"b","doc":{"n":2}}`
	const lines = first + "\n" + second + "\n"
	var zipped bytes.Buffer
	w := gzip.NewWriter(&zipped)
	_, _ = io.WriteString(w, lines)
	wide, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(lines)
	if err := errors.Join(err, w.Close()); err != nil {
		t.Fatal(err)
	}
	array := "[" + first + ",\r\n" + second + "]\n"
	for _, file := range []string{lines, "\ufeff" + lines, wide, zipped.String(), array, "{\n" + first[1:] + second} {
		var got []string
		for d, err := range (Form{}).Read(iotest.OneByteReader(strings.NewReader(file))) {
			got = append(got, fmt.Sprint(d.Line, d.Key, string(d.Doc), err))
		}
		if want := []string{`1å{"n":1}<nil>`, `2b{"n":2}<nil>`}; !slices.Equal(got, want) {
			t.Errorf("%q: got %q", file, got)
		}
	}
	for _, cut := range []string{array[:len(array)-2], array + second, zipped.String()[:zipped.Len()-4], lines + "}"} {
		if docs, err := sorted(t, t.Context(), memfs.New(1), strings.NewReader(cut)); err == nil {
			t.Errorf("%q passed for %q", cut, docs)
		}
	}
}

func TestAFailureNeverPassesForTheEnd(t *testing.T) {
	lines, _ := shuffled(50)
	full := memfs.New(1)
	full.SetCapacity(20)
	if _, err := sorted(t, t.Context(), full, strings.NewReader(lines)); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("a full disk gave %v", err)
	}
	broken := io.MultiReader(strings.NewReader(lines), iotest.ErrReader(syscall.EIO))
	if _, err := sorted(t, t.Context(), memfs.New(1), broken); !errors.Is(err, syscall.EIO) {
		t.Errorf("a failed read gave %v", err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := sorted(t, ctx, memfs.New(1), strings.NewReader(lines)); !errors.Is(err, context.Canceled) {
		t.Errorf("cancelling gave %v", err)
	}
}

func FuzzRead(f *testing.F) {
	f.Add("{\"key\":\"a\",\"doc\":{}}\n\n{\"key\":\"\xe5\",\"doc\":{}}")
	f.Add(`{"key":"\ud800","doc":{}}`)
	f.Fuzz(func(t *testing.T, file string) {
		for d, err := range (Form{}).Read(strings.NewReader(file)) {
			altered := strings.ContainsRune(d.Key, utf8.RuneError) && !strings.Contains(file, "\ufffd") && !strings.Contains(strings.ToLower(file), `\ufffd`)
			if err == nil && (d.Key == "" || altered || !json.Valid(d.Doc)) {
				t.Fatalf("read %q with %q", d.Key, d.Doc)
			}
		}
	})
}

func TestADeadlineThatCannotBeWrittenOutIsRefused(t *testing.T) {
	const line = `{"key":"permit","doc":{},"expires":"9999-12-31T23:59:59`
	if got := readAll(Form{}, line+`Z"}`+"\n"+line+`-05:00"}`); !strings.Contains(got, `line 2: its "expires"`) {
		t.Errorf("got %s", got)
	}
}

func TestAnEmptyTTLIsRefused(t *testing.T) {
	for _, ttl := range []string{`""`, `null`} {
		if got := readAll(Form{}, `{"key":"hold","doc":{},"ttl":`+ttl+`}`); !strings.Contains(got, `line 1: its "ttl"`) {
			t.Errorf("%s gave %s", ttl, got)
		}
	}
}
