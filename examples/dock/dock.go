package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/client"
)

// A Booking gives one ship a slot at the quay and a crane.
type Booking struct {
	Ship  string `json:"ship"`
	Slot  string `json:"slot"`
	Crane string `json:"crane"`
	Tons  int    `json:"tons"`
	Depot string `json:"depot"` // where it was made
	State string `json:"state"` // "held", and then "confirmed"
}

// keys names a booking's three documents, which all have the booking as their content.
// Since only one document can have a key, no slot or crane is ever given to two ships.
func (b Booking) keys() []string {
	return []string{"booking/" + b.Ship, "slot/" + b.Slot, "crane/" + b.Crane}
}

var (
	errTaken = errors.New("that slot or crane is taken, or the ship has a booking already")
	errGone  = errors.New("that ship has no booking; its hold may have expired")
)

// Dock books ships at one depot. It talks only to that depot's node, so it works with the link down.
type Dock struct {
	node    *client.Client
	depot   string
	holdFor time.Duration
}

// Hold takes a slot and a crane together, or neither. Unless it is confirmed in time, it lets them go again.
//
// While depots are apart, two of them may hold the same crane. When they meet, one hold
// stands, and the other goes to the quarantine whole, its slot with it. See [Dock.Lost].
func (d Dock) Hold(ctx context.Context, b Booking) error {
	b.Depot = d.depot
	b.State = "held"
	doc, err := json.Marshal(b)
	if err != nil {
		return err
	}
	var edits []api.Edit
	for _, key := range b.keys() {
		edits = append(edits, api.Edit{Op: api.Put, Key: key, Doc: doc, IfAbsent: true, TTL: api.TTL(d.holdFor.String())})
	}
	_, err = d.node.Batch(ctx, edits)
	if api.CodeOf(err) == api.CodePreconditionFailed {
		return errTaken
	}
	return err
}

// Confirm stops a ship's hold from expiring.
func (d Dock) Confirm(ctx context.Context, ship string) error {
	return d.amend(ctx, ship, api.Edit{Op: api.Patch, Doc: []byte(`{"state": "confirmed"}`), TTL: api.Persist})
}

// Release frees a ship's slot and crane.
func (d Dock) Release(ctx context.Context, ship string) error {
	return d.amend(ctx, ship, api.Edit{Op: api.Delete})
}

// amend makes one edit to all of a booking's documents, on condition that they are still this ship's.
func (d Dock) amend(ctx context.Context, ship string, edit api.Edit) error {
	booking, _, err := d.read(ctx, "booking/"+ship)
	if err != nil {
		return err
	}
	var edits []api.Edit
	for _, key := range booking.keys() {
		holder, version, err := d.read(ctx, key)
		if err != nil {
			return err
		}
		if holder != booking {
			return errGone
		}
		edit.Key = key
		edit.IfMatch = api.Matching(version)
		edits = append(edits, edit)
	}
	_, err = d.node.Batch(ctx, edits)
	if api.CodeOf(err) == api.CodePreconditionFailed {
		return errGone
	}
	return err
}

func (d Dock) read(ctx context.Context, key string) (b Booking, version string, err error) {
	doc, _, err := d.node.Get(ctx, key)
	if api.CodeOf(err) == api.CodeNotFound {
		return b, "", errGone
	}
	if err != nil {
		return b, "", err
	}
	err = json.Unmarshal(doc.Doc, &b)
	return b, doc.Version, err
}

// DeclareIndex makes [Dock.Heavy] fast. Once is enough for the swarm, and again does no harm.
func (d Dock) DeclareIndex(ctx context.Context) error {
	_, err := d.node.PutIndex(ctx, "bookings", api.IndexSpec{Prefix: "booking/", Fields: []string{"state", "tons"}})
	return err
}

// Heavy lists the confirmed bookings of more than so many tons.
func (d Dock) Heavy(ctx context.Context, tons int) ([]Booking, error) {
	where := fmt.Appendf(nil, `{"state": "confirmed", "tons": {"$gt": %d}}`, tons)
	bookings := []Booking{}
	for doc, err := range d.node.Query(ctx, api.Search{Prefix: "booking/", Where: where}) {
		var b Booking
		if err == nil {
			err = json.Unmarshal(doc.Doc, &b)
		}
		if err != nil {
			return nil, err
		}
		bookings = append(bookings, b)
	}
	return bookings, nil
}

// Lost lists the ships that this depot booked, whose bookings then lost to another depot's.
func (d Dock) Lost(ctx context.Context) ([]string, error) {
	ships := []string{}
	for entry, err := range d.node.QuarantineWhere(ctx, client.QuarantineFilter{Prefix: "booking/", Node: d.depot}) {
		if err != nil {
			return nil, err
		}
		ships = append(ships, entry.Key[len("booking/"):])
	}
	return slices.Compact(ships), nil
}
