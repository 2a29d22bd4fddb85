package cli

import (
	"context"
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/lab/nodetest"
)

// shell runs command lines, each with the same flags at its end.
type shell struct {
	*testing.T
	flags string
	stdin string
}

// run requires an exit code and pieces of output, and returns standard output.
func (s shell) run(line string, code int, pieces ...string) string {
	s.Helper()
	var stdout, stderr strings.Builder
	got := Run(s.Context(), strings.Fields(line+" "+s.flags), strings.NewReader(s.stdin), &stdout, &stderr)
	if got != code {
		s.Fatalf("tideline %s: exit %d, want %d\n%s%s", line, got, code, &stdout, &stderr)
	}
	for _, piece := range pieces {
		if !strings.Contains(stdout.String()+stderr.String(), piece) {
			s.Errorf("tideline %s: want %q in\n%s%s", line, piece, &stdout, &stderr)
		}
	}
	return stdout.String()
}

func (s shell) fed(stdin string) shell { s.stdin = stdin; return s }

// background runs a command line until the function that it returns interrupts it.
func (s shell) background(line string, stdout io.Writer) (interrupt func()) {
	ctx, cancel := context.WithCancel(s.Context())
	exited := make(chan int)
	go func() { exited <- Run(ctx, strings.Fields(line+" "+s.flags), nil, stdout, s.Output()) }()
	interrupt = sync.OnceFunc(func() {
		cancel()
		if code := <-exited; code != exitOK {
			s.Errorf("tideline %s: exit %d on an interrupt", line, code)
		}
	})
	s.Cleanup(interrupt)
	return interrupt
}

func writeFile(t *testing.T, text string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestDocumentCommands(t *testing.T) {
	t.Parallel()
	sh := shell{T: t, flags: "--url " + nodetest.Found(t).URL}
	sh.run(`get crane/7`, exitNotFound)
	sh.run(`put crane/7 {"status":"idle"} --if-absent`, exitOK, "ok: version")
	sh.run(`put crane/7 {} --if-absent`, exitCondition, "Nothing was written")
	sh.run(`put crane/7 {} --if-match=`, exitUsage)
	sh.run(`put crane/7 {status`, exitUsage, "not JSON")
	sh.fed(`{"status": "held"}`).run(`patch crane/7`, exitOK)
	sh.run(`increment crane/7 {"moves":1} --idempotency-key one`, exitOK)
	sh.run(`increment crane/7 {"moves":1} --idempotency-key one`, exitOK)
	sh.run(`patch crane/7 {} --ttl 30`, exitUsage)
	sh.run(`patch crane/7 {} --ttl 1h`, exitOK)
	sh.run(`get crane/7`, exitOK, "Expires: ")
	sh.run(`patch crane/7 {} --ttl never`, exitOK)
	sh.run(`get crane/7`, exitOK, "{\n  \"moves\": 1,\n  \"status\": \"held\"\n}\n")

	var doc api.Doc
	if err := json.Unmarshal([]byte(sh.run(`get crane/7 --json`, exitOK, `"epoch":{"number":1`)), &doc); err != nil {
		t.Fatal(err)
	}
	sh.run(`delete crane/7 --if-match `+doc.Version, exitOK)
	sh.run(`scan`, exitOK, "None.")
	sh.run(`delete crane/7 --copies 2 --copies-wait 10ms`, exitUnavailable, "only 1 of 2")
	sh.run(`scan --after-change soon`, exitUsage)

	const lines = `{"key":"a/1","doc":{"n":1.0}}` + "\n" + `{"key":"a/2\t","doc":{"s":"<>"}}` + "\n" + `{"key":"a/3","doc":{}}` + "\n"
	sh.fed(lines).run(`import`, exitOK, "imported 3")
	sh.fed("\n{}").run(`import`, exitUsage, "line 2")
	sh.fed("{\"key\":\"bod\xf8\",\"doc\":{}}").run(`import`, exitUsage, "UTF-8")
	if got := sh.run(`export`, exitOK); got != lines {
		t.Errorf("export gave\n%s", got)
	}
	if got := sh.run(`scan a/ --after a/1 --limit 1`, exitOK); got != "KEY      DOCUMENT\n\"a/2\\t\"  {\"s\":\"<>\"}\n" {
		t.Errorf("scan gave\n%s", got)
	}
	secret := strings.TrimSpace(sh.run(`token new gate --role read --prefix a/`, exitOK, "tlw_"))
	sh.run(`token list`, exitOK, "gate  read  a/")
	sh.run(`scan a/ --token `+secret, exitOK, "a/1")
	sh.run(`scan --token `+secret, exitDenied)
	sh.run(`token revoke gate`, exitOK)
	sh.run(`scan a/ --token `+secret, exitDenied)
	sh.run(`index create by-n a/ n`, exitOK, "declared by-n")
	sh.run(`index list`, exitOK, "by-n  a/")
	sh.run(`query a/ {"n":{"$gte":1}} --fields n`, exitOK, `a/1  {"n":1.0}`)
	sh.run(`query a/ {"n":{"$near":1}}`, exitUsage, "no such operator")
	sh.run(`index drop by-n`, exitOK)
	sh.run(`index drop by-n`, exitNotFound)
	sh.run(`changes a/`, exitOK, "a/3  {}", "Next time: --since c1-")
	sh.run(`compact`, exitOK, "committed epoch 2")
	sh.run(`epochs --json`, exitOK, `{"number":2,`)
	sh.run(`digest --json`, exitOK, `"digest":"`)
}

func TestOperatorCommands(t *testing.T) {
	t.Parallel()
	alpha, beta := nodetest.Raced(t)
	sh := shell{T: t, flags: "--url " + alpha.URL}
	sh.run(`status --wait`, exitOK, "alpha", "current", "beta")
	sh.run(`get crane/1`, exitOK, `Conflict: /status = "held" by alpha`)
	sh.run(`conflicts`, exitOK, `crane/1  /status = "held" by alpha`)
	sh.run(`get dock/1`, exitNotFound, "Quarantined: ")
	rows := strings.Split(sh.run(`quarantine`, exitOK, `{"ship":"Ada"}`), "\n")
	sh.run(`outcome beta`, exitOK, "beta kept 1 values, lost 2, and overwrote 1")
	sh.run(`outcome beta --within 1ns`, exitOK, "kept 0 values, lost 0, and overwrote 0")
	beaten := strings.Fields(sh.run(`outcome beta overwrote`, exitOK, `crane/1  {"status":"held"}  alpha`))
	sh.run(`quarantine retry `+beaten[len(beaten)-1], exitOK)
	sh.run(`get crane/1`, exitOK, `"status": "held"`)
	sh.run(`quarantine count --node beta`, exitOK, "deleted  2", "dock/    2")
	sh.run(`quarantine discard`, exitUsage)
	sh.run(`quarantine retry --all --dry-run`, exitOK, "would retry 2, and leave 0")
	sh.run(`quarantine discard --all --dry-run`, exitOK, "would discard 2, and leave 0")
	sh.run(`quarantine retry --dry-run `+strings.Fields(rows[1])[0], exitUsage)
	sh.run(`quarantine discard --node alpha`, exitOK, "discarded 0")
	sh.run(`quarantine retry `+strings.Fields(rows[1])[0], exitOK, "retried")
	sh.run(`quarantine discard `+strings.Fields(rows[2])[0], exitOK, "discarded")
	sh.run(`quarantine list`, exitOK, "None.")
	sh.run(`members vouch alpha`, exitOK)
	listed := func(text string) {
		nodetest.Eventually(t, "the members show "+text, func() bool { return strings.Contains(sh.run(`members`, exitOK), text) })
	}
	listed("beta")
	sh.run(`compact`, exitOK)
	listed("yes    current  2")
	sh.run(`members remove beta`, exitUsage, "too few")
	beta.Stop()
	listed("offline")
	listed("% of ")
	sh.run(`members remove beta --force`, exitOK)
	listed("removed")
}

func TestWatchCommand(t *testing.T) {
	t.Parallel()
	sh := shell{T: t, flags: "--url " + nodetest.Found(t).URL}
	out, err := os.Create(filepath.Join(t.TempDir(), "out"))
	if err != nil {
		t.Fatal(err)
	}
	defer out.Close()
	defer sh.background(`watch crane/ --docs`, out)()
	nodetest.Eventually(t, "the watch prints a change", func() bool {
		sh.run(`put crane/7 {"n":1}`, exitOK)
		text, _ := os.ReadFile(out.Name())
		return strings.HasPrefix(string(text), "crane/7  {\"n\":1}\n")
	})
}

func TestMistakesAndAbsentNodes(t *testing.T) {
	t.Parallel()
	sh := shell{T: t}
	sh.run(`gte k`, exitUsage, "get")
	sh.run(`swarm old`, exitUsage)
	sh.run(`get`, exitUsage, "tideline get --help")
	sh.run(`serve`, exitUsage, `"data"`)
	sh.run(`serve --data d --credential c --uplink 15MB`, exitUsage, "15Mbit")
	sh.run(`serve --data d --credential c --peer depot-2`, exitUsage, "HOST:PORT")
	sh.run(`serve --data d --credential c --api 0.0.0.0:0`, exitUsage, "--insecure-open-api")
	sh.run(`version`, exitOK, "tideline ")
	sh.run(`completion bash`, exitOK, "__tideline")
	sh.flags = "--retry-for 0 --url " + nodetest.FreeAddr(t)
	sh.run(`get k`, exitUnavailable, "tideline serve")
	sh.run(`status --wait --timeout 50ms`, exitUnavailable, "still not answering")
}

func TestFlagsWinOverVariablesOverTheFile(t *testing.T) {
	sh := shell{T: t, flags: "--retry-for 0"}
	t.Setenv("TIDELINE_CONFIG", writeFile(t, "url = '127.0.0.1:1'\npeer = ['a:1', 'b:1']"))
	sh.run(`get k`, exitUnavailable, "127.0.0.1:1/")
	t.Setenv("TIDELINE_URL", "127.0.0.1:2")
	sh.run(`get k`, exitUnavailable, "127.0.0.1:2/")
	sh.run(`get k --url 127.0.0.1:3`, exitUnavailable, "127.0.0.1:3/")
	t.Setenv("TIDELINE_JSON", "perhaps")
	sh.run(`get k`, exitUsage, "TIDELINE_JSON")

	for text, complaint := range map[string]string{
		"compact_every = '1h'":  `unknown setting "compact_every"`,
		"compact-every = 60":    "missing unit",
		"data = ['one', 'two']": "takes one value",
		"[data]":                "must be a string",
		"\ndata = ":             "file:2",
	} {
		shell{T: t}.run(`serve --config `+writeFile(t, text), exitUsage, complaint)
	}
}

func TestMemorySize(t *testing.T) {
	for text, want := range map[string]memorySize{"512MiB": 512 << 20, "1.5gib": 1536 << 20, "0": 0, "512": -1, "1MiB": -1, "NaNGiB": -1} {
		got := memorySize(-1)
		if err := got.Set(text); got != want || (err != nil) != (want < 0) {
			t.Errorf("%s = %d, %v; want %d", text, got, err, want)
		}
	}
}

func TestLinkRate(t *testing.T) {
	for text, want := range map[string]linkRate{
		"15Mbit": 1_875_000, "1.5gbit/s": 187_500_000, "512kbit": 64_000, "0": 0,
		"15": -1, "-1Mbit": -1, "NaNMbit": -1, "1e30Gbit": -1,
	} {
		got := linkRate(-1)
		if err := got.Set(text); got != want || (err != nil) != (want < 0) {
			t.Errorf("%s = %d, %v; want %d", text, got, err, want)
		}
	}
}
