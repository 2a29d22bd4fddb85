package extract

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/share"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/internal/storage/view"
	"github.com/tidewater-freight/tideline/internal/storage/zone"
)

// The leaf here is a store with every key, as one whose program had been changed would be.
func TestUpstreamTakesOnlyWhatTheShareAllows(t *testing.T) {
	keys := must(share.New([]string{"in/", "read/", "@home/"}, []string{"in/", "@home/ada/", "@home/oslo/crane/"}))
	system := func(key, doc string) func(*node) {
		return func(n *node) { must(n.WriteSystem(crdt.SystemPrefix+key, []byte(doc))) }
	}
	writes := func(edits ...api.Edit) func(*node) { return func(n *node) { check(n.write(edits...)) } }
	for name, c := range map[string]struct {
		write   func(*node)
		allowed bool
	}{
		"its own keys":                {writes(put("in/1", `{}`), put("in/2", `{}`)), true},
		"a grant in its zone":         {system("zone/ada/1/crane", `{}`), true},
		"a report of a loss":          {system("member/ada", `{"losses":{"1":{"lost":2}}}`), true},
		"a key that it only reads":    {writes(put("read/1", `{}`)), false},
		"a batch across the boundary": {writes(put("in/1", `{}`), put("in", `{}`)), false},
		"a grant in part of a zone":   {system("zone/oslo/1/crane/1", `{}`), false},
		"another zone's record":       {system("home/oslo/", `{}`), false},
		"a token":                     {system("settings/tokens", `{"a":"b"}`), false},
		"a vote for itself":           {system("member/ada", `{"votes":true}`), false},
		"a revocation":                {system("member/ada", `{"revoked":{"52":true}}`), false},
		"one that a depot has made":   {system("member/ada", `{"revoked":{"51":true}}`), true},
		"the undoing of that":         {system("member/ada", `{"revoked":{"51":false}}`), false},
		"its removal":                 {system("member/ada", `{"removed":true}`), false},
		"another's loss":              {system("member/oslo", `{"losses":{}}`), false},
		"another's name":              {system("writer/0000000000000001", `{"node":"ada"}`), false},
		"a new name for itself":       {func(n *node) { must(n.WriteSystem(view.Introduction(n.Writer(), "oslo"))) }, false},
	} {
		w := newWorld(t, 2, snapshot.NewestFormat)
		upstream, leaf := w.depots[0], w.depots[1]
		leaf.cfg.Name = "ada"
		leaf.crash()
		c.write(leaf)
		system("member/ada", `{"revoked":{"51":true}}`)(upstream)
		upstream.look(func(v *view.View) {
			if err := CheckSpans(v, "ada", keys, leaf.TakeOwn()); (err == nil) != c.allowed || err != nil && !errors.Is(err, ErrRefused) {
				t.Errorf("%s: %v", name, err)
			}
		})
	}
}

func TestUpstreamRefusesForgedSpans(t *testing.T) {
	w := newWorld(t, 2, snapshot.NewestFormat)
	upstream, other := w.depots[0], w.depots[1]
	refuses := func(what, leaf string, spans ...crdt.Span) {
		upstream.look(func(v *view.View) {
			if err := CheckSpans(v, leaf, must(share.New(in, in)), spans); !errors.Is(err, ErrRefused) {
				t.Errorf("%s: %v", what, err)
			}
		})
	}
	check(errors.Join(other.write(put("in/1", `{}`)), other.write(api.Edit{Op: api.Put, Key: "out", Doc: []byte(`{}`), IfAbsent: true})))
	spans := other.TakeOwn()
	refuses("another's writer, which is new", "ada", spans[:2]...)
	refuses("a writer with no name", "ada", crdt.Span{Writer: 77, To: 9})
	check(upstream.Apply(spans[:1]))
	refuses("another's writer, which is known", "ada", spans[1])
	refuses("a span that only uses up another's numbers", "ada", crdt.Span{Writer: other.Writer(), From: 1, To: 1000})

	must(upstream.WriteSystem(view.RosterPrefix+other.cfg.Name, []byte(`{"writer":"1","removed":true}`)))
	refuses("a removed depot's writer", "ada", spans[1])

	var record []byte
	for r := wire.NewReader(spans[2].Rows); r.Len() > 0; {
		var e crdt.Entry
		if key := crdt.ReadRow(r, &e); key == crdt.TxnKey(clock.Dot{Writer: e.Writer, Seq: spans[2].To}) {
			record = crdt.AppendRow(record, key, &e)
		}
	}
	spans[2].Rows = string(record)
	refuses("a claim on another key, by its record alone", other.cfg.Name, spans[2])
}

func TestLeafRefusesWhatNoUpstreamWouldTake(t *testing.T) {
	_, leaf := story(t)
	_, settingErr := leaf.WriteSystem(view.IndexesKey, []byte(`{"a":"b"}`))
	for i, err := range []error{leaf.write(put("in/1", `{}`), put("out", `{}`)), settingErr, leaf.CheckRead("out", false), leaf.CheckRead("out", true)} {
		if api.CodeOf(err) != api.CodeOutsideShare {
			t.Errorf("case %d: %v", i, err)
		}
	}
	if err := leaf.write(api.Edit{Op: api.Delete, Key: "in/1", IfMatch: "*"}); !errors.Is(err, store.ErrCannotJudge) {
		t.Errorf("a claim: %v", err)
	}
}

func TestLeafGetsItsPartOfZonesAndIndexes(t *testing.T) {
	w := newWorld(t, 1, snapshot.NewestFormat)
	depot, leaf := w.depots[0], w.newLeaf([]string{"@home/oslo/crane/"}, nil)
	for range 2 {
		for _, z := range []zone.Record{{Name: "oslo", Term: "1"}, {Name: secret, Term: "1"}} {
			must(depot.WriteSystem(zone.RecordKey(z.Name), z.Patch()))
			must(depot.WriteSystem(z.Grants()+"crane/7", fmt.Appendf(nil, `{"at":%d}`, depot.Seq(depot.Writer()))))
			must(depot.WriteSystem(z.Grants()+secret, []byte(`{}`)))
			must(depot.WriteSystem(zone.LapsingPrefix+"@home/oslo/"+secret, []byte(`{}`)))
		}
		must(depot.WriteSystem(view.IndexesKey, []byte(`{"cranes":"{\"prefix\":\"@home/\"}","other":"{\"prefix\":\"`+secret+`\"}"}`)))
		check(leaf.pull(depot))
		leaf.mustMatch(depot)
		depot.compact()
	}
	if leaf.get("@home/oslo/crane/7").Doc == nil || !strings.Contains(string(leaf.get(view.IndexesKey).Doc), "cranes") {
		t.Errorf("the leaf shows %s", leaf.shows(leaf.share.Read))
	}
}
