package client_test

import (
	"encoding/binary"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/client"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/lab/nodetest"
)

func TestBugANewDiskWhoseClockWasSlowRefusesARepeat(t *testing.T) {
	alpha, _, gamma := nodetest.Three(t)
	link := &forgetful{wipe: func() {
		nodetest.Converge(t, alpha, gamma)
		gamma.Stop()
		check(t)(nil, os.RemoveAll(gamma.DataDir()))
		gamma.Start()
		nodetest.Converge(t, alpha, gamma)
		gamma.Stop()
		disk, unlock, err := vfs.OS(gamma.DataDir())
		check(t)(nil, err)
		check(t)(nil, vfs.Save(disk, "keys-from", 1, binary.AppendVarint(nil, time.Now().Add(-time.Hour).UnixMilli())))
		check(t)(nil, unlock.Close())
		gamma.Start()
		nodetest.Converge(t, alpha, gamma)
	}}
	c := client.New(gamma.URL, client.WithHTTPClient(&http.Client{Transport: link}))
	_, told := c.Increment(t.Context(), "stock", map[string]int{"n": 1})
	doc, _, err := c.Get(t.Context(), "stock")
	if check(t)(nil, err); string(doc.Doc) != `{"n":1}` {
		t.Errorf("one increment of 1 left %s, and gave %v", doc.Doc, told)
	}
}
