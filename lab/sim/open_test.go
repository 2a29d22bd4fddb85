package sim

import (
	"fmt"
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

// judge returns what is wrong with a history's outcome, if anything. The zero value expects it to pass.
func (e expectedFailure) judge(t *testing.T, outcome error) error {
	switch {
	case e.bug == "" || *story:
		return outcome
	case outcome == nil:
		return fmt.Errorf("it passes, though testdata/open.txt expects it to meet %s. Remove its line: "+
			"the bug stays open unless it was mended, and needs a reproduction of its own", e.bug)
	case strings.Contains(outcome.Error(), e.says):
		t.Logf("it fails, as expected while %s is open", e.bug)
		return nil
	}
	return outcome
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
