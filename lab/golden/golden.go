// Package golden pins the bytes of Tideline's disk and wire formats.
//
// Depots are upgraded one at a time, so two builds must be able to read each
// other's bytes, and must give the same snapshot the same hash. A round-trip test
// cannot notice a change that is made to the writer and the reader together. A
// golden file can: it records what the writer produced when the format was last
// changed on purpose.
//
// If a golden test fails and you did not mean to change a format, fix the code.
// If you did, update its page in docs/formats, and run scripts/update-golden. A format
// that nodes share has a file for each version, NAME.VERSION.golden, and the script
// leaves alone those of a version that has been released.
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

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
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

// The newest protocol and snapshot format that a release has had. Their files are never rewritten.
const (
	releasedProtocol = host.Version11
	releasedFormat   = epoch.Format10
)

// Protocols pins the frames that a test adds, once for each version that this build speaks.
func Protocols(t *testing.T, name string, add func(*testing.T, *File, host.Version)) {
	for version := host.OldestVersion; version <= host.NewestVersion; version++ {
		t.Run(fmt.Sprint("protocol ", version), func(t *testing.T) {
			var f File
			add(t, &f, version)
			f.CheckProtocol(t, name, version)
		})
	}
}

// CheckProtocol is [File.Check] for frames of one version of the protocol.
func (f *File) CheckProtocol(t testing.TB, name string, version host.Version) {
	t.Helper()
	f.checkShared(t, name, int(version), version <= releasedProtocol)
}

// CheckFormat is [File.Check] for bytes on which all nodes must agree, in one snapshot format.
func (f *File) CheckFormat(t testing.TB, name string, format epoch.Format) {
	t.Helper()
	f.checkShared(t, name, int(format), format <= releasedFormat)
}

func (f *File) checkShared(t testing.TB, name string, version int, released bool) {
	t.Helper()
	f.check(t, fmt.Sprintf("%s.%d", name, version), released)
}

func pathOf(name string) string { return filepath.Join("testdata", name+".golden") }

// Check compares the samples with testdata/NAME.golden, or rewrites that file under -update.
func (f *File) Check(t testing.TB, name string) {
	t.Helper()
	f.check(t, name, false)
}

func (f *File) check(t testing.TB, name string, released bool) {
	t.Helper()
	path, got := pathOf(name), f.text.String()
	if got == "" {
		t.Fatalf("%s has no samples", path)
	}
	if *update && !released {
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
		advice := "If that was meant, update docs/formats and run scripts/update-golden."
		if released {
			advice = "A release has these bytes, so the change must apply to later versions alone. See docs/formats/upgrades.md."
		}
		t.Errorf("the format pinned by %s has changed.\n now: %s\n was: %s\n%s", path, gotLine, wantLine, advice)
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
