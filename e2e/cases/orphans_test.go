package cases

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/dev/swarm"
)

const (
	// orphanNodes keep a sure majority with one node away and another restarted.
	orphanNodes = 5
	// paddingBytes make one change nearly all of a log, so that damage can be aimed at it with no knowledge of the format.
	paddingBytes = 128 << 10
)

// An orphan is a write whose cause goes missing for a while. The outcomes are in the form of merge.outcomes.
type orphan struct {
	key, cause, write string
	meanwhile         string // the outcome without the cause
	settle            string // the method with which an operator then settles the entry, if any
	settled, atLast   string // the outcomes after that, and once the cause has turned up
}

var orphans = []orphan{
	{"left", `"op":"put","doc":{"k":0}`, `patch {"a":1}; increment {"n":1}`, `null orphaned:{"a":1,"n":1}`, "", `null orphaned:{"a":1,"n":1}`, `{"a":1,"k":0,"n":1}`},
	{"retried", `"op":"put","doc":{"k":0}`, `increment {"n":1}`, `null orphaned:{"n":1}`, http.MethodPost, `{"n":1}`, `{"k":0,"n":1}`},
	{"discarded", `"op":"put","doc":{"k":0}`, `increment {"n":1}`, `null orphaned:{"n":1}`, http.MethodDelete, `null`, `{"k":0}`},
	{"claimed", `"op":"put","doc":{"k":0},"if_absent":true`, `patch {"a":1}`, `null orphaned:{"a":1}`, "", `null orphaned:{"a":1}`, `{"a":1,"k":0}`},
	{"re-created", `"op":"delete"`, `put {"a":1}`, `{"old":1} orphaned:{"a":1}`, "", `{"old":1} orphaned:{"a":1}`, `{"a":1}`},
}

// This is apart from the other cases because it takes time to show that a wait has no limit.
func TestWritesOutliveTheChangeThatTheyBuildOn(t *testing.T) { newTables(t, orphanNodes).orphans() }

func (t *tables) orphans() {
	nodes := t.swarm.Nodes()
	creator, editor := len(nodes)-1, len(nodes)-2
	allShow := func(among []*swarm.Node, want func(orphan) string) {
		t.convergeAmong(among)
		for node := range among {
			for _, o := range orphans {
				got := t.outcome(node, o.key)
				t.expect(got == want(o), "node %d has %s as %s, want %s", node, o.key, got, want(o))
			}
		}
	}
	t.row("damage that the log cannot mend raises an alarm, and the node goes on serving while it is alone", func() {
		t.ok(0, http.MethodPut, "/v1/docs/re-created", `{"old":1}`)
		t.compacted()
		t.converge()
		t.swarm.Cut(nodes[editor], nodes[creator])
		var batch strings.Builder
		for _, o := range orphans {
			fmt.Fprintf(&batch, `{"key":%q,%s},`, o.key, o.cause)
		}
		t.ok(creator, http.MethodPost, "/v1/batch", fmt.Sprintf(`{"edits":[%s{"op":"put","key":"padding","doc":{"a":"%x"}}]}`, &batch, noise(paddingBytes)))
		t.convergeAmong(nodes[editor:])
		t.swarm.Cut(nodes[creator])
		for _, o := range orphans {
			t.play(editor, o.key, strings.Split(o.write, "; "))
		}
		nodes[editor].Kill()
		t.must(garblePadding(filepath.Join(nodes[editor].DataDir, "log")))
		t.must(nodes[editor].Launch())
		t.await(editor, "/readyz")
		for _, path := range []string{"/v1/docs/left", "/v1/docs?after=ballast0", "/v1/docs?prefix=left"} { // they would deny the node's own writes
			t.refused(t.ask(editor, http.MethodGet, path, ""), http.StatusServiceUnavailable, "repairing")
		}
		for _, path := range []string{"/v1/docs?prefix=other", "/v1/quarantine", "/v1/digest"} {
			r := t.ok(editor, http.MethodGet, path, "")
			t.expect(r.Stale != nil && *r.Stale, "want a stale answer in %v", r.Call)
		}
		status := t.ok(editor, http.MethodGet, "/v1/status", "")
		t.expect(len(status.Alarms) > 0, "want an alarm in %v", status.Call)
	})
	t.row("writes wait for a missing cause with no time limit, and an epoch then lists them as orphaned everywhere", func() {
		// The editor asks for an epoch as soon as it can get one, so at first it meets only a minority.
		minority := []*swarm.Node{nodes[0], nodes[editor]}
		t.swarm.Cut(minority...)
		t.await(editor, "/readyz")
		t.convergeAmong(minority)
		for began := time.Now(); time.Since(began) < longWait && t.ctx.Err() == nil; time.Sleep(time.Second) {
			r := t.ok(0, http.MethodGet, "/v1/quarantine", "")
			t.expect(len(r.Entries) == 0, "want no entry before an epoch, in %v", r.Call)
		}
		allShow(nodes[:1], func(o orphan) string { return strings.Fields(o.meanwhile)[0] })
		for _, o := range orphans { // any answer would deny the editor's own write
			t.refused(t.ask(editor, http.MethodGet, "/v1/docs/"+o.key, ""), http.StatusServiceUnavailable, "repairing")
		}
		t.swarm.Heal(minority...)
		t.await(editor, "/v1/docs?prefix=left") // with no operator
		allShow(nodes[:creator], func(o orphan) string { return o.meanwhile })
	})
	t.row("orphans outlast compactions, and are never final", func() {
		for range 3 {
			t.compacted()
			allShow(nodes[:creator], func(o orphan) string { return o.meanwhile })
		}
		r := t.ok(0, http.MethodGet, "/v1/quarantine", "")
		t.expect(!strings.Contains(string(r.Call.Answer), `"final":true`), "want no final entry in %v", r.Call)
	})
	t.row("an orphan can be retried or discarded", func() {
		for _, o := range orphans {
			entry := "/v1/quarantine/" + strings.Join(t.ask(0, http.MethodGet, "/v1/docs/"+o.key, "").Quarantined, "")
			switch o.settle {
			case http.MethodPost:
				t.ok(0, o.settle, entry+"/retry", "")
			case http.MethodDelete:
				t.ok(0, o.settle, entry, "")
			}
		}
		t.compacted()
		allShow(nodes[:creator], func(o orphan) string { return o.settled })
	})
	t.row("when the cause turns up it stands, orphans land, and no increment counts twice", func() {
		t.swarm.Heal(nodes[creator])
		allShow(nodes, func(o orphan) string { return o.atLast })
		t.compacted()
		allShow(nodes, func(o orphan) string { return o.atLast })
	})
}

func noise(bytes int) []byte {
	b := make([]byte, bytes)
	rand.Read(b)
	return b
}

// garblePadding overwrites the second quarter of the padding, in the one file under dir that is large enough to hold it.
func garblePadding(dir string) error {
	files, err := os.ReadDir(dir)
	if err != nil {
		return err
	}
	for _, file := range files {
		path := filepath.Join(dir, file.Name())
		if data, err := os.ReadFile(path); err != nil {
			return err
		} else if len(data) >= paddingBytes {
			copy(data[paddingBytes/4:], noise(paddingBytes/4))
			return os.WriteFile(path, data, 0o600)
		}
	}
	return fmt.Errorf("no file in %s holds the padding", dir)
}
