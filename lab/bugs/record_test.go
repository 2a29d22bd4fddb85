package bugs

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var update = flag.Bool("update", false, "rewrite the lists of bugs in the README, the known issues and the journal's index")

func readAll(t *testing.T) (fixed, open []Bug) {
	all, err := Read(root)
	must(t, err)
	for _, b := range all {
		if b.Fixed {
			fixed = append(fixed, b)
		} else {
			open = append(open, b)
		}
	}
	return fixed, open
}

func has(list []Bug, name string) bool {
	return slices.ContainsFunc(list, func(b Bug) bool { return b.Name == name })
}

func TestEveryReproductionIsOfABugInTheJournal(t *testing.T) {
	all, err := Read(root)
	must(t, err)
	for _, r := range reproductions(t) {
		if !has(all, string(r)) {
			t.Errorf("%s has no entry in journal/bugs", r)
		}
	}
}

func TestEveryOpenBugHasAReproduction(t *testing.T) {
	_, open := readAll(t)
	for _, b := range open {
		switch r := reproduction(b.Name); {
		case r.file("run") == "" && slices.Contains(bugsIn(t, openHistories), b.Name):
		case r.file("run") == "":
			t.Errorf("%s has no reproduction", r)
		case r.file("shows") == "" && !strings.Contains(r.file("run"), "fault(") && !strings.Contains(r.file("run"), "FAULT:"):
			t.Errorf("%s does not say what its failure looks like", r)
		case r.isOnlyHeavy():
			t.Errorf("%s has no small version", r)
		}
	}
}

// The simulator and the check each have a list of the failures that they expect.
const (
	openHistories = "lab/sim/testdata/open.txt"
	knownBreaches = "lab/promises/known.go"
)

var bugsNamedIn = map[string]*regexp.Regexp{
	openHistories: regexp.MustCompile(`(?m)^([^#\s]\S*)`),
	knownBreaches: regexp.MustCompile(`bug: "(.*?)"`),
}

func bugsIn(t *testing.T, list string) (names []string) {
	text, err := os.ReadFile(filepath.Join(root, list))
	must(t, err)
	for _, m := range bugsNamedIn[list].FindAllStringSubmatch(string(text), -1) {
		names = append(names, m[1])
	}
	return names
}

func TestFailuresAreExpectedOnlyOfOpenBugs(t *testing.T) {
	_, open := readAll(t)
	for _, list := range []string{openHistories, knownBreaches} {
		for _, name := range bugsIn(t, list) {
			if !has(open, name) {
				t.Errorf("%s names %q, which is not an open bug", list, name)
			}
		}
	}
}

func TestTheKnownIssuesListEveryOpenBugAndLimit(t *testing.T) {
	_, open := readAll(t)
	checkList(t, "docs/known-issues.md", knownIssues(open))
}

func TestTheReadmeNamesTheWorstBugsAndCountsTheRest(t *testing.T) {
	_, open := readAll(t)
	checkList(t, "README.md", inBrief(open))
}

func TestTheJournalListsEveryFixedBug(t *testing.T) {
	fixed, _ := readAll(t)
	var list strings.Builder
	list.WriteString("| Rank | Kind | Bug |\n|--:|---|---|\n")
	for _, b := range fixed {
		fmt.Fprintf(&list, "| %d | %s | [%s](bugs/%s.md) |\n", b.Rank, b.Kind, b.Title, b.Name)
	}
	checkList(t, "journal/README.md", list.String())
}

// checkList compares the part of a page that lies between two marks, or rewrites it under -update.
func checkList(t *testing.T, page, want string) {
	const begin, end = "<!-- bugs: go test ./lab/bugs -update -->\n", "<!-- end of bugs -->\n"
	path := filepath.Join(root, page)
	text, err := os.ReadFile(path)
	must(t, err)
	before, rest, _ := strings.Cut(string(text), begin)
	got, after, found := strings.Cut(rest, end)
	want = "\n" + want + "\n"
	switch {
	case !found:
		t.Errorf("%s has no place for its list", page)
	case *update:
		must(t, os.WriteFile(path, []byte(before+begin+want+end+after), 0o644))
	case got != want:
		t.Errorf("the list in %s does not match the journal; run go test ./lab/bugs -update", page)
	}
}
