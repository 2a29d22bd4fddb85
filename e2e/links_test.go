package e2e

import (
	"os"
	"os/exec"
	"path"
	"regexp"
	"strings"
	"testing"
)

var (
	fencedCode   = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	pageHeading  = regexp.MustCompile(`(?m)^#+ (.+)$`)
	notInAnchors = regexp.MustCompile(`[^\pL\pN_ -]`)
	relativeLink = regexp.MustCompile(`\]\(([^):#\s]*)(#[^)\s]*)?\)`)
)

// The package has only the files that deploy/debian/documents selects, so a link that works in a checkout may not work there.
// The journal is exempt: it is a record, and may point at source code, or at a section that has since gone.
func TestLinksInThePackagedDocumentsWork(t *testing.T) {
	t.Parallel()
	patterns, err := os.ReadFile("../deploy/debian/documents")
	if err != nil {
		t.Fatal(err)
	}
	files, err := exec.CommandContext(t.Context(), "git", append([]string{"-C", "..", "ls-files"}, strings.Fields(string(patterns))...)...).Output()
	if err != nil || len(files) == 0 {
		t.Fatalf("git lists no documents: %v", err)
	}
	targets, pages := map[string]bool{}, map[string]string{}
	for file := range strings.FieldsSeq(string(files)) {
		for name := file; name != "."; name = path.Dir(name) {
			targets[name] = true
		}
		if path.Ext(file) != ".md" {
			continue
		}
		text, err := os.ReadFile("../" + file)
		if err != nil {
			t.Fatal(err)
		}
		prose := fencedCode.ReplaceAllString(string(text), "")
		for _, heading := range pageHeading.FindAllStringSubmatch(prose, -1) {
			words := notInAnchors.ReplaceAllString(strings.ToLower(heading[1]), "")
			targets[file+"#"+strings.ReplaceAll(words, " ", "-")] = true
		}
		if !strings.HasPrefix(file, "journal/") {
			pages[file] = prose
		}
	}
	for page, prose := range pages {
		for _, link := range relativeLink.FindAllStringSubmatch(prose, -1) {
			file, anchor := page, link[2]
			if link[1] != "" {
				file = path.Join(path.Dir(page), link[1])
			}
			if !targets[file+anchor] {
				t.Errorf("%s links to %s, which the package lacks", page, file+anchor)
			}
		}
	}
}
