package oldlist

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/protocol/aside"
	"github.com/tidewater-freight/tideline/internal/replica/front"
	"github.com/tidewater-freight/tideline/internal/storage/backup"
	"github.com/tidewater-freight/tideline/internal/storage/segment"
)

// Peers speaks to the depots that have yet to be upgraded. It is safe for concurrent use, off the loop.
type Peers struct {
	Name    string
	Aside   *aside.Aside
	Front   *front.Front
	Members func(context.Context) ([]api.Member, error)
	// Ask sends a request to another depot's lists.
	Ask func(ctx context.Context, depot string, request []byte) ([]byte, error)

	exchanges exchanges
	heeded    map[string]string       // the notices that [Peers.CatchUp] last acted on
	told      map[segment.Serial]bool // and the marks
}

// oldMembers says, of each other depot that runs the old release, whether it is in touch.
func (p *Peers) oldMembers(ctx context.Context) (inTouch map[string]bool, err error) {
	members, err := p.Members(ctx)
	inTouch = map[string]bool{}
	for _, m := range members {
		if m.NewestFormat == int(epoch.Format8) && m.Name != p.Name {
			inTouch[m.Name] = m.InTouch && !m.Removed
		}
	}
	return inTouch, err
}

// edition is one of a list's, with the depots of the old release that should have it and are in touch.
type edition struct {
	aside.Edition
	owner   string
	holders []string
}

// uncarried returns the editions that go further than the segments of an owner's list.
func (p *Peers) uncarried(ctx context.Context, owner string) (editions []edition, err error) {
	_, uncarried, err := p.Aside.Editions(owner)
	if err != nil || len(uncarried) == 0 {
		return nil, err
	}
	inTouch, err := p.oldMembers(ctx)
	settings, failure := p.Front.Settings(keepersGroup)
	for _, lacked := range slices.CompactFunc(uncarried, func(a, b aside.Edition) bool { return a.ID == b.ID }) {
		e := editionIn(settings, owner, lacked)
		e.holders = slices.DeleteFunc(e.holders, func(name string) bool { return !inTouch[name] })
		editions = append(editions, e)
	}
	return editions, cmp.Or(err, failure)
}

// editionIn gives an edition all of its holders, and takes it as far as any of them has got.
func editionIn(settings map[string]string, owner string, known aside.Edition) edition {
	e := edition{known, owner, []string{owner}}
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		if keeper, ok := strings.CutPrefix(name, owner+" "+e.ID+" "); ok {
			serial, _ := strconv.ParseUint(settings[name], 10, 64) // zero asks for nothing
			e.Serial, e.holders = max(e.Serial, serial), append(e.holders, keeper)
		}
	}
	return e
}

// CheckCopies asks the depots of the old release whether they still have the lists that this disk has carried over.
// It also asks whether the one that this folder came from is still there.
func (p *Peers) CheckCopies(ctx context.Context) {
	p.Aside.CheckFormerOwner(func(depot string) bool {
		if inTouch, _ := p.oldMembers(ctx); !inTouch[depot] { // after an error there is nobody to ask
			return false
		}
		_, err := p.ask(ctx, depot, request{Op: opPage, Limit: 1})
		return err == nil
	})
	p.Aside.CheckOldCopies(func(owner string, carried []aside.Edition) aside.OldCopy {
		members, err := p.Members(ctx)
		inTouch, _ := p.oldMembers(ctx)               // after an error there is nobody to ask
		settings, _ := p.Front.Settings(keepersGroup) // or nothing to ask about
		found := aside.OldCopyUnknown
		for _, had := range carried {
			e := editionIn(settings, owner, aside.Edition{ID: had.ID})
			stays := func(m api.Member) bool { return !m.Removed && m.Name != p.Name && slices.Contains(e.holders, m.Name) }
			if e.Serial == 0 { // a later edition has absorbed it
				continue
			} else if err == nil && !slices.ContainsFunc(members, stays) {
				return aside.OldCopyGone
			}
			e.holders = slices.DeleteFunc(e.holders, func(name string) bool { return !inTouch[name] })
			if _, ok := p.askKeepers(ctx, e, request{Op: opCheck}); !ok {
				return aside.OldCopyUnknown
			}
			found = aside.OldCopyFound
		}
		return found
	})
}

// askKeepers returns the first answer that comes from a whole copy.
func (p *Peers) askKeepers(ctx context.Context, e edition, q request) (a answer, ok bool) {
	q.Owner, q.Copy = e.owner, e.ID
	for _, depot := range e.holders {
		if a, err := p.ask(ctx, depot, q); err == nil && a.Kept >= e.Serial {
			return a, true
		}
	}
	return a, false
}

// Page returns a page of the list of a depot that runs the old release, from itself or from a keeper that does.
// It reports false if it is for the segments to answer.
func (p *Peers) Page(ctx context.Context, list aside.List, q aside.Query) (page aside.Page, asked bool, err error) {
	if list.Reason != api.ReasonSuperseded || list.Owner == p.Name {
		return page, false, nil
	}
	old := request{Op: opPage, Prefix: q.Prefix, After: []byte(q.After), Limit: cmp.Or(q.Limit, api.MaxPageLimit), By: q.By, Since: q.Since}
	if q.Only != "" {
		old = request{Op: opFind, Place: []byte(q.Only)}
	}
	posted, _ := p.Front.Settings(noticesGroup(list.Owner)) // first, since the owner takes one down once it has heeded it
	a, asked, err := p.askAbout(ctx, list.Owner, old)
	if !asked || err != nil {
		return page, asked, err
	}
	for _, v := range a.Values {
		if listed := v.carried(p.Aside.KeepFor); posted[noticeName(listed.Place(), v.Change)] == "" {
			page.Values = append(page.Values, aside.Listed{Value: listed, List: list, Place: listed.Place()})
		}
	}
	page.Next = segment.Place(a.Next)
	page.Values, err = p.Aside.Unsettled(page.Values)
	return page, true, front.Problem(err)
}

func (p *Peers) askAbout(ctx context.Context, owner string, q request) (a answer, asked bool, err error) {
	members, err := p.oldMembers(ctx)
	switch inTouch, isOld := members[owner]; {
	case err != nil || !isOld:
		return a, err != nil, err
	case inTouch:
		if a, err = p.ask(ctx, owner, q); err != nil {
			err = api.Errorf(api.CodeUnavailable, "%s has yet to be upgraded, and did not list its superseded values (%v). Try again, or ask at that depot itself", owner, err)
		}
		return a, true, err
	}
	// One edition is the whole list only if there is no other, which a depot has for a while after it has had a new disk.
	settings, _ := p.Front.Settings(keepersGroup)
	editions, _ := p.uncarried(ctx, owner) // after an error, the segments refuse it
	if len(editions) != 1 || slices.ContainsFunc(slices.Collect(maps.Keys(settings)), func(name string) bool {
		return strings.HasPrefix(name, owner+" ") && !strings.HasPrefix(name, owner+" "+editions[0].ID+" ")
	}) {
		return a, false, nil
	}
	a, asked = p.askKeepers(ctx, editions[0], q)
	return a, asked, nil
}

// readAll passes on every record of an edition, from holders that have it all. It returns how far they go.
func (p *Peers) readAll(ctx context.Context, e edition, take func([]value) error) (whole progress, err error) {
	whole = progress{Owner: e.owner, Kept: math.MaxUint64, Found: true}
	for q := (request{Op: opPage, Left: true, Limit: api.MaxPageLimit}); ; {
		a, ok := p.askKeepers(ctx, e, q)
		if !ok {
			return whole, errNoCopy
		}
		whole.Kept, whole.Until = min(whole.Kept, a.Kept), a.Stays
		if err := take(a.Values); err != nil || len(a.Next) == 0 {
			return whole, err
		}
		q.After = a.Next
	}
}

var errNoCopy = errors.New("no depot in touch has a whole copy")

// InTouch names the depots of the old release that can be asked. Each may have listed values of which it has yet to tell the swarm.
func (p *Peers) InTouch(ctx context.Context) (names []string, err error) {
	members, err := p.oldMembers(ctx)
	for name, inTouch := range members {
		if inTouch {
			names = append(names, name)
		}
	}
	return names, err
}

// Backup writes, in their old form, the values that an owner's segments may lack. If they are
// known to be short, and those values cannot be had, it writes that the backup lacks some.
func (p *Peers) Backup(ctx context.Context, owner string, short bool, write func(backup.ListPart) error) error {
	editions, err := p.uncarried(ctx, owner)
	lacks := short && (err != nil || len(editions) == 0 || owner == p.Name) // whose own files may be what is in the way
	if !short && len(editions) == 0 {
		carried, _, _ := p.Aside.Editions(owner) // after an error there are none
		for _, had := range carried {
			editions = append(editions, edition{had, owner, []string{owner}})
		}
		if len(editions) == 0 { // the swarm has never been told of one. Without an id, a request is for the depot's own list
			editions = []edition{{owner: owner, holders: []string{owner}}}
		}
	}
	for i := 0; i < len(editions); i++ {
		e := editions[i]
		save := func(saved part) error {
			saved.ID = cmp.Or(e.ID, "uncopied-"+owner)
			return write(backup.ListPart{Owner: owner, Body: pack(saved)})
		}
		whole, err := p.readAll(ctx, e, func(values []value) error { return save(part{Values: values}) })
		if isLast := i == len(editions)-1; errors.Is(err, errNoCopy) && !short && e.ID != "" {
			if isLast { // the owner may have gone on under an id that the swarm has yet to be told of
				editions = append(editions, edition{owner: owner, holders: []string{owner}})
			}
		} else if errors.Is(err, errNoCopy) {
			lacks = true
		} else if err != nil {
			return err
		} else if err := save(part{Progress: &whole}); err != nil {
			return err
		}
	}
	if lacks {
		return write(backup.ListPart{Owner: owner})
	}
	return nil
}

// CatchUp brings this depot's own list up to date with those of the old release. It fetches what only they have, as
// after a lost disk, settles what they have discarded in its absence, tells them what it has settled, and sees to its keepers.
// One goroutine at a time may call it.
func (p *Peers) CatchUp(ctx context.Context) error {
	editions, err := p.uncarried(ctx, p.Name)
	if len(editions) > 0 && err == nil {
		err = p.fetchBack(ctx, editions)
	}
	err = errors.Join(err, p.tellOfMarks(ctx), p.releaseKeepers(ctx), p.copyToAKeeper(ctx))
	posted, failure := p.Front.Settings(noticesGroup(p.Name))
	if err = errors.Join(err, failure); err != nil || len(posted) == 0 || !p.Aside.Whole() {
		return err
	}
	if maps.Equal(posted, p.heeded) {
		return p.takeDownNotices(ctx)
	}
	if err = p.settle(listOf(p.Name), noticed(posted)); err == nil {
		p.heeded = posted
	}
	return err
}

// fetchBack keeps nothing unless it gets every edition, so that trying again adds no more segments.
func (p *Peers) fetchBack(ctx context.Context, editions []edition) error {
	for _, e := range editions {
		if _, ok := p.askKeepers(ctx, e, request{Op: opCheck}); !ok {
			return errNoCopy
		}
	}
	l := &list{Carrying: p.Aside.Carry(p.Name)}
	for _, e := range editions {
		whole, err := p.readAll(ctx, e, func(values []value) (err error) {
			for i := 0; i < len(values) && err == nil; i++ {
				err = l.take(&values[i], p.Aside.KeepFor)
			}
			return err
		})
		if err != nil {
			l.Abandon()
			return err
		}
		l.editions = append(l.editions, aside.Edition{ID: e.ID, Serial: whole.Kept})
	}
	return l.Finish(l.editions, true, false)
}
