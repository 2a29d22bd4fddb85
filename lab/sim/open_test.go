package sim

import (
	"os"
	"strconv"
	"strings"
	"testing"
)

// expectedFailure is a history that meets a bug which the journal has as open.
type expectedFailure struct {
	bug  string
	says string // part of its message. Any other failure of that history is not expected
}

func (e expectedFailure) is(err error) bool {
	return e.bug != "" && err != nil && strings.Contains(err.Error(), e.says)
}

// expectedFailures reads, by seed, those whose seed has a prefix, such as "star". The usual histories have none.
// A test in lab/bugs checks that each bug is open.
func expectedFailures(t *testing.T, prefix string) map[uint64]expectedFailure {
	text, err := os.ReadFile("testdata/open.txt")
	if err != nil {
		t.Fatal(err)
	}
	all := map[uint64]expectedFailure{}
	for line := range strings.Lines(withoutComments(string(text))) {
		words := strings.SplitN(strings.TrimSpace(line), " ", 3)
		if len(words) < 3 {
			t.Fatalf("%q is not a bug, a seed and a message", line)
		}
		kind := strings.TrimRight(words[1], "0123456789")
		seed, err := strconv.ParseUint(words[1][len(kind):], 10, 64)
		if err != nil {
			t.Fatal(err)
		}
		if kind == prefix {
			all[seed] = expectedFailure{bug: words[0], says: words[2]}
		}
	}
	return all
}
