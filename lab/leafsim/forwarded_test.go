package leafsim

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/replica/proxy"
)

func TestAForwardedCheckIsNoClaim(t *testing.T) {
	s, ship := withPartialShip(t, 0, in, in)
	away := s.hubs[2]
	away.write(api.Put, berth, `{"paid":false}`)
	s.converge()
	s.Isolate(away.Node)
	version, q := api.Condition(ship.get(berth).Version), claimOf("in/crane", "")
	q.Edits = append(q.Edits, api.Edit{Op: api.Patch, Key: berth, Doc: []byte(`{"crane":7}`), IfMatch: version, CheckOnly: true})
	ship.expectForwarded(q, "")
	_, err := away.r.Front().Write(ctx, []api.Edit{{Op: api.Put, Key: berth, Doc: []byte(`{"paid":true}`), IfMatch: version}}, "")
	s.must(err)
	s.Heal()
	if s.converge(); string(ship.get(berth).Doc) != `{"crane":7,"paid":true}` {
		s.fatalf("the booking is %s", ship.get(berth).Doc)
	}
}

func TestARefusedClaimLeavesItsKeyFree(t *testing.T) {
	s, ship := withPartialShip(t, 0, in, in)
	ship.expectForwarded(claimOf(berth, ""), "")
	for _, key := range []string{"changed", "repeated"} {
		ship.expectForwarded(claimOf(berth, key), api.CodePreconditionFailed)
	}
	ship.expectForwarded(claimOf("in/crane", "changed"), "")
	ship.expectForwarded(claimOf(berth, "changed"), api.CodeIdempotencyMismatch)
	s.converge()
	s.hubs[0].stop(false)
	ship.restart()
	s.hubs[1].write(api.Delete, berth, "")
	s.hubs[1].write(api.Put, "in/later", `{}`)
	s.awaitKey(ship, "in/later", time.Minute)
	ship.expectForwarded(claimOf(berth, "repeated"), "")
}

func TestAPartialLeafsBeatenClaimStaysAConflict(t *testing.T) {
	s, ship := withPartialShip(t, 0, in, in)
	port, away, keys := s.hubs[0], s.hubs[2], []string{berth, "in/the ports own"}
	for _, key := range keys {
		away.write(api.Put, key, `{"ship":"none"}`)
	}
	s.converge()
	s.Isolate(away.Node)
	ship.expectForwarded(proxy.Request{Verb: proxy.Write, Edits: []api.Edit{{Op: api.Patch, Key: berth, Doc: []byte(`{"ship":"Ada"}`), IfMatch: "*"}}}, "")
	port.write(api.Patch, keys[1], `{"ship":"Ada"}`)
	s.Run(time.Second)
	for _, key := range keys {
		away.write(api.Patch, key, `{"ship":"Bea"}`)
	}
	s.Heal()
	s.converge()
	s.compact()
	s.converge()
	v, err := port.r.Store().View()
	s.must(err)
	defer v.Close()
	var withdrawn []string
	for beaten, err := range v.AllBeaten(ctx, port.Name, "") {
		s.must(err)
		withdrawn = append(withdrawn, beaten.Key)
	}
	if !slices.Equal(withdrawn, keys[1:]) || len(ship.get(berth).Conflicts) != 1 {
		s.fatalf("the depot would withdraw values from %q, and the leaf lists %v", withdrawn, ship.get(berth).Conflicts)
	}
}

func TestAPartialLeafDoesNotPassItsClaimOffAsItsDepots(t *testing.T) {
	s, ship := withPartialShip(t, 0, in, in)
	ship.expectForwarded(claimOf(berth, ""), "")
	s.hubs[0].write(api.Put, berth+"/plain", `{}`)
	s.converge()
	v, err := ship.r.Store().View()
	s.must(err)
	defer v.Close()
	page, err := v.Scan(ctx, api.Query{Prefix: berth, Limit: 10, Authors: true})
	s.must(err)
	if authors := page.Docs[0].Authors; len(authors) != 1 || !authors[0].MayBeALeafs {
		s.fatalf("the authors are %+v", authors)
	}
	if page.Docs[1].Authors[0].MayBeALeafs {
		s.fatalf("a plain write is taken for a leaf's")
	}
}

func TestAClaimIsNotJudgedWithoutWhatTheLeafShowsOfItsKey(t *testing.T) {
	s, ship := withNewsOfACutOffPort(t)
	s.await("the leaf has moved on", time.Minute, func() bool { return ship.status().Leaf.Upstream == "b" })
	s.Run(2 * time.Second)
	q := proxy.Request{Verb: proxy.Write, Edits: []api.Edit{{Op: api.Patch, Key: berth, Doc: []byte(`{"n":12}`), IfMatch: api.Condition(ship.get(berth).Version)}}}
	ship.expectForwarded(claimOf("in/crane", ""), "")
	ship.expectForwarded(q, api.CodeUnavailable)
	s.Heal()
	s.converge()
	ship.expectForwarded(q, "")
}
