package e2e

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
)

// dispensable matches the files that a node takes for absent if they are damaged, and loses nothing by that.
var dispensable = regexp.MustCompile(`/(SPARE|origin|traffic|as-of|told/\d+/\d+\.log|derived/.*(LOG|LOG.old|CURRENT.bak))$`)

func TestVerifyReadsEveryFileOfEveryKindOfNode(t *testing.T) {
	f, _, _ := fleetOnDataOf(t, format9Release)
	for _, n := range f.Nodes() {
		f.must(filepath.WalkDir(n.DataDir, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() || dispensable.MatchString(path) {
				return err
			}
			sound, err := os.ReadFile(path)
			if err != nil || len(sound) == 0 {
				return err
			}
			wrong := slices.Clone(sound)
			for i := range wrong {
				wrong[i] ^= 0x55
			}
			f.must(os.WriteFile(path, wrong, 0o600))
			if exec.CommandContext(f.ctx, n.Binary, "verify", "--data", n.DataDir).Run() == nil {
				t.Errorf("verify passed with every byte of %s wrong", path)
			}
			return os.WriteFile(path, sound, 0o600)
		}))
	}
	ship := f.Nodes()[0]
	f.must(os.RemoveAll(filepath.Join(ship.DataDir, "aside")))
	if exec.CommandContext(f.ctx, ship.Binary, "verify", "--data", ship.DataDir).Run() == nil {
		t.Error("verify passed a folder that has lost its lists")
	}
	f.must(f.ctx.Err())
}
