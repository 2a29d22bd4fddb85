package cli

import (
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/lab/nodetest"
)

func TestNoCommandPrintsAStoredControlCharacter(t *testing.T) {
	t.Parallel()
	sh := shell{T: t, flags: "--url " + nodetest.Found(t).URL}
	sh.run("put note {\"text\":\"\u009b2J\u007f£\"}", exitOK)
	for _, command := range []string{"get note", "get note --json", "changes", "scan", "export"} {
		if printed := sh.run(command, exitOK, `\u009b2J`, "£"); strings.ContainsAny(printed, "\u009b\u007f") {
			t.Errorf("%s printed %q", command, printed)
		}
	}
}
