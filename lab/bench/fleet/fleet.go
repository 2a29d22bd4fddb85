// Package fleet plays the return of a large, old fleet against real nodes, and audits it. docs/scale.md is the user's guide.
//
// A fleet has hubs, full depots that only dial out, and ships, which are partial leaves. Each site owns some documents, and an office
// at a full node edits each ship's too. A third of the depots and ships are cut off for some hours, and return as a hub dies.
//
// Every machine runs one script (script.go) for its share of the sites, and keeps in step through package meeting.
package fleet

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/tidewater-freight/tideline/lab/bench/link"
)

// Scenario says what is played. It must be the same on every machine.
type Scenario struct {
	Seed                uint64
	Hubs, Depots, Ships int
	// Docs is how many documents each site owns, and Rate how many edits of them are made in a second.
	Docs int
	Rate float64
	// IdleSites have documents, but no node and no edits. They give a small fleet a large one's snapshot.
	IdleSites int
	// The swarm has the past of so many made-up sites, which have been busy for AgeDays and restarted every 30.
	Writers, AgeDays int
	Hours            int // of the outage
	ShipLink         string
	// HubCores and DepotCores are what each has to itself under the live load, if its machine has enough.
	HubCores, DepotCores int
	// Margin is how long the load runs before the heal, and Patience bounds each wait.
	Margin, Patience time.Duration
	// The run ends by Deadline, unless that is zero. WindUp of it is kept for the last compaction and the audit, and as much for the return.
	Deadline, WindUp time.Duration
}

// Machine says how this one takes part.
type Machine struct {
	// Hosts lists all the machines, or is empty if this is the only one. Sites are dealt to them in turn. The first holds the meeting, on Port, and the links use the ports that follow.
	Hosts      []string
	Self, Port int
	Binary     string
	// DataDir is an empty folder for the nodes' data, and OutDir gets their logs.
	DataDir, OutDir string
	// ImportsDir, if set, keeps the first epoch for later runs. It must be on the same disk as DataDir.
	ImportsDir string
	// Profile saves the processor's profiles of one node of each kind.
	Profile  bool
	Progress io.Writer
}

// ShipLinks are those that a ship may have.
var ShipLinks = map[string]link.Shape{
	"leo": link.Named["leo"], "geo": link.Named["geo"],
	"fallback": {DownBytesPerSec: 150e3 / 8, UpBytesPerSec: 150e3 / 8, RoundTrip: link.Named["geo"].RoundTrip, Jitter: link.Named["geo"].Jitter, Loss: 0.01},
}

func (s *Scenario) validate(machines int) error {
	switch _, isLink := ShipLinks[s.ShipLink]; {
	case s.Hubs < 3 || s.Depots < 0 || s.Ships < 3 || s.IdleSites < 0 || s.sites()+s.IdleSites > 60_000:
		return errors.New("a fleet needs at least 3 hubs and 3 ships, and has at most 60,000 sites")
	case s.Docs < 1 || s.Rate <= 0 || s.Hours < 1 || s.Writers < 0 || s.AgeDays < 0 || s.Patience <= 0:
		return errors.New("the documents, the rate, the hours and the patience must be positive, and the age not negative")
	case s.HubCores < 1 || s.DepotCores < 1 || s.Deadline != 0 && (s.WindUp <= 0 || s.Deadline <= 2*s.WindUp):
		return errors.New("each full node needs a core, and a deadline must be over twice the wind-up")
	case !isLink:
		return fmt.Errorf("a ship's link is leo, geo or fallback, and not %q", s.ShipLink)
	case machines > s.sites():
		return errors.New("each machine needs a site")
	}
	return nil
}

// The sites are numbered: hubs, then depots, then ships.
type kind string

const hub, depot, ship kind = "hub", "depot", "ship"

func (s *Scenario) sites() int { return s.full() + s.Ships }
func (s *Scenario) full() int  { return s.Hubs + s.Depots }

func (s *Scenario) kindOf(site int) kind {
	if site < s.Hubs {
		return hub
	} else if site < s.full() {
		return depot
	}
	return ship
}

func (s *Scenario) nameOf(site int) string { return fmt.Sprintf("%s-%04d", s.kindOf(site), site) }

func (s *Scenario) isAway(site int) bool { return site >= s.Hubs && (site-s.Hubs)%3 == 2 }

// A group is the sites of one kind that stay, or those that return.
type group struct {
	kind
	isAway bool
}

var groups = []group{{hub, false}, {depot, true}, {depot, false}, {ship, true}, {ship, false}}

func (g group) String() string {
	if g.isAway {
		return fmt.Sprintf("%ss that returned", g.kind)
	}
	return fmt.Sprintf("%ss that stayed", g.kind)
}

func (s *Scenario) groupOf(site int) group { return group{s.kindOf(site), s.isAway(site)} }

// sitesOn deals them to the machines a group at a time, so that no machine has more than its part of those that return.
func (s *Scenario) sitesOn(machine, machines int) (sites []int) {
	turn := 0
	for _, g := range groups {
		for site := range s.sites() {
			if s.groupOf(site) != g {
				continue
			} else if turn%machines == machine {
				sites = append(sites, site)
			}
			turn++
		}
	}
	return sites
}

// coresOf is 1 for a ship, though ships share theirs.
func (s *Scenario) coresOf(site int) int {
	return map[kind]int{hub: s.HubCores, depot: s.DepotCores, ship: 1}[s.kindOf(site)]
}

// victim is the hub that dies at the heal. The first hub and secondVoter are the voters at the start, and the others dial them.
const victim, secondVoter = 1, 2

// upstreamsOf lists the hubs that a site dials. Ships that stay and ships that leave are spread alike.
func (s *Scenario) upstreamsOf(site int) []int {
	first := (site - s.Hubs + 3) / 3
	return []int{first % s.Hubs, (first + 1) % s.Hubs, (first + 2) % s.Hubs}
}

// officeOf is the hub that edits a site's documents from ashore.
func (s *Scenario) officeOf(site int) int {
	if office := site % (s.Hubs - 1); office != victim {
		return office
	}
	return s.Hubs - 1
}

// linkOf gives the hubs a gigabit. Each end adds half of its own round trip, so a ship's makes up for what its hub's lacks.
func (s *Scenario) linkOf(site int) link.Shape {
	shape := link.Named["leo"]
	switch s.kindOf(site) {
	case hub:
		shape.DownBytesPerSec, shape.UpBytesPerSec = 1e9/8, 1e9/8
	case ship:
		hubs := shape.RoundTrip
		shape = ShipLinks[s.ShipLink]
		shape.RoundTrip = 2*shape.RoundTrip - hubs
	case depot:
	}
	return shape
}
