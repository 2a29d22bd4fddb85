package replica

import (
	"slices"
	"strings"
	"time"

	"github.com/tidewater-freight/tideline/internal/protocol/aside"
	"github.com/tidewater-freight/tideline/internal/protocol/lapsed"
	"github.com/tidewater-freight/tideline/internal/protocol/mesh"
	"github.com/tidewater-freight/tideline/internal/storage/segment"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// Aside is the node's part in keeping the lists of values that have left the documents.
func (r *Replica) Aside() *aside.Aside { return r.aside }

// openLists comes before the store is opened, and attachLists after.
func (r *Replica) openLists(sc *store.Config) (err error) {
	r.aside, err = aside.Open(r.host, sc.Name, sc.FS, sc.Log, r.cfg.Aside)
	if sc.Superseded = nil; err == nil && !r.cfg.isLeaf() {
		sc.Superseded, sc.Listed = r.listSuperseded, r.aside.Overwritable
	}
	return err
}

func (r *Replica) attachLists() {
	r.aside.Attach(aside.Node{
		Store: r.store, Members: r.holders,
		State: func() string { return r.state }, IsLeaf: r.cfg.isLeaf(), Rushed: r.isAmidAReturn,
		Ask: func(depot string, request []byte, wait time.Duration, done func([]byte, error)) {
			r.ask.Ask(depot, append([]byte{askAside}, request...), wait, done)
		},
		Changed: func(key string) { r.rejudged([]string{key}, nil) },
		Pending: pendingValues, Retracted: lapsed.Retracted,
	})
}

// holders is the roster as the lists see it.
func (r *Replica) holders() (members []aside.Member) {
	if r.members.Unread() {
		return nil
	}
	// A depot that cannot be dialled has only hubs for neighbours, and those should not keep every list.
	isHub, touch := r.members.Listing().Hub, r.mesh.Touch()
	var upstreams []mesh.Neighbour
	if r.leaf != nil {
		upstreams = r.leaf.Neighbours()
	}
	members = slices.Grow(members, len(r.members.List()))
	for _, m := range r.members.List() {
		if !m.HasJoined() && !m.Removed {
			continue
		}
		inTouch, neighbour := touch(m.Name)
		if slices.ContainsFunc(upstreams, func(n mesh.Neighbour) bool { return n.Name == m.Name }) {
			inTouch, neighbour = true, true
		}
		members = append(members, aside.Member{
			Name: m.Name, Run: uint64(m.Writer), InTouch: inTouch || r.leaf != nil && r.leaf.InTouch(m.Name), Removed: m.Removed,
			Neighbour: neighbour, Near: neighbour && isHub,
		})
	}
	// A leaf keeps no list. Its lapsed values are looked after as a removed depot's are.
	for _, name := range r.members.Leaves() {
		if r.members.IsLeaf(name) && !r.members.Removed(name) {
			members = append(members, aside.Member{Name: name, Removed: true})
		}
	}
	slices.SortFunc(members, func(a, b aside.Member) int { return strings.Compare(a.Name, b.Name) })
	return members
}

// listSuperseded is [store.Config.Superseded].
func (r *Replica) listSuperseded(beaten []store.Superseded) error {
	values := make([]segment.Value, len(beaten))
	for i, b := range beaten {
		values[i] = lapsed.ValueOfBeaten(b)
		values[i].Keep = r.aside.KeepFor
	}
	add := r.aside.AddUnshared
	if beaten[0].Everywhere {
		add = r.aside.AddEverywhere
	} else if beaten[0].Waits {
		add = r.aside.Add
	}
	err := add(r.aside.Superseded(), values)
	if told := r.cfg.Store.Superseded; told != nil && err == nil {
		return told(beaten)
	}
	return err
}
