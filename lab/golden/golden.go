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
// run scripts/update-golden. A format that nodes share is pinned under its version's
// number, and the script refuses to change a sample of it until that number has moved.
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
	f.AddLine("== %s: %d bytes, SHA-256 %x", name, len(sample), sha256.Sum256(sample))
	f.text.WriteString(hex.Dump(sample[:min(len(sample), dumpBytes)]))
}

// AddLine records a line of text as it is.
func (f *File) AddLine(format string, args ...any) {
	fmt.Fprintf(&f.text, format+"\n", args...)
}

// CheckShared is [File.Check] for bytes that pass between nodes, or on which they must agree.
// Version is the number that tells two builds whether they will.
func (f *File) CheckShared(t testing.TB, name string, version any) {
	t.Helper()
	title := fmt.Sprintf("version %d\n", version)
	if pinned, err := os.ReadFile(pathOf(name)); err == nil && *update && strings.HasPrefix(string(pinned), title) {
		if sample := f.firstChanged(string(pinned[len(title):])); sample != "" {
			t.Fatalf("%s: %q has changed, but is still of %sBuilds that differ must not claim one version. See docs/formats/upgrades.md.", pathOf(name), sample, title)
		}
	}
	f.check(t, name, title)
}

// firstChanged names a pinned sample that is gone or has other contents. New samples do not count.
func (f *File) firstChanged(pinned string) string {
	now := "\n" + f.text.String()
	for line := range strings.Lines(pinned) {
		if !strings.Contains(now, "\n"+line) {
			return strings.TrimSpace(line)
		}
	}
	return ""
}

func pathOf(name string) string { return filepath.Join("testdata", name+".golden") }

// Check compares the samples with testdata/NAME.golden, or rewrites that file under -update.
func (f *File) Check(t testing.TB, name string) {
	t.Helper()
	f.check(t, name, "")
}

func (f *File) check(t testing.TB, name, title string) {
	t.Helper()
	path, got := pathOf(name), title+f.text.String()
	if got == title {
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
