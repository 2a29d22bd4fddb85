package cli

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/storage/importer"
	"github.com/tidewater-freight/tideline/lab/nodetest"
)

func TestExportAndImportKeepDeadlines(t *testing.T) {
	sh := shell{T: t, flags: "--url " + nodetest.Found(t).URL}
	deadline := time.Now().Add(24 * time.Hour).UTC()
	lines := `{"key":"gone","doc":{},"expires":"2001-01-01T00:00:00Z"}` + "\n" + `{"key":"hold","doc":{},"expires":"` + deadline.Format(time.RFC3339) + `"}`
	sh.fed(lines).run(`import`, exitOK, "imported 1", "skipped 1")
	sh.fed(sh.run(`export`, exitOK)).run(`import`, exitOK, "imported 1")
	var hold importer.Document
	got := sh.run(`export`, exitOK)
	if err := json.Unmarshal([]byte(got), &hold); err != nil || hold.Expires == nil || hold.Expires.Sub(deadline).Abs() > time.Hour {
		t.Errorf("a hold until %v came out as %s", deadline, got)
	}
	sh.fed(strings.Replace(lines, "2001-01-01T", "soon", 1)).run(`import`, exitUsage, "line 1")
}
