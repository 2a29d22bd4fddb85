package home

import (
	"cmp"
	"context"
	"iter"
	"strings"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/protocol/lapsed"
	"github.com/tidewater-freight/tideline/internal/storage/segment"
	"github.com/tidewater-freight/tideline/internal/storage/view"
	"github.com/tidewater-freight/tideline/internal/storage/zone"
)

// The change that expires a grant moves its value to one of the swarm's own keys, which every node
// then has. It waits there until the list of the depot that expired it has it, on enough disks.
// A zone may move meanwhile, so its home may add to another depot's list: a value that is added twice is there once.

const (
	// listEvery spaces the additions to that list, each of which makes a file on four disks.
	listEvery = 10 * time.Second
	// maxListing and maxListingBytes bound one of them.
	maxListing, maxListingBytes = 1 << 18, 32 << 20
)

// lapsingUnder starts the keys at which the values under a prefix wait. They are spelt as a [segment.Place] is, to keep their order.
func lapsingUnder(prefix string) string {
	return zone.LapsingPrefix + strings.ReplaceAll(prefix, "\x00", "\x00\xff")
}

func lapsingKey(key, version string) string { return lapsingUnder(key) + "\x00\x01" + version }

// lapsing is a value that waits.
type lapsing struct {
	segment.Value
	at string
}

func allLapsing(ctx context.Context, v *view.View, prefix, from string) iter.Seq2[lapsing, error] {
	return func(yield func(lapsing, error) bool) {
		for at, walkErr := range v.StoredKeys(ctx, lapsingUnder(max(prefix, from)), lapsingUnder(prefix)+"\xff") {
			entries, err := v.Entries(at)
			if err := cmp.Or(walkErr, err); err != nil {
				yield(lapsing{}, err)
				return
			}
			s := crdt.Resolve(entries, v)
			if !s.Exists() {
				continue
			}
			g := grantIn(s)
			l := crdt.Lapsed{Doc: g.Doc, Change: s.Authors()[0].Dot(), Time: g.Until - g.TTL, TTL: g.TTL, Deadline: g.Until}
			if !yield(lapsing{lapsed.ValueOf(segment.Place(at[len(zone.LapsingPrefix):]).Key(), l, true), at}, nil) {
				return
			}
		}
	}
}

// Pending returns the values that a depot has expired and that still wait, as [aside.Pending] does.
func Pending(v *view.View, depot, prefix, from string, limit, bytes int) (values []segment.Value, last string, err error) {
	isDepots := v.WritersOf(depot)
	for l, err := range allLapsing(context.Background(), v, prefix, from) {
		if err != nil || (len(values) > limit || bytes < 0) && l.Key != last {
			return values, last, err
		}
		if isDepots(l.Change.Writer) {
			values, last, bytes = append(values, l.Value), l.Key, bytes-l.Size()
		}
	}
	return values, "", nil
}

// AllPending returns every value that waits, with the depot that expired it.
func AllPending(ctx context.Context, v *view.View) (values []segment.Value, _ error) {
	for l, err := range allLapsing(ctx, v, "", "") {
		if err == nil {
			l.Node, err = v.NodeOf(l.Change.Writer)
		}
		if err != nil {
			return nil, err
		}
		values = append(values, l.Value)
	}
	return values, nil
}

// tendLapsed lists some values, lets go of them once the list has been copied, and only then lists more.
func (h *Homes) tendLapsed() {
	if !h.ready(&h.listing) || h.ListLapsed == nil {
		return
	} else if len(h.listed) == 0 {
		h.listLapsed()
		return
	}
	if kept := h.LapsedKept(h.listedFor); h.listLost {
		h.listed, h.listLost = nil, false
	} else if safe := h.listed; kept {
		h.start(&h.listing, "let go of lapsed values", func(context.Context) error { return h.Store.DeleteSystem(safe) }, func(error) { h.listed = nil })
	}
}

// ListLost says that damage has taken some of what was added to the depot's list, before it was copied. It belongs to the loop.
func (h *Homes) ListLost() { h.listLost = true }

func (h *Homes) listLapsed() {
	var leaves []api.Leaf
	if now := h.host.Now(); now.Sub(h.leavesListedAt) >= listEvery {
		leaves, h.leavesListedAt = h.Leaves(), now
	}
	if !h.lapsing.Swap(false) && len(leaves) == 0 {
		return
	}
	var keys []string
	held, owner, forALeaf := h.survey.held, "", false
	h.host.Rand().Shuffle(len(leaves), func(i, j int) { leaves[i], leaves[j] = leaves[j], leaves[i] })
	leavesFirst := len(leaves) > 0 && !h.listedForALeaf
	h.start(&h.listing, "list lapsed values", func(ctx context.Context) (err error) {
		var values []segment.Value
		err = h.read(func(v *view.View) (err error) {
			owner, keys, values, err = lapsedIn(ctx, v, held)
			if err != nil || len(keys) > 0 && !leavesFirst {
				return err
			}
			leaf, zone, err := lapsingAt(ctx, v, leaves)
			if leaf != "" {
				forALeaf = true
				owner, keys, values, err = lapsedIn(ctx, v, []string{zone})
			}
			return err
		})
		if err != nil || len(values) == 0 {
			return err
		}
		return h.ListLapsed(owner, values)
	}, func(err error) {
		if err != nil || len(keys) > 0 { // there may be more
			h.lapsing.Store(true)
			h.listing.next = h.host.Now().Add(listEvery)
		}
		if err == nil {
			h.listed, h.listedFor, h.listedForALeaf = keys, owner, forALeaf
		}
	})
}

// lapsingAt finds the first of some leaves that is the home of a zone in which values wait.
func lapsingAt(ctx context.Context, v *view.View, leaves []api.Leaf) (leaf, zone string, err error) {
	zones := map[string]string{}
	for z, err := range v.Zones(ctx) {
		if err != nil || len(leaves) == 0 {
			return "", "", err
		}
		for _, err := range allLapsing(ctx, v, api.ZonePrefix(z.Name), "") {
			if err != nil {
				return "", "", err
			}
			zones[z.Home] = z.Name
			break
		}
	}
	for _, l := range leaves {
		if zone, waits := zones[l.Name]; waits {
			return l.Name, zone, nil
		}
	}
	return "", "", nil
}

// lapsedIn returns some of the values that one depot has expired in some zones, with the keys at which they wait.
func lapsedIn(ctx context.Context, v *view.View, zones []string) (owner string, keys []string, values []segment.Value, err error) {
	size := 0
	for _, name := range zones {
		for l, err := range allLapsing(ctx, v, api.ZonePrefix(name), "") {
			var by string
			if err == nil {
				by, err = v.NodeOf(l.Change.Writer)
			}
			if err != nil || len(keys) == maxListing || size > maxListingBytes {
				return owner, keys, values, err
			}
			if owner = cmp.Or(owner, by); by == owner {
				keys, values, size = append(keys, l.at), append(values, l.Value), size+l.Size()
			}
		}
	}
	return owner, keys, values, nil
}
