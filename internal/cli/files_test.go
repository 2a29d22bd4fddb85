package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/tidewater-freight/tideline/lab/nodetest"
)

func TestFileCommands(t *testing.T) {
	t.Parallel()
	sh, out := shell{T: t, flags: "--url " + nodetest.Found(t).URL}, filepath.Join(t.TempDir(), "out")
	sh.run("file put visit/7 "+writeFile(t, "a photo"), exitOK, "uploaded 7 B")
	sh.fed("a scan").run("file put visit/8 - --copies 2 --copies-wait 10ms", exitUnavailable, "only 1 of 2")
	sh.run("file put visit/9 "+t.TempDir(), exitUsage, "is a folder")
	sh.run("file list visit/", exitOK, "visit/7", "visit/8", "alpha")
	sh.run("file get visit/8", exitOK, "a scan")
	sh.run("file get visit/7 "+out, exitOK, "downloaded")
	sh.run("backup "+out+".backup", exitOK, "with 2 files")
	sh.run("status", exitOK, "the keepers are alpha")
	sh.run("file delete visit/7 --upload=", exitUsage)
	sh.run("file delete visit/7", exitOK)
	sh.run("file get visit/7 "+out, exitNotFound)
	if got, err := os.ReadFile(out); string(got) != "a photo" {
		t.Errorf("a download that failed has left %q, %v", got, err)
	}
}
