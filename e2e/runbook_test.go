package e2e

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
	"github.com/tidewater-freight/tideline/lab/nodetest"
)

// steps matches what a page tells its reader to run, and the comments in which
// it stages failures and checks outcomes.
var steps = regexp.MustCompile("(?ms)^```sh\n(.*?)^```$|^<!-- test\n(.*?)^-->$")

func commandsOf(t *testing.T, page string) string {
	text, err := os.ReadFile(page)
	if err != nil {
		t.Fatal(err)
	}
	var script strings.Builder
	for _, step := range steps.FindAllStringSubmatch(string(text), -1) {
		script.WriteString(step[1] + step[2])
	}
	if script.Len() == 0 {
		t.Fatalf("%s has no commands", page)
	}
	return script.String()
}

// runShell runs a script in a new folder, and then ends all that it started.
func runShell(ctx context.Context, t *testing.T, binary, script string, env ...string) {
	for _, tool := range []string{"bash", "curl", "jq", "openssl", "flock"} {
		if _, err := exec.LookPath(tool); err != nil || runtime.GOOS != "linux" {
			t.Skipf("needs Linux, with %s", tool)
		}
	}
	helpers, err := os.ReadFile("testdata/depots.bash")
	if err != nil {
		t.Fatal(err)
	}
	dir := t.TempDir()
	transcript, err := os.Create(filepath.Join(dir, "log"))
	if err != nil {
		t.Fatal(err)
	}
	defer transcript.Close()
	cmd := exec.CommandContext(ctx, "bash", "-c", string(helpers)+"set -euxo pipefail\n"+script)
	cmd.Env = append(env, "PATH="+filepath.Dir(binary)+":"+os.Getenv("PATH"), "DEPOTS="+dir, "TMPDIR="+dir)
	cmd.Dir, cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = dir, transcript, transcript, &syscall.SysProcAttr{Setpgid: true}
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	defer syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL)
	if err := cmd.Wait(); err != nil {
		logs, _ := filepath.Glob(filepath.Join(dir, "*", "log"))
		for _, name := range append(logs, transcript.Name()) {
			text, _ := os.ReadFile(name)
			t.Logf("%s ends:\n%s", name, text[max(0, len(text)-3000):])
		}
		t.Fatal(err)
	}
}

func TestRunbooks(t *testing.T) {
	t.Parallel()
	pages, _ := filepath.Glob("../docs/runbooks/[a-z]*.md")
	unit, err := filepath.Abs("../deploy/debian/tideline.service")
	if len(pages) == 0 || err != nil {
		t.Fatalf("found no runbooks: %v", err)
	}
	for _, page := range pages {
		t.Run(filepath.Base(page), func(t *testing.T) {
			ctx, binary := prepare(t)
			script := "touch tideline.deb\n" + commandsOf(t, "../docs/runbooks/set-up.md")
			if filepath.Base(page) != "set-up.md" {
				script += commandsOf(t, page)
			}
			_, peerPort, _ := net.SplitHostPort(nodetest.FreeAddr(t))
			_, apiPort, _ := net.SplitHostPort(nodetest.FreeAddr(t))
			script = strings.NewReplacer(":7300", ":"+peerPort, ":7400", ":"+apiPort, "DNS:", "IP:").Replace(script)
			script = regexp.MustCompile(`(\$?\w+)\.example`).ReplaceAllString(script, "$$(address $1)")
			subnet := fmt.Sprintf("127.%d.%d", 1+rand.N(250), rand.N(256))
			runShell(ctx, t, binary, script, "SUBNET="+subnet, "PEER_PORT="+peerPort, "API_PORT="+apiPort, "UNIT="+unit)
		})
	}
}

func TestReadmeExamples(t *testing.T) {
	runBesideDev(t, "../README.md", "--demo")
}

func TestTutorial(t *testing.T) {
	runBesideDev(t, "../docs/tutorial.md", "")
}

// runBesideDev runs a page's commands against `tideline dev`, on free ports in place of 7400 and up.
func runBesideDev(t *testing.T, page, devFlags string) {
	ctx, binary := prepare(t)
	script := `
		tideline dev ` + devFlags + ` --port 0 >told & dev=$!
		until grep -q Ctrl-C told; do kill -0 $dev; sleep 0.2; done
		mapfile -t ports < <(sed -nE 's#.*http://127.0.0.1:([0-9]+)  redis.*#\1#p' told)
	` + regexp.MustCompile(`:740(\d)`).ReplaceAllString(commandsOf(t, page), ":$${ports[$1]}") + `
		kill -INT $dev && wait $dev`
	runShell(ctx, t, binary, script)
}

func TestTheUpgradeRunbookNamesTheLastBuildsThatAreRefused(t *testing.T) {
	page, err := os.ReadFile("../docs/runbooks/upgrade.md")
	last := fmt.Sprintf("fold format %d", snapshot.OldestFormat-1)
	if err != nil || !strings.Contains(string(page), last) {
		t.Errorf("it does not say %q: %v", last, err)
	}
}

// An export has only documents, so all else that an operator can list must be saved beside it.
func TestTheUpgradeRunbookSavesWhatAnExportLeavesOut(t *testing.T) {
	page, err := os.ReadFile("../docs/runbooks/upgrade.md")
	for _, list := range []string{"quarantine --json >", "conflicts --json", "members --json >", "--reason superseded", "token list --json", "index list --json"} {
		if err != nil || !strings.Contains(string(page), list) {
			t.Errorf("it keeps no record by %q: %v", list, err)
		}
	}
}

// An export has no roster, so the old credentials of stolen depots must stop working by other means.
func TestTheUpgradeRunbookLeavesNothingOfTheOldSwarmInTheSettings(t *testing.T) {
	page, err := os.ReadFile("../docs/runbooks/upgrade.md")
	for _, step := range []string{"tideline swarm new ca", "tideline swarm enroll ca", "Take any `follow` line out"} {
		if err != nil || !strings.Contains(string(page), step) {
			t.Errorf("it has no step %q: %v", step, err)
		}
	}
}

func TestTheForkRunbookStopsTheWholeSideFirst(t *testing.T) {
	if page, err := os.ReadFile("../docs/runbooks/fork.md"); err != nil || !strings.Contains(string(page), "stop all of them") {
		t.Errorf("an empty disk may fetch the forked epoch: %v", err)
	}
}

// A swarm's only depot is current at once, with everything still on its one disk.
func TestNoRunbookGivesUpTheDiskOfTheOnlyDepot(t *testing.T) {
	f := newFleet(t, 1)
	binary, _ := build()
	for page, heading := range map[string]string{"backup.md": "## Restore a depot", "lost-disk.md": "## It is gone, or is to be replaced"} {
		text, err := os.ReadFile("../docs/runbooks/" + page)
		f.must(err)
		_, section, _ := strings.Cut(string(text), heading)
		gate, _, _ := strings.Cut(steps.FindStringSubmatch(section)[1], "\n")
		gate = strings.ReplaceAll(gate, "https://tromso.example:7400", f.Nodes()[0].URL)
		runShell(f.ctx, t, binary, "tideline status --wait --url "+f.Nodes()[0].URL+"\nif { "+gate+"; }; then exit 1; fi")
		if page == "backup.md" { // the other waits for a node that does not answer
			runShell(f.ctx, t, binary, "disk=gone gone=bergen\nif { "+strings.ReplaceAll(gate, f.Nodes()[0].URL, "http://127.0.0.1:1")+"; }; then exit 1; fi")
		}
	}
}
