package embedded_test

import (
	"log/slog"
	"path/filepath"
	"testing"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/embedded"
)

func TestAnEmbeddedNodeEnforcesARule(t *testing.T) {
	must := func(_ any, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	ctx, authority, data := t.Context(), filepath.Join(t.TempDir(), "authority"), t.TempDir()
	must(nil, embedded.NewSwarm(authority))
	credential, err := embedded.Enroll(authority, "oslo")
	must(nil, err)
	must(nil, embedded.Init(ctx, data, credential))
	n, err := embedded.Start(embedded.Config{DataDir: data, CredentialFile: credential, Listen: "127.0.0.1:0", Log: slog.New(slog.DiscardHandler)})
	must(nil, err)
	defer n.Close()

	c, old := n.Client(), map[string]int{"tons": 20}
	must(c.Put(ctx, "m/1", old))
	must(c.PutRule(ctx, "weighed", api.RuleSpec{Prefix: "m/", Require: []byte(`{"kg":{"$type":"number"}}`)}))
	if _, err := c.Put(ctx, "m/2", old); api.CodeOf(err) != api.CodeRuleBroken {
		t.Fatalf("an old write got %v", err)
	}
	for doc, err := range c.Violations(ctx, "weighed") {
		must(nil, err)
		must(c.Patch(ctx, doc.Key, map[string]any{"kg": 20_000, "tons": nil}))
	}
	if r, err := c.Rule(ctx, "weighed"); err != nil || *r.Violations != 0 {
		t.Fatalf("after the repair the rule is %+v: %v", r, err)
	}
}
