// Package golden pins the bytes of Tideline's disk and wire formats.
//
// Depots are upgraded one at a time, so two builds must be able to read each
// other's bytes, and must give the same snapshot the same hash. A round-trip test
// cannot notice a change that is made to the writer and the reader together. A
// golden file can: it records what the writer produced when the format was last
// changed on purpose.
//
// If a golden test fails and you did not mean to change a format, fix the code.
// If you did, raise the format's version, update its page in docs/formats, and
// run scripts/update-golden.
package golden

import (
	"crypto/sha256"
	"encoding/hex"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

var update = flag.Bool("update", false, "rewrite the golden files with what this build produces")

// dumpBytes is how much of a sample is written out. Its hash pins the rest.
const dumpBytes = 256

// File is the text of one golden file: a series of named samples.
type File struct{ text strings.Builder }

// Add records a sample's length, its hash and its first bytes.
func (f *File) Add(name string, sample []byte) {
	fmt.Fprintf(&f.text, "== %s: %d bytes, SHA-256 %x\n", name, len(sample), sha256.Sum256(sample))
	f.text.WriteString(hex.Dump(sample[:min(len(sample), dumpBytes)]))
}

// AddLine records a line of text as it is.
func (f *File) AddLine(format string, args ...any) {
	fmt.Fprintf(&f.text, format+"\n", args...)
}

// Check compares the samples with testdata/NAME.golden, or rewrites that file under -update.
func (f *File) Check(t testing.TB, name string) {
	t.Helper()
	path := filepath.Join("testdata", name+".golden")
	got := f.text.String()
	if got == "" {
		t.Fatalf("%s has no samples", path)
	}
	if *update {
		if err := os.MkdirAll("testdata", 0o755); err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(path, []byte(got), 0o644); err != nil {
			t.Fatal(err)
		}
		return
	}
	want, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	if got != string(want) {
		gotLine, wantLine := firstDifference(got, string(want))
		t.Errorf("the format pinned by %s has changed.\n now: %s\n was: %s\n"+
			"If that was meant, raise its version, update docs/formats, and run scripts/update-golden.", path, gotLine, wantLine)
	}
}

// firstDifference returns the first pair of lines in which two unequal texts differ.
func firstDifference(a, b string) (lineA, lineB string) {
	for lineA == lineB && a+b != "" {
		lineA, a, _ = strings.Cut(a, "\n")
		lineB, b, _ = strings.Cut(b, "\n")
	}
	return lineA, lineB
}
