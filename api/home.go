package api

import "strings"

// HomePrefix starts the keys of every zone. Those under "@home/oslo/" are the zone oslo, and only its home writes to them.
const HomePrefix = "@home/"

// ZoneOf names the zone that a key lies in, or is empty if it lies in none.
func ZoneOf(key string) string {
	rest, homed := strings.CutPrefix(key, HomePrefix)
	if !homed {
		return ""
	}
	if name, _, whole := strings.Cut(rest, "/"); whole && IsDepotName(name) {
		return name
	}
	return ""
}

// ZonePrefix starts the keys of one zone.
func ZonePrefix(name string) string { return HomePrefix + name + "/" }

// ZoneState says whether a zone takes writes, as far as one node can tell.
type ZoneState string

// The states.
const (
	ZoneOpen        ZoneState = "open"
	ZoneMoving      ZoneState = "moving"      // its new home has yet to take it up
	ZoneClosed      ZoneState = "closed"      // its home has been removed, or is this depot and has another disk now
	ZoneUnreachable ZoneState = "unreachable" // its home is out of touch
)

// ZoneStates lists them all.
var ZoneStates = []ZoneState{ZoneOpen, ZoneMoving, ZoneClosed, ZoneUnreachable}

// Zone is one that has been opened.
type Zone struct {
	Name  string    `json:"name"`
	Home  string    `json:"home"` // the depot that writes to it
	State ZoneState `json:"state"`
	// Term counts its openings and take-overs. Each gives all of its documents new versions.
	Term int `json:"term"`
}

// Zones lists them in order of name.
type Zones struct {
	Homes []Zone `json:"homes"`
	View
}
