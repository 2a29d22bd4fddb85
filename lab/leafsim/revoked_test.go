package leafsim

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/replica/front"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

func (d *depot) setToken(value *string) {
	d.s.must(d.r.Front().ChangeSettings(ctx, front.TokenSettings, func(map[string]string) (map[string]*string, error) {
		return map[string]*string{"abcd": value}, nil
	}))
}

func (d *depot) honoursAToken() bool {
	hashes, _ := d.r.Front().TokenHashes()
	return len(hashes) > 0
}

func (d *depot) restart() {
	d.stop(true)
	d.start()
}

// maroon leaves the first full node with only the leaves.
func (s *swarm) maroon() { s.Partition(simnet.Machines(s.hubs[0]), simnet.Machines(s.hubs[1:]...)) }

func TestALeafCarriesNothingForADepotThatIsShutOut(t *testing.T) {
	t.Parallel()
	revoke := func(f *front.Front) error { return f.Revoke(ctx, "a", "a") }
	remove := func(f *front.Front) error { return f.RemoveMember(ctx, "a", true) }
	for name, c := range map[string]struct {
		shutOut func(*front.Front) error
		hears   bool
	}{"revoked": {revoke, true}, "removed": {remove, true}, "revoked unawares": {revoke, false}, "removed unawares": {remove, false}} {
		t.Run(name, func(t *testing.T) {
			s, ship := withShip(t, 0)
			stolen, b := s.hubs[0], s.hubs[1]
			b.write(api.Put, "honest", `{}`)
			s.converge()
			s.maroon()
			s.must(c.shutOut(b.r.Front()))
			if s.Run(time.Second); c.hears {
				s.Heal()
				s.await("it is turned away", 10*time.Second, func() bool { return stolen.hasAlarm(api.AlarmCertificateRevoked) || stolen.r.Front().Retired() })
			}
			if !stolen.r.Front().Retired() {
				stolen.write(api.Put, "forged", `{}`)
				stolen.setToken(new("admin"))
			}
			ship.write(api.Put, "own", `{}`)
			if s.Run(12 * time.Second); ship.has("forged") == c.hears {
				s.fatalf("a depot must feed its leaves until it hears that it is shut out, and no longer")
			}
			ship.leaf.Upstreams = ship.leaf.Upstreams[1:]
			for range 2 {
				ship.restart()
				s.Run(time.Minute)
				for _, d := range []*depot{b, ship} {
					if d.has("forged") || d.honoursAToken() || !d.has("own") || !d.has("honest") || d.status().Stale {
						s.fatalf("%s must have the honest writes, and only those", d.Name)
					}
				}
			}
		})
	}
}

func TestALeafStillHandsBackForADepotThatWasRenewed(t *testing.T) {
	t.Parallel()
	s := found(t, 3)
	a := s.hubs[0]
	ship := s.addLeaf("ship", simnet.LEO, 0, a)
	s.converge()
	a.stop(false)
	a.Serial = "a2"
	s.must(s.hubs[1].r.Front().Revoke(ctx, "a", "a"))
	s.converge()
	s.Run(10 * time.Second)
	s.maroon()
	a.write(api.Put, "order", `{}`)
	s.awaitKey(ship, "order", 3*time.Second)
	a.wipe()
	s.Heal()
	s.converge()
	s.awaitKey(s.hubs[2], "order", 0)
}

func TestALeafRemembersABanThatNoUpdateHasBrought(t *testing.T) {
	s, ship := withShip(t, 10*time.Minute)
	a, stolen := s.hubs[0], s.hubs[1]
	s.Partition(simnet.Machines(stolen), simnet.Machines(a, s.hubs[2]))
	s.must(a.r.Front().Revoke(ctx, "b", "b"))
	s.Run(2 * time.Second)
	ship.leaf.Upstreams = []string{stolen.Addr}
	ship.restart()
	ship.write(api.Put, "own", `{}`)
	if s.Run(time.Minute); stolen.has("own") || !ship.hasAlarm(api.AlarmUpstreamRefuses) {
		s.fatalf("the leaf has linked to a revoked depot")
	}
}

func TestALeafKeepsARevocationThatItsCutOffUpstreamMade(t *testing.T) {
	s, ship := withShip(t, 10*time.Minute)
	port := s.hubs[0]
	ship.leaf.Upstreams = []string{port.Addr}
	ship.restart()
	port.setToken(new("write"))
	s.await("the leaf has the token", 11*time.Minute, ship.honoursAToken)
	s.maroon()
	s.Run(time.Minute)
	port.setToken(nil)
	s.await("the leaf drops the token", 3*time.Second, func() bool { return !ship.honoursAToken() })
	s.Run(time.Second)
	s.Isolate(ship.Node)
	if ship.restart(); ship.honoursAToken() {
		s.fatalf("the token is back after a restart")
	}
}

func TestALeafRemovesNobody(t *testing.T) {
	s, ship := withShip(t, 0)
	for _, err := range []error{ship.r.Front().RemoveMember(ctx, "c", true), ship.r.Front().BarName(ctx, "unlisted")} {
		if api.CodeOf(err) != api.CodeBadRequest {
			s.fatalf("a removal got %v", err)
		}
	}
}

func TestAPartialLeafRefusesARevocationOfItsOwn(t *testing.T) {
	s, ship := withPartialShip(t, 0, in, in)
	if err := ship.r.Front().Revoke(ctx, "ship", "51"); api.CodeOf(err) != api.CodeOutsideShare {
		s.fatalf("the revocation got %v", err)
	}
	ship.write(api.Put, "in/log", `{}`)
	s.awaitKey(s.hubs[2], "in/log", 3*time.Second)
}

func TestATokenIsVoidIfItsDepotWasShutOutFirst(t *testing.T) {
	t.Parallel()
	for _, removes := range []bool{false, true} {
		s := found(t, 5)
		stolen, unaware, office := s.hubs[0], s.hubs[1], s.hubs[2]
		issue := func(hash string) {
			s.must(stolen.r.Front().ChangeSettings(ctx, front.TokenSettings, func(map[string]string) (map[string]*string, error) {
				return map[string]*string{hash: new(`{"role":"admin"}`)}, nil
			}))
			s.Run(time.Second)
		}
		issue("honest")
		s.compact()
		s.Partition(simnet.Machines(stolen, unaware), simnet.Machines(s.hubs[2:]...))
		if removes {
			s.must(office.r.Front().RemoveMember(ctx, "a", true))
		} else {
			s.must(office.r.Front().Revoke(ctx, "a", "a"))
		}
		issue("forged")
		s.must(stolen.r.Front().Revoke(ctx, "a", "a")) // whose cut has the forged one
		stolen.stop(false)
		s.Heal()
		want := []string{"honest"}
		if !removes {
			stolen.Serial, want = "a2", append(want, "renewed")
			stolen.start()
			issue("renewed")
		}
		for range 2 {
			s.Run(time.Minute)
			for _, d := range s.hubs[1:] {
				if got, _ := d.r.Front().TokenHashes(); !slices.Equal(got, want) {
					s.fatalf("%s honours %q", d.Name, got)
				}
			}
			s.compact()
			office.restart()
		}
	}
}

func TestALeafHandsBackWhatItsWritesNeedFromARemovedUpstream(t *testing.T) {
	t.Parallel()
	for key, write := range map[string]func(port, ship *depot, key string){
		"@home/a/berth": func(_, ship *depot, key string) { ship.expectClaim(key, "") },
		"edited": func(port, ship *depot, key string) {
			port.write(api.Put, key, `{}`)
			ship.s.awaitKey(ship, key, 2*time.Second)
			ship.write(api.Patch, key, `{"seen":true}`)
		},
		"in/lanes": func(port, ship *depot, key string) {
			lane := ship.s.addLeaf(ship.Name, simnet.LAN, 0, port).enroll(in, in)
			lane.isLane = true
			lane.start()
			ship.s.Run(time.Second)
			lane.write(api.Put, key, `{}`)
			ship.s.awaitKey(port, key, time.Second)
			lane.wipe()
		},
	} {
		t.Run(key, func(t *testing.T) {
			s, ship := withShip(t, 0)
			port := s.hubs[0]
			port.openZone()
			s.converge()
			s.maroon()
			write(port, ship, key)
			s.awaitKey(ship, key, 2*time.Second)
			port.wipe()
			s.must(s.hubs[1].r.Front().RemoveMember(ctx, "a", true))
			s.awaitKey(s.hubs[2], key, time.Minute)
			s.awaitKey(ship, key, 0)
		})
	}
}

func TestALeafLinksToACurrentDepotWhoseRemovalWasLost(t *testing.T) {
	s, ship := withShip(t, 10*time.Minute)
	s.maroon()
	s.must(s.hubs[0].r.Front().RemoveMember(ctx, "b", true))
	s.Run(time.Second)
	s.hubs[0].wipe()
	ship.leaf.Upstreams = []string{s.hubs[1].Addr}
	ship.restart()
	ship.write(api.Put, "own", `{}`)
	s.awaitKey(s.hubs[1], "own", time.Minute)
}

func TestALeafStaysWithAnUpstreamThatIsRenewedAsItRuns(t *testing.T) {
	s, ship := withShip(t, 0)
	a := s.hubs[0]
	a.Serial = "a2"
	s.must(s.hubs[1].r.Front().Revoke(ctx, "a", "a"))
	if s.Run(time.Minute); ship.hasAlarm(api.AlarmUpstreamRefuses) || ship.status().Stale {
		s.fatalf("the leaf takes its upstream for revoked")
	}
}

func TestALeafHandsInARevokedDepotsWritesOnlyWithAGrantThatItHasAcknowledged(t *testing.T) {
	t.Parallel()
	const berth = "@home/a/berth"
	for _, how := range []string{"edited", "granted to another", "acknowledged"} {
		t.Run(how, func(t *testing.T) {
			s, ship := withShip(t, 0)
			stolen, b := s.hubs[0], s.hubs[1]
			stolen.openZone()
			s.converge()
			s.maroon()
			s.must(b.r.Front().Revoke(ctx, "a", "a"))
			stolen.write(api.Put, "order", `{}`)
			stolen.write(api.Put, "forged", `{}`)
			s.awaitKey(ship, "forged", 2*time.Second)
			if how == "edited" {
				ship.write(api.Patch, "order", `{"seen":true}`)
			} else {
				stolen.expectClaim(berth, "")
				s.awaitKey(ship, berth, 2*time.Second)
			}
			if st := stolen.r.Store(); how == "acknowledged" {
				s.must(ship.r.KeepGrant(st.LastWritten().String()))
			}
			stolen.stop(false)
			ship.restart()
			if s.Run(2 * time.Minute); b.has("forged") != (how == "acknowledged") || ship.has("forged") != b.has("forged") {
				s.fatalf("the swarm has the revoked depot's write: %t, and the leaf: %t", b.has("forged"), ship.has("forged"))
			}
			if how == "edited" && (len(ship.get("order").Quarantined) != 1 || len(b.get("order").Quarantined) != 1) {
				s.fatalf("the leaf's edit is not listed")
			}
		})
	}
}

func TestALeafsPutOutlivesTheChangesThatItLeftAlone(t *testing.T) {
	t.Parallel()
	const key, put = "in/berth", `{"at":{"quay":2},"ship":"Bea","state":"moored"}`
	for _, how := range []string{"removed", "revoked"} {
		t.Run(how, func(t *testing.T) {
			s, ship := withShip(t, 0)
			port, b := s.hubs[0], s.hubs[1]
			b.write(api.Put, key, `{"at":1,"free":true,"ship":"Ada"}`)
			s.converge()
			s.Partition(simnet.Machines(port), simnet.Machines(s.hubs[1:]...))
			port.write(api.Put, key, `{"at":{"quay":2},"ship":"Bea"}`)
			port.write(api.Put, "in/last", `{}`)
			s.awaitKey(ship, "in/last", 2*time.Second)
			ship.write(api.Put, key, put)
			switch port.stop(false); how {
			case "removed":
				s.must(b.r.Front().RemoveMember(ctx, "a", true))
			case "revoked":
				s.must(b.r.Front().Revoke(ctx, "a", "a"))
			}
			s.Run(2 * time.Minute)
			for _, d := range []*depot{ship, b} {
				if doc := d.get(key); string(doc.Doc) != put || len(doc.Conflicts) > 0 {
					s.fatalf("%s shows %s, with the conflicts %v", d.Name, doc.Doc, doc.Conflicts)
				}
			}
		})
	}
}

func TestALeafsAlarmEndsWhenAnUpstreamThatItLeftIsRenewed(t *testing.T) {
	s, ship := withShip(t, 0)
	a := s.hubs[0]
	s.must(s.hubs[1].r.Front().Revoke(ctx, "a", "a"))
	if s.Run(time.Minute); !ship.hasAlarm(api.AlarmUpstreamRefuses) || ship.status().Stale {
		s.fatalf("the leaf has not left its upstream with an alarm")
	}
	a.Serial = "a2"
	if s.Run(time.Minute); ship.hasAlarm(api.AlarmUpstreamRefuses) {
		s.fatalf("the leaf still takes its upstream for revoked")
	}
}

func TestALeafsPutOutlivesAChangeThatItsRevokedUpstreamReplaced(t *testing.T) {
	t.Parallel()
	for how, want := range map[string]string{"patched": `{"crane":8,"step":1}`, "deleted": ``, "only patched afterwards": `{"crane":7,"step":1}`} {
		t.Run(how, func(t *testing.T) {
			s, ship := withShip(t, 0)
			port, b := s.hubs[0], s.hubs[1]
			b.write(api.Put, "order", `{"step":0}`)
			s.converge()
			if s.maroon(); how != "only patched afterwards" {
				port.write(api.Patch, "order", `{"crane":7}`)
			}
			s.Run(2 * time.Second)
			ship.write(api.Put, "order", `{"crane":7,"step":1}`)
			if s.Run(2 * time.Second); how == "deleted" {
				port.write(api.Delete, "order", ``)
			} else {
				port.write(api.Patch, "order", `{"crane":8}`)
			}
			s.Run(2 * time.Second)
			port.stop(false)
			s.must(b.r.Front().Revoke(ctx, "a", "a"))
			ship.restart()
			s.Run(2 * time.Minute)
			for _, d := range []*depot{ship, b} {
				if doc := d.get("order"); string(doc.Doc) != want {
					s.fatalf("%s shows %s", d.Name, doc.Doc)
				}
			}
		})
	}
}

func TestALeafsEarlierPutLetsNoRevokedDepotIn(t *testing.T) {
	s, ship := withShip(t, 0)
	port, b := s.hubs[0], s.hubs[1]
	b.write(api.Put, "order", `{"crane":7}`)
	s.converge()
	ship.write(api.Put, "order", `{"crane":7,"step":1}`)
	s.converge()
	s.maroon()
	port.write(api.Patch, "order", `{"crane":8}`)
	port.write(api.Patch, "order", `{"crane":9}`)
	port.write(api.Put, "forged", `{}`)
	s.awaitKey(ship, "forged", time.Minute)
	port.stop(false)
	s.must(b.r.Front().Revoke(ctx, "a", "a"))
	s.Run(2 * time.Minute)
	for _, d := range []*depot{ship, b} {
		if order := d.get("order").Doc; d.get("forged").Doc != nil || string(order) != `{"crane":7,"step":1}` {
			s.fatalf("%s has the revoked depot's writes, and the order is %s", d.Name, order)
		}
	}
}

func TestALeafsRemovalsOutliveTheSameOfItsRevokedUpstreams(t *testing.T) {
	t.Parallel()
	for op, edit := range map[api.Op]string{api.Delete: ``, api.Patch: `{"crane":null}`} {
		t.Run(string(op), func(t *testing.T) {
			s, ship := withShip(t, 0)
			port, b := s.hubs[0], s.hubs[1]
			b.write(api.Put, "order", `{"crane":7}`)
			s.converge()
			s.maroon()
			port.write(op, "order", edit)
			port.write(api.Put, "last", `{}`)
			s.awaitKey(ship, "last", time.Minute)
			ship.write(op, "order", edit)
			port.stop(false)
			s.must(b.r.Front().Revoke(ctx, "a", "a"))
			s.Run(2 * time.Minute)
			for _, d := range []*depot{ship, b} {
				if doc := d.get("order").Doc; len(doc) > len("{}") {
					s.fatalf("after the leaf's %s, %s shows %s", op, d.Name, doc)
				}
			}
		})
	}
}
