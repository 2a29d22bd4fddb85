package cli

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAForkedSidesGrantsAreListed(t *testing.T) {
	p := newParting(t)
	p.play("home open alpha", "compact")
	p.part()
	p.play(`put @home/alpha/crane {"ship":"Ada"} --if-absent`, `put other {}`, "compact")
	p.changeSides()
	p.play("compact", "carry-over --from "+p.forked)
	p.has(map[string]string{"other": "{}"}, `@home/alpha/crane {"ship":"Ada"}`)
}

func TestAnImportGivesEachZoneItsOwnBatch(t *testing.T) {
	p := newParting(t)
	file := filepath.Join(t.TempDir(), "documents")
	p.must(os.WriteFile(file, []byte(`{"key":"0","doc":{}} {"key":"@home/alpha/crane","doc":{},"ttl":"1h"} {"key":"z","doc":{}}`), 0o600))
	p.play("home open alpha", "import "+file)
	p.has(map[string]string{"0": "{}", "@home/alpha/crane": "{} expires", "z": "{}"})
}
