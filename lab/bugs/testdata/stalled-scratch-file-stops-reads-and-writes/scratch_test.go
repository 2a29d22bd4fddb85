package store_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// scratchToll has a gate before writes to scratch files. All other files work.
type scratchToll struct {
	vfs.FS
	gate *tollgate
}

type scratchTollFile struct {
	vfs.File
	gate *tollgate
}

func (d scratchToll) Create(name string) (vfs.File, error) {
	f, err := d.FS.Create(name)
	if err == nil && strings.HasSuffix(name, "scratch") {
		f = scratchTollFile{f, d.gate}
	}
	return f, err
}

func (f scratchTollFile) Write(b []byte) (int, error) {
	f.gate.pass()
	return f.File.Write(b)
}

func TestBugAStalledScratchFile(t *testing.T) {
	gate := new(tollgate)
	all := newClaimants(t, 2, func(cfg *store.Config) {
		cfg.FS, cfg.Snapshot.ReplayBytes = scratchToll{cfg.FS, gate}, 64<<10
	})
	here, other := all[0], all[1]
	here.make(plainEdit(api.Put, "weather", `{"wind":3}`))
	for batch := range 20 {
		var edits []api.Edit
		for k := range 50 {
			edits = append(edits, putIfFree(fmt.Sprint("berth/", batch, "/", k), `{}`))
		}
		other.make(edits...)
	}
	claims := other.TakeOwn()
	release := gate.stop(t, func() { here.take(claims) })

	var clients sync.WaitGroup
	defer clients.Wait()
	defer release()
	for _, client := range []struct {
		what string
		do   func()
	}{
		{"a read", func() { here.shows("weather") }},
		{"a plain write", func() { _, _ = here.Write([]api.Edit{plainEdit(api.Put, "tide", `{}`)}, "") }},
		{"a later read", func() { here.shows("weather") }},
	} {
		done := make(chan struct{})
		clients.Go(func() { client.do(); close(done) })
		for deadline := time.Now().Add(15 * time.Second); ; {
			here.RefuseWaiting() // as the node does every second
			select {
			case <-done:
			case <-time.After(100 * time.Millisecond):
				if time.Now().Before(deadline) {
					continue
				}
				t.Errorf("%s of another key gets no answer while a scratch write is stalled; the store's word on its disk: %v", client.what, here.Hung())
			}
			break
		}
	}
}
