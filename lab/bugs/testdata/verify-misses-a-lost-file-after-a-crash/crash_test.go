package httpapi_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/tidewater-freight/tideline/internal/daemon/node"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/lab/nodetest"
)

func TestVerifyMissesAFileAfterACrash(t *testing.T) {
	d := nodetest.Found(t)
	caller{t, d}.do("POST /v1/files/scan", photo).is(200)
	d.Stop()
	for _, name := range []string{"files-kept", "files"} { // a node that is killed does not write the first
		if err := os.RemoveAll(filepath.Join(d.DataDir(), name)); err != nil {
			t.Fatal(err)
		}
	}
	isDamaged := false
	if _, err := node.Verify(t.Context(), d.DataDir(), func(f store.Finding) { isDamaged = isDamaged || f.Err != nil }); err == nil && !isDamaged {
		t.Error("\nFAULT: verify passes a folder that has lost a file")
	}
}
