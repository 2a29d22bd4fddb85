package cli

import (
	"testing"

	"github.com/tidewater-freight/tideline/lab/nodetest"
)

func TestHistoryCommands(t *testing.T) {
	t.Parallel()
	sh := shell{T: t, flags: "--url " + nodetest.Found(t).URL}
	sh.run("history set manifests m/ --keep 5y", exitUsage, "43800h")
	sh.run("history set manifests m/ --keep 43800h", exitOK, "set manifests")
	sh.run("history list", exitOK, "manifests", "43800h")
	sh.run(`put m/1 {"kg":1} --actor mate`, exitOK)
	sh.fed(`{"key":"m/1","doc":{"kg":2}}`).run("import -", exitOK)
	sh.run("history show m/1", exitOK, "mate", `{"kg":1}`, `{"kg":2}`)
	sh.run("history show m/1 --json", exitOK, `"before":{"kg":1}`, "complete_until")
	sh.run("history erase m/1", exitOK, "erased")
	sh.run("history show m/1 --json", exitOK, `"records":[]`, `"erased":`)
	sh.run("history drop manifests", exitOK)
	sh.run("history drop manifests", exitNotFound)
}
