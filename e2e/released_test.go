package e2e

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/client"
	"github.com/tidewater-freight/tideline/internal/dev/swarm"
)

// data is some nodes' folders and backups, and that release's answers about
// them: see [TestWriteReleasedData]. Start them only in a [swarm.Swarm], whose proxies pass on no call to the addresses on their roster.
func (r release) data() string { return "testdata/" + r.commit + ".tar.zst" }

const releasedBackup, releasedAnswers = "depot-1.backup", "answers.json"

// answers is all that the first depot shows and lists, a line for each thing.
type answers struct{ CutOff, Rejoined []string }

func TestTheFoldersInFormat8OpenWhole(t *testing.T) {
	f, _, want := fleetOnReleasedData(t)
	f.expectReleasedAnswers(want)
}

func TestABackupInFormat8OpensWhole(t *testing.T) {
	f, dir, want := fleetOnReleasedData(t)
	ship := f.Nodes()[0]
	f.must(ship.Wipe())
	f.run(ship.Binary, "verify", filepath.Join(dir, releasedBackup))
	f.run(ship.Binary, "restore", "--data", ship.DataDir, filepath.Join(dir, releasedBackup))
	ship.Args = []string{"--join-without-majority"}
	f.expectReleasedAnswers(want)
}

// fleetOnReleasedData returns stopped nodes of this release, and the folder in which the data was unpacked.
func fleetOnReleasedData(t *testing.T) (f *fleet, dir string, want answers) {
	f = newFleet(t, 3)
	dir = f.unpack(format8Release, &want)
	return f, dir, want
}

// unpack stops every node, and gives it the folder that a release wrote.
func (f *fleet) unpack(from release, answers any) (dir string) {
	dir, f.reasons = f.t.TempDir(), from.reasons
	packed, err := os.ReadFile(from.data())
	f.must(err)
	archive, err := zstd.DecodeTo(nil, packed)
	f.must(errors.Join(err, os.WriteFile(filepath.Join(dir, "all.tar"), archive, 0o600)))
	f.run("tar", "-xf", filepath.Join(dir, "all.tar"), "-C", dir)
	for _, n := range f.Nodes() {
		f.must(n.Wipe())
		f.must(os.CopyFS(n.DataDir, os.DirFS(filepath.Join(dir, n.Name))))
		f.run(n.Binary, "verify", "--data", n.DataDir)
	}
	text, err := os.ReadFile(filepath.Join(dir, releasedAnswers))
	f.must(err)
	f.must(json.Unmarshal(text, answers))
	return dir
}

// expectReleasedAnswers starts the first depot alone, then the others, and then takes them all to the newest format.
func (f *fleet) expectReleasedAnswers(want answers) {
	all := f.Nodes()
	f.Cut(all[0])
	f.must(all[0].Start(f.ctx))
	f.expectAnswers(whileCutOff, want.CutOff, all[0], all[:1])

	f.Heal(all[0])
	f.must(swarm.Each(f.ctx, all[1:], func(ctx context.Context, n *swarm.Node) error { return n.Start(ctx) }))
	f.must(swarm.Converge(f.ctx, all))
	for _, n := range all {
		f.expectAnswers("rejoined", want.Rejoined, n, all)
	}

	f.must(f.EnlistVoters(f.ctx))
	f.compact(all...)
	if format := f.status(all[0]).Format; format <= 8 {
		f.t.Fatalf("the swarm is still in format %d", format)
	}
	late, err := f.Add(f.ctx)
	f.must(err)
	f.must(swarm.Converge(f.ctx, f.Nodes()))
	for _, n := range []*swarm.Node{all[0], late} {
		f.expectAnswers("converted", want.Rejoined, n, all)
	}
	for _, n := range all {
		f.must(n.Stop(f.ctx))
		f.run(n.Binary, "verify", "--data", n.DataDir)
	}
}

// whileCutOff is the one stage at which nobody has checked the node's clock, so that its stop counts against no time to live.
const whileCutOff = "cut off"

var expiringDocument = regexp.MustCompile(`^(document .*,)"([^"]+Z)"(,(?:null|\[[^\]]*\])\])$`)

// isProlonged reports whether two answers differ only in a document's deadline, which is later, but no more than its century from now.
// A zone's never is.
func isProlonged(stored, shown string) bool {
	was, is := expiringDocument.FindStringSubmatch(stored), expiringDocument.FindStringSubmatch(shown)
	if was == nil || is == nil || was[1] != is[1] || was[3] != is[3] || strings.HasPrefix(stored, `document ["@home/`) {
		return false
	}
	deadline, badDeadline := time.Parse(time.RFC3339, was[2])
	end, badEnd := time.Parse(time.RFC3339, is[2])
	return errors.Join(badDeadline, badEnd) == nil && end.After(deadline) && time.Until(end) < century+time.Minute
}

// expectAnswers waits out refusals, but the first answers that it gets must be right.
func (f *fleet) expectAnswers(when string, want []string, n *swarm.Node, owners []*swarm.Node) {
	f.t.Helper()
	got := f.answersOf(n, owners)
	for i := 0; i < len(got) && when == whileCutOff; i++ {
		if slices.Contains(want, got[i]) {
			continue
		}
		if k := slices.IndexFunc(want, func(stored string) bool { return isProlonged(stored, got[i]) }); k >= 0 {
			got[i] = want[k]
		}
	}
	for _, line := range want {
		if !slices.Contains(got, line) {
			f.t.Errorf("%s, %s lacks %s", when, n.Name, line)
		}
	}
	for _, line := range got {
		if !slices.Contains(want, line) {
			f.t.Errorf("%s, %s has %s", when, n.Name, line)
		}
	}
	if len(got) != len(want) {
		f.t.Fatalf("%s, %s has %d answers, and should have %d", when, n.Name, len(got), len(want))
	}
}

// answersOf reads a node's documents, quarantine, tokens and indexes, and some depots' superseded values.
func (f *fleet) answersOf(n *swarm.Node, owners []*swarm.Node) (lines []string) {
	f.t.Helper()
	add := func(kind string, fields ...any) {
		text, err := json.Marshal(fields)
		f.must(err)
		lines = append(lines, fmt.Sprintf("%s %s", kind, text))
	}
	filters := []client.QuarantineFilter{{}}
	for _, owner := range owners {
		for _, reason := range f.reasons {
			filters = append(filters, client.QuarantineFilter{Reason: reason, Node: owner.Name})
		}
	}
	f.must(swarm.Until(f.ctx, []*swarm.Node{n}, func(ctx context.Context) error {
		lines = nil
		for doc, err := range n.Client.Scan(ctx, "") {
			if err != nil {
				return err
			}
			if len(doc.Doc) > 200 {
				doc.Doc = fmt.Appendf(nil, `"SHA-256 %x"`, sha256.Sum256(doc.Doc))
			}
			add("document", doc.Key, doc.Doc, doc.Version, doc.Expires, doc.Quarantined)
		}
		for _, filter := range filters {
			for e, err := range n.Client.QuarantineWhere(ctx, filter) {
				if err != nil {
					return err
				}
				add(e.Reason, e.Key, e.Doc, e.Node, e.By, e.Change, e.Time, e.TTL)
			}
		}
		tokens, err := n.Client.Tokens(ctx)
		if err != nil && (n.Name != partialLeaf || api.CodeOf(err) != api.CodeOutsideShare) { // which has none, and refuses to list them
			return err
		}
		for _, token := range tokens {
			add("token", token.Name, token.Role)
		}
		indexes, err := n.Client.Indexes(ctx)
		for _, index := range indexes {
			add("index", index.Name, index.IndexSpec)
		}
		return err
	}))
	return lines
}

func (f *fleet) run(program string, args ...string) {
	f.t.Helper()
	if out, err := exec.CommandContext(f.ctx, program, args...).CombinedOutput(); err != nil {
		f.t.Fatalf("%s %q: %v\n%s", program, args, err, out)
	}
}
