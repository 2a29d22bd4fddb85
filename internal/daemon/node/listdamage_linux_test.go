package node_test

import (
	"bytes"
	"io"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/daemon/node"
	"github.com/tidewater-freight/tideline/internal/storage/segment"
	"github.com/tidewater-freight/tideline/lab/nodetest"
)

const valuesAlone = 20

// aloneWithAList returns a depot that has no keeper to ask, and the first file of its list.
func aloneWithAList(t *testing.T) (d *depot, file string) {
	s := newSwarmWith(t, 2, impatient)
	s[0].stop()
	s[1].listValues("k/", valuesAlone)
	return s[1], s[1].segments()[0]
}

func TestAListIsReadThoughTheDiskWillNotReadOneOfItsFiles(t *testing.T) {
	d, file := aloneWithAList(t)
	d.stop()
	nodetest.MakeUnreadable(t, file)
	d.start().lists("b", valuesAlone)
	d.awaitAlarm("superseded values was damaged")
}

func TestRotInEitherFileOfAListIsFoundWithoutARead(t *testing.T) {
	for name, suffix := range map[string]string{"the first": "", "the mirror": ".mirror"} {
		t.Run(name, func(t *testing.T) {
			d, file := aloneWithAList(t)
			whole, err := os.ReadFile(file + suffix)
			must(t, err)
			rotten := bytes.Clone(whole)
			rotten[len(rotten)/2] ^= 1
			must(t, os.WriteFile(file+suffix, rotten, 0o600))
			nodetest.Eventually(t, "the file is mended", func() bool {
				now, _ := os.ReadFile(file + suffix)
				return bytes.Equal(now, whole)
			})
			d.awaitAlarm("superseded values was damaged")
			d.lists("b", valuesAlone)
		})
	}
}

// fullDisk has no room for another file among the lists.
type fullDisk struct{ vfs.FS }

func (d fullDisk) Create(name string) (vfs.File, error) {
	if strings.HasPrefix(name, segment.Dir) {
		return nil, syscall.ENOSPC
	}
	return d.FS.Create(name)
}

func TestAListThatCannotBeWrittenIsStillRead(t *testing.T) {
	d, _ := aloneWithAList(t)
	d.stop()
	var err error
	d.Node, err = node.StartOn(d.cfg, func(dir string) (vfs.FS, io.Closer, error) {
		disk, unlock, err := vfs.OS(dir)
		return fullDisk{disk}, unlock, err
	})
	must(t, err)
	d.lists("b", valuesAlone)
	if alarms := strings.Join(d.status().Alarms, "; "); strings.Contains(alarms, "damaged") {
		t.Errorf("the alarms are %q", alarms)
	}
}
