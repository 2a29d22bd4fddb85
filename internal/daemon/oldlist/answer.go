package oldlist

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/protocol/aside"
	"github.com/tidewater-freight/tideline/internal/storage/segment"
)

// Answer serves a depot that has yet to be upgraded, from this disk's segments. It takes no new values to keep:
// only their owner could merge the segments that those would make. So they stay conflicts, unless another of its release does.
func (p *Peers) Answer(piece []byte) []byte {
	return p.exchanges.reply(piece, func(packed []byte) []byte {
		var a answer
		q, err := unpack[request](packed)
		if err == nil {
			a, err = p.serve(q)
		}
		if err != nil {
			a = answer{Error: err.Error()}
		}
		return pack(a)
	})
}

func (p *Peers) serve(q request) (a answer, err error) {
	list := listOf(cmp.Or(q.Owner, p.Name))
	if q.Copy == list.LaterEdition() {
		q.Copy, a.Stays = "", segment.Hours(p.Aside.KeepFor)
	} else if q.Copy != "" {
		carried, _, err := p.Aside.Editions(list.Owner)
		if err != nil {
			return a, err
		}
		for _, e := range carried {
			if e.ID == q.Copy {
				a.Kept, a.Stays = max(a.Kept, e.Serial), segment.Hours(p.Aside.KeepFor)
			}
		}
	}
	if q.Copy != "" && a.Kept == 0 || q.To > 0 || q.OnlyLeft || q.Op == opCheck && q.Left {
		return a, fmt.Errorf("%s has been upgraded, and takes no copies from the release before. Nothing is lost meanwhile. Upgrade this depot too", p.Name)
	}
	// Every request reads the list, so that no answer says how far a disk goes that lacks some of it.
	asked := aside.Query{Limit: 1}
	switch q.Op {
	case opPage:
		asked = aside.Query{Prefix: q.Prefix, After: segment.Place(q.After), Limit: max(q.Limit, 1), By: q.By, Since: q.Since}
	case opFind, opDiscard:
		asked = only(q.Place)
	}
	page, err := p.Aside.ReadWhole(list, asked)
	if err != nil {
		return a, fmt.Errorf("%s cannot read %s's list just now: %w", p.Name, list.Owner, err)
	}
	switch q.Op {
	case opPage, opFind:
		for _, v := range aside.Latest(page.Values) {
			a.Values = append(a.Values, valueOf(&v))
		}
		a.Next = []byte(page.Next)
	case opDiscard:
		if err = p.Discard(context.Background(), page.Values); err == nil {
			err = p.Aside.Settle(page.Values)
		}
	case opSettle:
		err = p.settle(list, q.Values)
	case opCheck, opKeep:
	default:
		err = fmt.Errorf("this release does not know the request %q", q.Op)
	}
	return a, err
}

func listOf(owner string) aside.List { return aside.List{Reason: api.ReasonSuperseded, Owner: owner} }

func only(place []byte) aside.Query { return aside.Query{Only: cmp.Or(segment.Place(place), "none")} }

func valueOf(v *aside.Listed) value {
	return value{Key: v.Key, Field: v.Field, Value: []byte(v.Value.Value), Change: v.Change.String(), Time: v.Time, By: v.By}
}

// settles reports whether this is the record that a listed value has left. A writer's change stands for its earlier ones at that place.
func (v *value) settles(l aside.Listed) bool {
	return string(v.Left) == string(l.Place) && slices.ContainsFunc(append(v.Earlier, v.Change), func(text string) bool {
		change := parseChange(text)
		return change == l.Change || change.Writer == l.Change.Writer && change.Seq > l.Change.Seq && v.Time >= l.Time
	})
}

// settle marks the values that some records say have left a list.
func (p *Peers) settle(list aside.List, records []value) error {
	for _, left := range records {
		page, err := p.Aside.Read(list, only(left.Left))
		if err == nil {
			err = p.Aside.Settle(slices.DeleteFunc(page.Values, func(l aside.Listed) bool { return !left.settles(l) }))
		}
		if err != nil {
			return err
		}
	}
	return nil
}
