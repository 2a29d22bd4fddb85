package leafsim

import (
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

const berth, moored = "in/berth", `{"at":{"quay":2},"n":3,"ship":"Bea","state":"moored"}`

// withNewsOfACutOffPort has the first depot change the berth, and tell only a partial leaf.
func withNewsOfACutOffPort(t *testing.T) (s *swarm, ship *depot) {
	s, ship = withPartialShip(t, 0, in, in)
	port := s.hubs[0]
	s.hubs[1].write(api.Put, berth, `{"at":1,"free":true,"n":1,"ship":"Ada"}`)
	s.converge()
	s.Partition(simnet.Machines(port), simnet.Machines(s.hubs[1:]...))
	port.write(api.Put, berth, `{"at":{"quay":2},"n":1,"ship":"Bea"}`)
	port.write(api.Increment, berth, `{"n":2}`)
	port.write(api.Put, "in/last", `{}`)
	s.awaitKey(ship, "in/last", 2*time.Second)
	return s, ship
}

func TestAPartialLeafsPutShowsWholeUntilWhatItLeftAloneIsListed(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"back", "back, after a restart", "back, after an epoch", "removed", "removed, after a restart", "removed, after an epoch", "wiped"} {
		t.Run(how, func(t *testing.T) {
			s, ship := withNewsOfACutOffPort(t)
			port, b := s.hubs[0], s.hubs[1]
			ship.write(api.Put, berth, moored)
			if port.stop(false); strings.HasSuffix(how, "restart") {
				ship.restart()
			}
			for second := range 150 {
				if s.Run(time.Second); string(ship.get(berth).Doc) != moored {
					s.fatalf("the leaf shows %s", ship.get(berth).Doc)
				} else if second == 10 && strings.HasSuffix(how, "epoch") {
					s.compact()
				}
			}
			if !ship.hasAlarm(api.AlarmLagging) {
				s.fatalf("the leaf waits with no alarm")
			}
			listed := 1
			switch fate, _, _ := strings.Cut(how, ","); fate {
			case "removed":
				s.must(b.r.Front().RemoveMember(ctx, "a", true))
				s.hubs = s.hubs[1:]
			case "wiped":
				port.wipe()
				s.Heal()
				port.start()
			case "back":
				s.Heal()
				port.start()
				listed = 0
			}
			b.write(api.Put, "in/later", `{}`)
			s.awaitKey(ship, "in/later", 2*time.Minute)
			s.converge()
			entries := b.get(berth).Quarantined
			if len(entries) != listed {
				s.fatalf("the swarm lists %v", entries)
			}
			for _, id := range entries {
				_, err := b.r.Front().Retry(ctx, id, "")
				s.must(err)
			}
			s.converge()
			for _, d := range []*depot{ship, b} {
				if doc := d.get(berth); string(doc.Doc) != moored || len(doc.Conflicts) > 0 {
					s.fatalf("%s shows %s, with the conflicts %v", d.Name, doc.Doc, doc.Conflicts)
				}
			}
		})
	}
}

func TestAPartialLeafWaitsForNothingThatItsWritesDidNotLeaveAlone(t *testing.T) {
	t.Parallel()
	for op, doc := range map[api.Op]string{api.Patch: `{"state":"moored"}`, api.Put: `{"at":5,"free":false,"n":"none","ship":"Cora"}`} {
		t.Run(string(op), func(t *testing.T) {
			s, ship := withNewsOfACutOffPort(t)
			port := s.hubs[0]
			ship.write(op, berth, doc)
			s.Run(time.Second)
			port.write(api.Patch, berth, `{"afterwards":1}`)
			s.Run(time.Second)
			port.stop(false)
			s.hubs[1].write(api.Put, "in/later", `{}`)
			if s.awaitKey(ship, "in/later", time.Minute); len(ship.get(berth).Quarantined) > 0 {
				s.fatalf("the leaf lists what it did not write")
			}
		})
	}
}

func TestAPartialLeafsRemovalsOutliveTheSameOfItsUpstreams(t *testing.T) {
	s, ship := withPartialShip(t, 0, in, in)
	port, b := s.hubs[0], s.hubs[1]
	for _, key := range []string{berth, "in/deleted"} {
		b.write(api.Put, key, moored)
		b.write(api.Increment, key, `{"n":1}`)
	}
	s.converge()
	s.Partition(simnet.Machines(port), simnet.Machines(s.hubs[1:]...))
	for _, d := range []*depot{port, ship} {
		d.write(api.Patch, berth, `{"at":null,"n":null,"ship":null}`)
		d.write(api.Delete, "in/deleted", "")
		s.Run(time.Second)
	}
	port.stop(false)
	b.write(api.Put, "in/later", `{}`)
	s.awaitKey(ship, "in/later", time.Minute)
	for range 2 {
		for _, d := range []*depot{ship, b} {
			if doc, deleted := d.get(berth), d.get("in/deleted"); string(doc.Doc) != `{"state":"moored"}` || deleted.Doc != nil || len(deleted.Quarantined) > 0 {
				s.fatalf("%s shows %s, and %s with %v", d.Name, doc.Doc, deleted.Doc, deleted.Quarantined)
			}
		}
		s.Heal()
		s.converge()
	}
}

func TestAPartialLeafDoesNotWaitBecauseItHasPatchedAHold(t *testing.T) {
	s, ship := withNewsOfACutOffPort(t)
	_, err := s.hubs[0].r.Front().Write(ctx, []api.Edit{{Op: api.Patch, Key: berth, Doc: []byte(`{}`), TTL: "10h"}}, "")
	s.must(err)
	s.Run(time.Second)
	ship.write(api.Patch, berth, `{"seen":true}`)
	s.hubs[0].stop(false)
	s.hubs[1].write(api.Put, "in/later", `{}`)
	s.awaitKey(ship, "in/later", time.Minute)
}

func TestAPartialLeafsPutIsNotLostBehindLaterRows(t *testing.T) {
	for _, later := range []string{"the port's", "its own", "the port's delete"} {
		t.Run(later, func(t *testing.T) {
			s, ship := withPartialShip(t, 0, in, in)
			port, b := s.hubs[0], s.hubs[1]
			b.write(api.Put, berth, `{"ship":"Ada"}`)
			s.converge()
			s.maroon()
			port.write(api.Patch, berth, `{"ship":"Bea"}`)
			s.Run(time.Second)
			_, err := ship.r.Front().Write(ctx, []api.Edit{{Op: api.Put, Key: berth, Doc: []byte(`{"ship":"Bea","state":"moored"}`), TTL: "10h"}}, "")
			if s.must(err); later == "its own" {
				ship.write(api.Patch, berth, `{"seen":true}`)
			} else if s.Run(time.Second); later == "the port's delete" {
				port.write(api.Delete, berth, "")
			} else {
				port.write(api.Patch, berth, `{"ship":"Cora"}`)
			}
			s.Run(time.Second)
			port.stop(false)
			s.must(b.r.Front().RemoveMember(ctx, "a", true))
			b.write(api.Put, "in/later", `{}`)
			s.awaitKey(ship, "in/later", 2*time.Minute)
			s.hubs = s.hubs[1:]
			s.compact()
			if s.converge(); len(b.get(berth).Quarantined) != 1 {
				s.fatalf("after a later row of %s, the berth is %s, and nothing is listed", later, b.get(berth).Doc)
			}
		})
	}
}

func TestAPartialLeafDoesNotWaitForWhatItsNextPutHasOverwritten(t *testing.T) {
	s, ship := withNewsOfACutOffPort(t)
	ship.write(api.Put, berth, moored)
	ship.write(api.Put, berth, `{"at":5,"free":false,"n":"none","ship":"Cora"}`)
	s.Run(time.Second)
	s.hubs[0].write(api.Patch, berth, `{"afterwards":1}`)
	s.Run(time.Second)
	s.hubs[0].stop(false)
	s.hubs[1].write(api.Put, "in/later", `{}`)
	s.awaitKey(ship, "in/later", time.Minute)
}
