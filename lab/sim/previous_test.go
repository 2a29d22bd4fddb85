package sim

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"
)

// previousRelease is the commit whose depots may run beside this tree's.
const previousRelease = "507aa630"

// TestThePreviousReleaseFoldsAlike has each release fold and judge the changes that the other has made. The golden folds
// cannot tell a change of the rules, which would split a swarm, from a change in what a writer records, which is free.
func TestThePreviousReleaseFoldsAlike(t *testing.T) {
	if testing.Short() {
		t.Skip("builds that release from the repository's history")
	}
	dir := t.TempDir()
	ours, theirs := filepath.Join(dir, "ours"), filepath.Join(dir, "theirs")
	saveChronicles(t, ours)

	const script = `set -o pipefail; git -C ../.. archive "$1" | tar -x -C "$2" && cp chronicle_test.go "$2/lab/sim" &&
		go test -C "$2" -trimpath -vet=off ./lab/sim -count=1 -timeout 0 -run '^TestChronicles$' "${@:3}"`
	out, err := exec.CommandContext(t.Context(), "bash", "-c", script, "bash", previousRelease, dir,
		"-chronicles-of", ours, "-chronicles-to", theirs, "-chronicles", fmt.Sprint(*chronicles)).CombinedOutput()
	if err != nil {
		t.Errorf("%s, on the changes that this tree has made: %v\n%s", previousRelease, err, out)
	}
	checkChronicles(t, theirs)
}
