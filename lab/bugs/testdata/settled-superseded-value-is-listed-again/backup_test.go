package superseded_test

import (
	"bytes"
	"os"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/daemon/node"
	"github.com/tidewater-freight/tideline/lab/nodetest"
)

func TestBugASettledValueStaysSettledInAnOldBackup(t *testing.T) {
	for name, newEdition := range map[string]bool{"in the same edition": false, "after a new edition": true} {
		t.Run(name, func(t *testing.T) {
			s := newSwarm(t)
			s.list("k/", 1)
			s.awaitCopied()
			var saved bytes.Buffer
			s.must(nil, s.gamma.Node.Backup(t.Context(), &saved))
			s.must(s.gamma.Node.Discard(t.Context(), s.awaitListed(s.gamma, 1)[0].ID, ""))
			s.awaitCopied()
			if newEdition {
				s.gamma.Stop()
				s.removeList(s.gamma)
				s.gamma.Start()
				s.awaitListed(s.gamma, 0)
				s.awaitCopied()
			}
			for _, d := range []*nodetest.Depot{s.alpha, s.beta, s.gamma} {
				s.must(nil, d.Node.Superseded().Age(31*24*time.Hour))
			}
			s.gamma.Stop()
			s.must(nil, os.RemoveAll(s.gamma.DataDir()))
			s.must(node.Restore(t.Context(), s.gamma.DataDir(), &saved))
			s.gamma.Start()
			s.converge()
			s.awaitCopied()
			if entries, ok := s.listed(s.gamma); ok && len(entries) > 0 {
				t.Error("a backup that is 31 days old lists a value that was settled")
			}
		})
	}
}
