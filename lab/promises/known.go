package main

import (
	"os"
	"strings"
)

// readKnown returns, for each rule that an open bug is known to break, the name of that bug.
// Each line of the file is a bug's name, a space, and the rule as a breach prints it.
func readKnown(path string) map[string]string {
	known := map[string]string{}
	if path == "" {
		return known
	}
	text, err := os.ReadFile(path)
	must(err)
	for line := range strings.Lines(string(text)) {
		if bug, rule, ok := strings.Cut(strings.TrimSpace(line), " "); ok && bug != "#" {
			known[rule] = bug
		}
	}
	return known
}
