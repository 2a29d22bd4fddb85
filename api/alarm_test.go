package api

import (
	"encoding/json"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func readFile(t *testing.T, path string) string {
	t.Helper()
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func submatches(pattern, text string) (found []string) {
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		found = append(found, match[1])
	}
	return found
}

func TestEveryAlarmCodeIsListedAndDocumented(t *testing.T) {
	var want []string
	for _, code := range AlarmCodes() {
		want = append(want, string(code))
	}
	slices.Sort(want)
	_, table, _ := strings.Cut(readFile(t, "../docs/monitoring.md"), "| Code | What it means | What to do |\n")
	table, _, _ = strings.Cut(table, "\n\n")
	var spec struct {
		Components struct {
			Schemas struct{ AlarmCode struct{ Enum []string } }
		}
	}
	if err := json.Unmarshal([]byte(readFile(t, "../internal/server/httpapi/openapi.json")), &spec); err != nil {
		t.Fatal(err)
	}
	for where, got := range map[string][]string{
		"alarm.go":      submatches(`AlarmCode = "(.*?)"`, readFile(t, "alarm.go")),
		"monitoring.md": submatches("(?m)^\\| `(.+?)` \\| .+ \\| .+ \\|$", table),
		"openapi.json":  spec.Components.Schemas.AlarmCode.Enum,
	} {
		if slices.Sort(got); !slices.Equal(got, want) {
			t.Errorf("%s has the codes\n%q, want\n%q", where, got, want)
		}
	}
}

func TestEveryAlarmHasACodeAndEveryCodeAnAlarm(t *testing.T) {
	var source strings.Builder
	err := filepath.WalkDir("../internal", func(path string, _ fs.DirEntry, err error) error {
		if err == nil && strings.HasSuffix(path, ".go") && !strings.HasSuffix(path, "_test.go") {
			source.WriteString(readFile(t, path))
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	declared := submatches(`(\w+) +AlarmCode = `, readFile(t, "alarm.go"))
	raised := submatches(`api\.Alarm(?:f\(|\{Code: )(?:api\.)?([^,]*)`, source.String())
	for _, name := range declared {
		if name != "AlarmOther" && !slices.Contains(raised, name) {
			t.Errorf("nothing raises %s", name)
		}
	}
	for _, name := range append(raised, submatches(`(api\.Alarm\{Text.*)`, source.String())...) {
		if !slices.Contains(declared, name) {
			t.Errorf("an alarm is raised with %s, which is no code", name)
		}
	}
}

func TestRaiseKeepsWordsAndCodesInStep(t *testing.T) {
	var s Status
	s.Raise(Alarmf(AlarmFork, "fork %d", 1), Alarm{}, Alarm{AlarmLagging, "late"}, Alarm{AlarmFork, "fork 2"})
	kept := s // with room to spare
	s.Raise(Alarm{AlarmRemoved, "removed"})
	kept.Raise(Alarm{AlarmDiskFailed, "failed"})
	if !slices.Equal(s.Alarms, []string{"fork 1", "late", "fork 2", "removed"}) || !slices.Equal(s.AlarmCodes, []AlarmCode{AlarmFork, AlarmLagging, AlarmFork, AlarmRemoved}) {
		t.Errorf("it has %q and %q", s.Alarms, s.AlarmCodes)
	}
}
