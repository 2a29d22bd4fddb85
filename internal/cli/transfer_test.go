package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/storage/importer"
	"github.com/tidewater-freight/tideline/lab/nodetest"
)

func TestExportAndImportKeepDeadlines(t *testing.T) {
	sh := shell{T: t, flags: "--url " + nodetest.Found(t).URL}
	deadline := time.Now().Add(24 * time.Hour).UTC()
	lines := `{"key":"gone","doc":{},"expires":"2001-01-01T00:00:00Z"}` + "\n" + `{"key":"hold","doc":{},"expires":"` + deadline.Format(time.RFC3339) + `"}`
	sh.run(`status --json`, exitOK, `"time"`)
	sh.fed(lines).run(`import`, exitOK, "imported 1", "skipped 1")
	sh.fed(sh.run(`export`, exitOK)).run(`import`, exitOK, "imported 1")
	var hold importer.Document
	got := sh.run(`export`, exitOK)
	if err := json.Unmarshal([]byte(got), &hold); err != nil || hold.Expires == nil || hold.Expires.Sub(deadline).Abs() > time.Hour {
		t.Errorf("a hold until %v came out as %s", deadline, got)
	}
	sh.fed(strings.Replace(lines, "2001-01-01T", "soon", 1)).run(`import`, exitUsage, "line 1")
}

func TestAnImportGoesByTheNodesTime(t *testing.T) {
	nodesTime := time.Now().Add(-48 * time.Hour) // so this machine takes the hold for expired
	sent := make(chan string, 1)
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			body, _ := io.ReadAll(r.Body)
			sent <- string(body)
		}
		_ = json.NewEncoder(w).Encode(api.Status{Time: nodesTime})
	}))
	defer node.Close()
	line := `{"key":"hold","doc":{},"expires":"` + nodesTime.Add(24*time.Hour).Format(time.RFC3339) + `"}`
	shell{T: t, flags: "--url " + node.URL}.fed(line).run(`import`, exitOK, "imported 1")
	if len(sent) == 0 {
		t.Fatal("nothing was sent")
	}
	_, ttl, _ := strings.Cut(<-sent, `"ttl":"`)
	ttl, _, _ = strings.Cut(ttl, `"`)
	if left, err := time.ParseDuration(ttl); err != nil || (left-24*time.Hour).Abs() > time.Hour {
		t.Errorf("a hold with a day left was sent with the ttl %q", ttl)
	}
}

func TestAnExportWithAMergedDocumentCanBeImported(t *testing.T) {
	t.Parallel()
	alpha := nodetest.Found(t)
	beta := alpha.Join("beta")
	nodetest.Converge(t, alpha, beta)
	half := func(d *nodetest.Depot, field string) {
		shell{T: t, flags: "--url " + d.URL}.fed(`{"`+field+`":"`+strings.Repeat("x", 600_000)+`"}`).run(`patch big`, exitOK)
	}
	beta.Stop()
	half(alpha, "a")
	alpha.Stop()
	beta.Start()
	half(beta, "b")
	alpha.Start()
	nodetest.Converge(t, alpha, beta)
	old := shell{T: t, flags: "--url " + alpha.URL}
	old.run(`put small {}`, exitOK)
	lines := old.run(`export`, exitOK, `"big" is past the size limit`)
	old.fed(lines).run(`import`, exitOK, "imported 1")

	fresh := nodetest.Found(t)
	sh := shell{T: t, flags: "--url " + fresh.URL}
	sh.fed(lines).run(`import`, exitUsage, "left out 1", `"big"`)
	sh.run(`get small`, exitOK)

	// Many depots may make one document longer than any other line may be.
	lines += `{"oversized":true,"key":"vast","doc":{"s":"` + strings.Repeat("y", 9<<20) + `"}}` + "\n"
	fresh.Stop()
	if err := os.RemoveAll(fresh.DataDir()); err != nil {
		t.Fatal(err)
	}
	load := `init --data ` + fresh.DataDir() + ` --credential ` + fresh.CredentialFile() + ` --import `
	shell{T: t}.run(load+writeFile(t, strings.Replace(lines, `"oversized":true,`, "", 1)), exitUsage, "line 1", "the limit is")
	shell{T: t}.run(load+writeFile(t, lines), exitOK)
	fresh.Start()
	sh = shell{T: t, flags: "--url " + fresh.URL}
	if sh.run(`export`, exitOK) != lines {
		t.Error("the new swarm's export differs")
	}
	sh.run(`status`, exitOK, "past the size limit")
}

func TestAnImportKeepsATTL(t *testing.T) {
	sh := shell{T: t, flags: "--url " + nodetest.Found(t).URL}
	sh.fed(`{"key":"hold","doc":{},"ttl":"30m"}`).run(`import`, exitOK, "imported 1")
	sh.run(`export`, exitOK, `"expires"`)
	sh.fed(sh.run(`scan --json`, exitOK)).run(`import`, exitOK, "imported 1")
}

func TestABadFileImportsNothing(t *testing.T) {
	sh := shell{T: t, flags: "--url " + nodetest.Found(t).URL}
	var good strings.Builder
	for n := range 2 * api.MaxBatchEdits {
		fmt.Fprintf(&good, `{"key":"a/%d","doc":{}}`+"\n", n)
	}
	for _, bad := range []string{
		`{"key":"a/999","doc":{"again":true}}`,
		`{"key":"z","doc":[]}`,
		`{"key":"z","doc":{},"if_absent":true}`,
		`{"key":"` + strings.Repeat("z", api.MaxKeyBytes+1) + `","doc":{}}`,
	} {
		sh.fed(good.String()+bad).run(`import`, exitUsage, "nothing was imported", fmt.Sprint("line ", 2*api.MaxBatchEdits+1))
	}
	if got := sh.run(`export`, exitOK); got != "" {
		t.Errorf("it wrote %.80q", got)
	}
}
