package cli

import (
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/lab/nodetest"
)

func TestADepotMayBeStoppedAsSoonAsItHasRemovedItself(t *testing.T) {
	t.Parallel()
	alpha, beta, _ := nodetest.Three(t)
	shell{T: t, flags: "--url " + alpha.URL}.run(`members remove alpha`, exitOK, "removed alpha")
	alpha.Stop()
	nodetest.Eventually(t, "the others have the removal", func() bool {
		return strings.Contains(shell{T: t, flags: "--url " + beta.URL}.run(`members`, exitOK), "removed")
	})
}

func TestWhatIsShutOutAtOneDepotAloneIsNotReportedAsDone(t *testing.T) {
	t.Parallel()
	alpha, beta, gamma := nodetest.Three(t)
	beta.Stop()
	gamma.Stop()
	flags := "--url " + alpha.URL
	shell{T: t, flags: flags}.run(`token new gate --role read`, exitOK)
	for _, line := range []string{`members remove gamma --force`, `members remove delta --unlisted`, `members revoke gamma 1f`, `token revoke gate`} {
		t.Run(line, func(t *testing.T) {
			t.Parallel()
			shell{T: t, flags: flags}.run(line, exitUnavailable, "no other is known to have heard of it")
		})
	}
}
