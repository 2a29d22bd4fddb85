package cli

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/lab/nodetest"
)

func TestALossShowsEverywhereUntilAnOperatorClearsIt(t *testing.T) {
	t.Parallel()
	alpha, beta, gamma := nodetest.Three(t)
	atAlpha, atGamma := shell{T: t, flags: "--url " + alpha.URL}, shell{T: t, flags: "--url " + gamma.URL}
	alpha.Stop()
	beta.Stop()
	atGamma.run(`put crane/7 {}`, exitOK)
	atGamma.run(`put crane/8 {}`, exitOK)
	gamma.Stop()
	for _, folder := range []string{"log", "ledger"} {
		if err := os.RemoveAll(filepath.Join(gamma.DataDir(), folder)); err != nil {
			t.Fatal(err)
		}
	}
	shell{T: t}.run(`verify --data `+gamma.DataDir(), exitDamaged, "is missing")
	alpha.Start()
	beta.Start()
	gamma.Start()

	var loss api.Loss
	nodetest.Eventually(t, "another depot counts the two writes", func() bool {
		first, _, _ := strings.Cut(atAlpha.run(`losses --json`, exitOK), "\n")
		return json.Unmarshal([]byte(first), &loss) == nil && loss.Lost == 2
	})
	atAlpha.run(`status`, exitOK, "has LOST 2 acknowledged writes", "tideline losses clear "+loss.ID)
	atAlpha.run(`losses`, exitOK, loss.ID, "gamma")
	atAlpha.run(`losses clear 0123`, exitNotFound)
	atAlpha.run(`losses clear `+loss.ID, exitOK)
	nodetest.Eventually(t, "the alarm ends at the damaged depot", func() bool { return atGamma.run(`losses --json`, exitOK) == "" })
}
