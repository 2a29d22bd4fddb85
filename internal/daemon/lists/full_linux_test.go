package lists_test

import (
	"testing"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/lab/nodetest"
)

func TestAListIsServedAfterARestartOnAFullDisk(t *testing.T) {
	dir := nodetest.OnSmallDisk(t)
	if dir == "" {
		return
	}
	s := swarm{T: t}
	s.alpha, s.beta, s.gamma = nodetest.Three(t)
	s.patch(s.gamma, "k/7", `{"seal":"winner"}`)
	s.list("k/", 2000)
	s.awaitCopied()
	s.must(s.gamma.Node.Discard(t.Context(), s.awaitListed(s.gamma, 2000)[0].ID, ""))
	for _, d := range []*nodetest.Depot{s.alpha, s.beta, s.gamma} {
		d.Stop()
	}
	free := nodetest.FillDisk(t, dir)
	s.gamma.Start()
	id := s.awaitListed(s.gamma, 1999)[0].ID
	if shown := s.conflicts(s.gamma, "k/7"); len(shown) != 1 {
		t.Errorf("a read shows the conflicts %v", shown)
	}
	if _, err := s.gamma.Node.Discard(t.Context(), id, ""); api.CodeOf(err) != api.CodeDiskFull {
		t.Errorf("a discard that cannot be stored got %v", err)
	}
	free()
	nodetest.Eventually(t, "a discard is taken", func() bool {
		_, err := s.gamma.Node.Discard(t.Context(), id, "")
		return err == nil
	})
	s.alpha.Start()
	s.awaitListed(s.alpha, 1998)
}
