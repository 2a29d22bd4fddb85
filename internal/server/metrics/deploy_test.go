package metrics

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/tidewater-freight/tideline/api"
)

const (
	guide     = "../../../docs/monitoring.md"
	alerts    = "../../../deploy/prometheus/alerts.yml"
	dashboard = "../../../deploy/grafana/tideline.json"
)

var (
	// mention is a metric's name, and the labels written after it.
	mention = regexp.MustCompile(`\b((?:tideline|process)_[a-z_]+)(?:\{([^}]*)\})?`)
	label   = regexp.MustCompile(`(?:^|, ?)(\w+)(="[^"]*")?`)
)

func read(t *testing.T, path string) string {
	t.Helper()
	text, err := os.ReadFile(path)
	must(t, err)
	return string(text)
}

// A misspelt name fails nowhere else: the alert just never fires.
func TestEveryMetricNamedExistsAndIsDocumented(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("the process's own metrics differ by system")
	}
	m, _ := hubWithAnAlarmedDepot(t)
	await(t, m, "tideline_conflicted_documents", 0)
	must(t, m.node.PutRule(t.Context(), "audit", api.RuleSpec{CreateOnly: true}))
	await(t, m, `tideline_rule_violations{rule="audit"}`, 0)
	served := map[string]string{} // from each name to all its labels
	for _, series := range mention.FindAllStringSubmatch(scrape(t, m)+seriesOf(t, fetchingSite), -1) {
		served[series[1]] += "," + series[2]
	}
	served["tideline_depot_state"] += `,state="out_of_touch"` // see TestAHubShowsEachDepot
	served["tideline_request_seconds"] = served["tideline_request_seconds_count"]

	scripts, err := filepath.Glob("../console/static/*.js")
	must(t, err)
	for _, path := range append(scripts, guide, alerts, dashboard) {
		for _, named := range mention.FindAllStringSubmatch(strings.ReplaceAll(read(t, path), `\"`, `"`), -1) {
			labels, ok := served[named[1]]
			if !ok {
				t.Errorf("%s names %s, which is not served", path, named[1])
			}
			for _, l := range label.FindAllStringSubmatch(named[2], -1) {
				if addedByPrometheus := l[1] == "job" || l[1] == "instance"; !addedByPrometheus && !strings.Contains(labels, ","+l[1]+l[2]) {
					t.Errorf("%s names %s, which has no %s", path, named[1], l[1]+l[2])
				}
			}
		}
	}

	families, err := m.all().Gather()
	must(t, err)
	documented := read(t, guide)
	for _, family := range families {
		name := family.GetName()
		if strings.HasPrefix(name, "tideline_") && !regexp.MustCompile("`"+name+"[`{]").MatchString(documented) {
			t.Errorf("%s does not describe %s", guide, name)
		}
	}
	for _, alert := range regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(read(t, alerts), -1) {
		if !strings.Contains(documented, "`"+alert[1]+"`") {
			t.Errorf("%s does not say what to do about %s", guide, alert[1])
		}
	}

	problems, err := testutil.GatherAndLint(m.all())
	must(t, err)
	for _, p := range problems {
		t.Errorf("%s: %s", p.Metric, p.Text)
	}
}

func promtool(t *testing.T, args ...string) {
	t.Helper()
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("promtool, from Prometheus, is not installed")
	}
	if out, err := exec.CommandContext(t.Context(), "promtool", args...).CombinedOutput(); err != nil {
		t.Errorf("promtool %s: %v\n%s", args[0], err, out)
	}
}

func TestAlertsFire(t *testing.T) {
	t.Parallel()
	promtool(t, "check", "config", filepath.Join(filepath.Dir(alerts), "prometheus.yml"))
	promtool(t, "test", "rules", filepath.Join(filepath.Dir(alerts), "alerts_test.yml"))
}

func TestDashboardQueriesParse(t *testing.T) {
	t.Parallel()
	var board struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	must(t, json.Unmarshal([]byte(read(t, dashboard)), &board))
	var queries []any
	for _, panel := range board.Panels {
		for _, target := range panel.Targets {
			queries = append(queries, map[string]string{"alert": "Query", "expr": strings.ReplaceAll(target.Expr, "$__rate_interval", "2m")})
		}
	}
	asRules, err := json.Marshal(map[string]any{"groups": []any{map[string]any{"name": "dashboard", "rules": queries}}})
	must(t, err)
	path := filepath.Join(t.TempDir(), "rules.yml")
	must(t, os.WriteFile(path, asRules, 0o600))
	promtool(t, "check", "rules", "--lint=none", path)
}
