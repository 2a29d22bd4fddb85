package leafsim

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/base/share"
	"github.com/tidewater-freight/tideline/internal/protocol/leaf"
	"github.com/tidewater-freight/tideline/internal/replica"
	"github.com/tidewater-freight/tideline/internal/replica/catchup"
	"github.com/tidewater-freight/tideline/internal/replica/front"
	"github.com/tidewater-freight/tideline/internal/replica/home"
	"github.com/tidewater-freight/tideline/internal/replica/proxy"
	"github.com/tidewater-freight/tideline/internal/storage/extract"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

// secret is in every key, field and value that no partial leaf may be sent.
const secret = "SECRET"

func (d *depot) enroll(read, write []string) *depot {
	var err error
	d.share, err = share.New(read, write)
	d.s.must(err)
	return d
}

// keepSecrets searches every frame that a partial leaf is sent, and all that its updates unpack to.
func (s *swarm) keepSecrets() {
	bill, parts := s.Alter, map[[2]*simnet.Node][]byte{}
	inspectors := map[[2]*simnet.Node]extract.Inspector{}
	s.Alter = func(from, to *simnet.Node, f host.Frame) host.Frame {
		way, text := [2]*simnet.Node{from, to}, string(f.Body)
		if isHello := f.Topic == host.TopicLeaf && f.Body[0] == 1; isHello {
			delete(parts, [2]*simnet.Node{to, from})
		}
		if isPiece := s.isPartial(to) && f.Topic != host.TopicLeaf && leaf.Owns(f); isPiece {
			if parts[way] = append(parts[way], f.Body[2:]...); f.Body[1]&1 == 1 {
				inspector := inspectors[way]
				text, _ = inspector.Plain(string(parts[way])) // it fails for the end of a part whose link has died
				inspectors[way] = inspector
				s.searched += len(text)
				delete(parts, way)
			}
		}
		if s.isPartial(to) && (f.Topic == host.TopicRejoin || strings.Contains(text, secret) || strings.Contains(text, `"carried"`)) {
			s.fatalf("%s sends %s: %.2000q", from.Name, to.Name, text)
		}
		return bill(from, to, f)
	}
}

// shows is all that a client can read under some prefixes, or nil.
func (d *depot) shows(prefixes []string) []byte {
	var all []any
	for _, prefix := range prefixes {
		q := api.Query{Prefix: prefix, Limit: api.MaxPageLimit}
		docs, scanErr := d.r.Front().Scan(ctx, q)
		held, err := d.r.Front().Quarantine(ctx, q)
		if scanErr != nil || err != nil {
			return nil
		}
		all = append(all, docs.Docs, held.Entries)
	}
	text, err := json.Marshal(all)
	d.s.must(err)
	return text
}

// lacksAnyOf reports whether a partial leaf differs from a full node. Their clocks cannot tell.
func (d *depot) lacksAnyOf(full *depot) bool {
	if !d.share.IsPartial() {
		return false
	}
	here := d.shows(d.share.Read)
	return here == nil || !bytes.Equal(here, full.shows(d.share.Read))
}

func withPartialShip(t *testing.T, pace time.Duration, read, write []string) (*swarm, *depot) {
	t.Parallel()
	s := found(t, 3)
	s.keepSecrets()
	ship := s.addLeaf("ship", simnet.LEO, pace).enroll(read, write)
	s.converge()
	return s, ship
}

var in = []string{"in/"}

func claimOf(key, idempotencyKey string) proxy.Request {
	return proxy.Request{Verb: proxy.Write, Edits: []api.Edit{{Op: api.Put, Key: key, Doc: []byte(`{}`), IfAbsent: true}}, IdempotencyKey: idempotencyKey}
}

func (d *depot) expectForwarded(q proxy.Request, want api.Code) api.Receipt {
	d.s.t.Helper()
	r, err := result(d.s, func(done func(api.Receipt, error)) { d.r.Forward(q, 0, done) })
	if api.CodeOf(err) != want {
		d.s.fatalf("%+v got %v, want %q", q, err, want)
	}
	return r
}

func TestAPartialLeafsClaimOutlivesTheDepotThatMadeIt(t *testing.T) {
	s, ship := withPartialShip(t, time.Hour, in, in)
	ship.expectForwarded(claimOf("in/berth", ""), "")
	s.awaitKey(ship, "in/berth", time.Second)
	ship.expectForwarded(claimOf("in/berth", ""), api.CodePreconditionFailed)
	ship.expectForwarded(claimOf("in/crane", ""), "")
	s.hubs[0].wipe()
	s.awaitKey(s.hubs[2], "in/crane", time.Minute)

	s.Isolate(ship.Node)
	s.Run(20 * time.Second)
	ship.expectForwarded(claimOf("in/tug", ""), api.CodeUnavailable)
	ship.expectForwarded(claimOf("in/tug", "once"), api.CodeUnavailable)
}

func TestARepeatedClaimGoesToTheDepotThatHadTheFirst(t *testing.T) {
	s, ship := withPartialShip(t, 0, in, in)
	first := ship.expectForwarded(claimOf("in/berth", "once"), "")
	ship.stop(true)
	ship.leaf.Upstreams = []string{s.hubs[2].Addr}
	ship.start()
	ship.expectForwarded(claimOf("in/berth", "once"), api.CodeOutcomeUnknown)
	s.converge()
	if again := ship.expectForwarded(claimOf("in/berth", "once"), ""); again != first {
		s.fatalf("the first got %+v, and the repeat %+v", first, again)
	}
	ship.expectForwarded(claimOf("in/other", "once"), api.CodeIdempotencyMismatch)
}

// The leaf believes that it may do more than its certificate says, as one with a changed program might.
func TestAnUpstreamHoldsAPartialLeafToItsCertificate(t *testing.T) {
	both := []string{"in/", "read/", "@home/c/"}
	s, ship := withPartialShip(t, 0, both, both)
	c := s.hubs[2]
	c.openZone()
	s.converge()
	s.Isolate(ship.Node)
	s.Run(20 * time.Second)
	ship.write(api.Put, "read/forged", `{}`)
	ship.stop(false)
	ship.enroll(both, in).start()
	s.Heal()
	s.await("the leaf is refused", time.Minute, func() bool { return ship.hasAlarm(api.AlarmUpstreamRefuses) })
	if s.Run(time.Minute); c.has("read/forged") || !ship.has("read/forged") {
		s.fatalf("the write must stay on the leaf, and only there")
	}

	ship.stop(false)
	ship.enroll(both, both)
	s.converge()
	s.awaitKey(c, "read/forged", 0)
	ship.stop(false)
	ship.enroll(both, in)
	s.converge()
	ship.expectForwarded(claimOf("read/claimed", ""), api.CodeOutcomeUnknown)
	for _, ask := range []func(*home.Elsewhere, func(home.Answer)){
		func(to *home.Elsewhere, done func(home.Answer)) {
			ship.r.Homes().ForwardWrite(to, claimOf("@home/c/berth", "").Edits, "", 0, done)
		},
		func(to *home.Elsewhere, done func(home.Answer)) {
			ship.r.Homes().ForwardRead(to, "@home/a/"+secret, 0, done)
		},
	} {
		_, err := result(s, func(done func(home.Answer, error)) {
			ask(&home.Elsewhere{Zone: "c", Home: "c"}, func(a home.Answer) { done(a, a.Err()) })
		})
		if api.CodeOf(err).Status() < 503 {
			s.fatalf("a request outside the share got %v", err)
		}
	}
	if c.has("read/claimed") || c.has("@home/c/berth") {
		s.fatalf("a forwarded write was made")
	}
}

func TestAPartialLeafUsesZonesAndIsAHome(t *testing.T) {
	zones := []string{"@home/ship/", "@home/b/", "@home/c/berth"}
	s, ship := withPartialShip(t, 0, zones, zones)
	b, c := s.hubs[1], s.hubs[2]
	for _, d := range []*depot{ship, b, c} {
		d.openZone()
	}
	b.write(api.Put, secret, `{}`)
	b.stop(false)
	s.converge()
	b.moveZone("b", ship)
	c.expectClaim("@home/c/"+secret, "")
	ship.expectClaim("@home/c/berth", "")
	ship.expectClaim("@home/c/crane", api.CodeOutsideShare)
	c.expectClaim("@home/ship/hold", "")
	c.expectClaim("@home/b/hold", "")
	if _, err := result(s, func(done func(api.Zone, error)) { c.r.Homes().Move(ctx, "c", ship.Name, done) }); err == nil {
		s.fatalf("a zone has moved to a leaf that has only part of it")
	}

	s.Isolate(ship.Node)
	ship.expectClaim("@home/b/hold", api.CodePreconditionFailed)
	if ship.claim("@home/ship/brief", "1s") != "" || ship.claim("@home/ship/alone", "") != "" {
		s.fatalf("the home refuses while it is cut off")
	}
	c.write(api.Put, "@home/ship/foreign", `{}`)
	s.compact()
	s.Heal()
	s.Run(time.Minute)
	s.converge()
	c.expectClaim("@home/ship/alone", api.CodePreconditionFailed)
	if c.has("@home/ship/brief") || len(c.get("@home/ship/foreign").Quarantined) == 0 {
		s.fatalf("the home has not expired its grant, or has not quarantined a foreign write")
	}
	ship.moveZone("b", b)
	ship.wipe()
	s.converge()
	ship.openZone()
	ship.expectClaim("@home/ship/alone", api.CodePreconditionFailed)
}

func TestAPartialLeafDropsWhatItsUpstreamAloneHad(t *testing.T) {
	s, ship := withPartialShip(t, 0, in, in)
	a := s.hubs[0]
	s.Partition(simnet.Machines(a), simnet.Machines(s.hubs[1:]...))
	a.write(api.Put, "in/lost", `{}`)
	s.awaitKey(ship, "in/lost", 2*time.Second)
	a.wipe()
	ship.write(api.Patch, "in/lost", `{"mine":1}`)
	s.hubs[1].write(api.Put, "in/later", `{}`)
	s.awaitKey(ship, "in/later", time.Minute)
	if doc := ship.get("in/lost"); len(doc.Quarantined) != 1 {
		s.fatalf("the leaf neither shows its edit nor lists it: %+v", doc)
	}
	s.Heal()
	s.compact()
	s.converge()
	if doc := ship.get("in/lost"); len(doc.Quarantined) != 1 {
		s.fatalf("the leaf's edit is not listed: %+v", doc)
	}
}

func TestAPartialLeafListsTheEditsThatItMakesUntilItIsOverruled(t *testing.T) {
	s, ship := withPartialShip(t, 0, in, in)
	a := s.hubs[0]
	s.Partition(simnet.Machines(a), simnet.Machines(s.hubs[1:]...))
	a.write(api.Put, "in/lost", `{}`)
	s.awaitKey(ship, "in/lost", 2*time.Second)
	a.wipe()
	s.hubs[1].write(api.Put, "in/later", `{}`)
	for i := 0; i < 3000 && !ship.has("in/later"); i++ {
		ship.write(api.Patch, "in/lost", `{"mine":1}`)
		s.Run(20 * time.Millisecond)
	}
	if s.Run(time.Minute); len(ship.get("in/lost").Quarantined) != 1 {
		s.fatalf("the leaf's edits are not listed")
	}
}

func TestLeavesFollowARefoundedSwarm(t *testing.T) {
	s, ship := withPartialShip(t, 0, in, in)
	whole, survivor := s.addLeaf("whole", simnet.LEO, 0), s.hubs[0]
	s.converge()
	for _, hub := range s.hubs {
		hub.stop(false)
	}
	ticket, err := replica.Refound(ctx, survivor.storeConfig(), catchup.Original, 0)
	s.must(err)
	s.hubs, s.hubs[1].follow = s.hubs[:2], ticket
	for _, d := range s.leaves {
		d.write(api.Put, "in/"+d.Name, `{}`)
		d.stop(false)
		d.follow = ticket
	}
	s.converge()
	s.compact()
	s.converge()
	if !ship.has("in/whole") || !whole.has("in/ship") {
		s.fatalf("a leaf's write has not crossed")
	}
}

func TestOtherKeysCostAPartialLeafNothing(t *testing.T) {
	s, ship := withPartialShip(t, 0, in, in)
	clear(ship.billed)
	var last api.Receipt
	for range 3600 {
		last = s.hubs[1].write(api.Put, secret, `{"`+secret+`":"`+s.noise(8)+`"}`)
		if s.Run(time.Second); ship.status().Stale {
			s.fatalf("the leaf is stale")
		}
	}
	if month := ship.leaf.UsedBytes(s.Now()) * 24 * 30; month > 100e6 {
		s.fatalf("a month would cost %d bytes", month)
	}
	changes, _ := front.ParseChange(last.Change)
	if ship.r.Store().Shows(changes[0]) { // as a client that waits for it looks first
		s.fatalf("the leaf has heard of the write unasked")
	}
	ship.r.ExpectOthers()
	s.await("the leaf's clock has the write", 2*time.Second, func() bool { return ship.r.Store().Shows(changes[0]) })
	if applied := ship.r.Status(true).Applied; applied[changes[0].Writer.String()] < uint64(changes[0].Seq) {
		s.fatalf("its status has %v, and lacks %v", applied, changes[0])
	}
}

// status --wait returns once a leaf is current or paced.
func TestALeafFetchesNewPrefixesAtOnceAndIsNotPacedUntilThen(t *testing.T) {
	for _, pace := range []time.Duration{time.Second, time.Minute, 2 * time.Hour} {
		t.Run(pace.String(), func(t *testing.T) {
			s, ship := withPartialShip(t, pace, in, in)
			s.hubs[0].write(api.Put, "new/1", `{}`)
			ship.stop(false)
			ship.leaf.MonthlyBytes = 2e9 // its greeting puts it in debt for a moment
			ship.enroll([]string{"in/", "new/"}, in).start()
			s.await("the leaf has caught up", 10*time.Second, func() bool {
				state := ship.status().State
				return state == api.StateCurrent || state == api.StatePaced
			})
			if _, _, err := ship.r.Front().Get(ctx, "new/1"); err != nil {
				s.fatalf("the leaf is %s, and answers %v", ship.status().State, err)
			}
		})
	}
}

func TestAPartialLeafListsNothingUnderAPrefixThatItHasLost(t *testing.T) {
	both := []string{"in/", "port/"}
	s, ship := withPartialShip(t, 0, both, both)
	s.hubs[0].write(api.Put, "port/1", `{}`)
	s.converge()
	ship.write(api.Patch, "port/1", `{"seen":true}`)
	ship.write(api.Put, "port/2", `{}`)
	ship.write(api.Put, "in/1", `{}`)
	s.converge()
	ship.stop(false)
	ship.enroll(in, in)
	if s.converge(); !bytes.Equal(ship.shows([]string{""}), s.hubs[0].shows(in)) {
		s.fatalf("the leaf lists %s", ship.shows([]string{""}))
	}
}

func TestARemovedPartialLeafHandsInUnderANewName(t *testing.T) {
	s, ship := withPartialShip(t, 0, in, in)
	s.Isolate(ship.Node)
	s.Run(20 * time.Second)
	ship.write(api.Put, "in/old", `{}`)
	s.must(s.hubs[0].r.Front().RemoveMember(ctx, "ship", false))
	s.Run(2 * time.Second)
	s.Heal()
	s.await("it is told", time.Minute, func() bool { return ship.hasAlarm(api.AlarmRemoved) })
	s.Run(time.Second)
	ship.Name = "ship2"
	ship.restart()
	ship.write(api.Put, "in/new", `{}`)
	s.awaitKey(s.hubs[2], "in/old", 10*time.Second)
	s.awaitKey(s.hubs[2], "in/new", time.Second)
}
