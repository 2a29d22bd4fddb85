// Package bugs keeps the reproduction of each proven bug, and holds the
// journal and the known issues to them.
//
// A bug called NAME is described in journal/bugs/NAME.md, and the script
// testdata/NAME/run stages it. The journal's status line is the one place that
// says whether a bug is fixed. Until it does, the reproduction is expected to
// fail, and docs/known-issues.md must name the bug. README.md in this folder has the rest.
package bugs

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// Bug is the head of one file in the journal.
type Bug struct {
	Name    string
	Title   string
	Fixed   bool
	Limit   bool   // no program can remove it, and its entry says why
	Rank    int    // 1 is the worst
	Kind    string // one of kinds
	Exposed string // tells a user whether it can happen to them
}

// kinds are in order of harm.
var kinds = []string{"lost data", "wrong answer", "security", "crash or hang", "broken promise"}

var head = regexp.MustCompile(`^# (.+)\n\n\*\*Status:\*\* (fixed|open|given up|limit)\n\n\*\*Rank:\*\* ([123]), (` +
	strings.Join(kinds, "|") + `)\n\n\*\*Exposed:\*\* ((?:.+\n)+)`)

// Read returns the bugs in the journal of the project at root, worst first.
func Read(root string) ([]Bug, error) {
	paths, err := filepath.Glob(filepath.Join(root, "journal", "bugs", "*.md"))
	if err != nil {
		return nil, err
	}
	var all []Bug
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		m := head.FindStringSubmatch(string(text))
		if m == nil {
			return nil, fmt.Errorf("%s does not begin as lab/bugs/README.md says", path)
		}
		all = append(all, Bug{
			Name:    strings.TrimSuffix(filepath.Base(path), ".md"),
			Title:   m[1],
			Fixed:   m[2] == "fixed",
			Limit:   m[2] == "limit",
			Rank:    int(m[3][0] - '0'),
			Kind:    m[4],
			Exposed: strings.Join(strings.Fields(m[5]), " "),
		})
	}
	slices.SortStableFunc(all, func(a, b Bug) int {
		return cmp.Or(cmp.Compare(a.Rank, b.Rank), cmp.Compare(slices.Index(kinds, a.Kind), slices.Index(kinds, b.Kind)))
	})
	return all, nil
}
