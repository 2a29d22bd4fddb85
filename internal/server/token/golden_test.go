package token

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/lab/golden"
)

func TestGoldenTokens(t *testing.T) {
	path := filepath.Join(t.TempDir(), "tokens")
	var hashes []string
	for role := Read; role <= Admin; role++ {
		secret, err := Issue(path, "the gate", role)
		if err != nil {
			t.Fatal(err)
		}
		hashes = append(hashes, hashOf(secret), "HASH")
	}
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	setting, err := json.Marshal(api.Token{Name: "the gate", Role: Write.String(), Prefixes: []string{"gate/"}})
	if err != nil {
		t.Fatal(err)
	}
	var file golden.File
	file.AddLine("file %q", strings.NewReplacer(hashes...).Replace(string(text)))
	file.AddLine("in the settings %q, the secret %q is %s: %s", settingsGroup, swarmMark+"A", hashOf(swarmMark+"A"), setting)
	file.Check(t, "tokens")
}
