package sim

import (
	"os/exec"
	"path/filepath"
	"testing"
)

// A patch that no longer applies shows nothing. Whoever moves its lines mends it, and sees testdata/planted/run.sh catch it.
func TestEveryPlantedBugApplies(t *testing.T) {
	t.Parallel()
	patches, _ := filepath.Glob("testdata/planted/*.patch")
	if len(patches) == 0 {
		t.Fatal("there are no planted bugs")
	}
	for _, patch := range patches {
		if out, err := exec.Command("git", "-C", "../..", "apply", "--check", filepath.Join("lab/sim", patch)).CombinedOutput(); err != nil {
			t.Errorf("%s: %v\n%s", patch, err, out)
		}
	}
}
