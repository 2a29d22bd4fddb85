package lists

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/protocol/aside"
	"github.com/tidewater-freight/tideline/internal/storage/segment"
)

// What became of a depot's writes is spread over three places, and a list goes through
// them in turn. The first letter of its cursor says which it has got to.
const (
	inDocuments  = "d" // showing, or still a conflict on every depot
	inLists      = "l" // superseded, in the list of the depot that wrote the loser
	inQuarantine = "q"
)

// askAtOnce is how many depots one page asks for their lists.
const askAtOnce = 32

// Outcome returns a page of what a depot kept, lost or overwrote.
func (l *Lists) Outcome(ctx context.Context, q api.OutcomeQuery) (page api.OutcomePage, err error) {
	members, err := l.Members(ctx)
	if err != nil {
		return page, err
	}
	if !slices.ContainsFunc(members, func(m api.Member) bool { return m.Name == q.Node }) && q.Node != l.Name && !l.Front.KnowsLeaf(q.Node) {
		return page, api.Errorf(api.CodeNotFound, "no member is named %q", q.Node)
	}
	places := map[string]string{
		api.OutcomeKept:      inDocuments,
		api.OutcomeLost:      inDocuments + inLists + inQuarantine,
		api.OutcomeOverwrote: inDocuments + inLists,
	}[q.Outcome]
	cursor := cmp.Or(q.After, inDocuments)
	place := cursor[:1]
	q.After = cursor[1:]
	_, later, ok := strings.Cut(places, place)
	switch {
	case !ok:
		return page, api.Errorf(api.CodeBadRequest, `after must be the "next" of the page before`)
	case place == inDocuments:
		page, err = l.outcomeInDocuments(ctx, q)
	case place == inLists:
		page, err = l.outcomeInLists(ctx, q, members)
	default:
		page, err = l.outcomeInQuarantine(ctx, q)
	}
	if page.Next != nil {
		page.Next = new(place + *page.Next)
	} else if later != "" {
		page.Next = new(later[:1])
	}
	return page, err
}

func (l *Lists) outcomeInDocuments(ctx context.Context, q api.OutcomeQuery) (api.OutcomePage, error) {
	page, err := l.Front.Outcome(ctx, q)
	for i, v := range page.Values {
		if v.Fate == api.FateConflict {
			beaten := segment.Value{Key: v.Key, Field: v.Field, Value: string(v.Value)}
			page.Values[i].ID = ID{superseded(v.Node), beaten.Place()}.String()
		}
	}
	return page, err
}

// outcomeInLists asks one depot for what it lost, or all of them in turn for what it overwrote.
func (l *Lists) outcomeInLists(ctx context.Context, q api.OutcomeQuery, members []api.Member) (page api.OutcomePage, err error) {
	from, _ := ParseID(q.After)
	asked := aside.Query{Prefix: q.Prefix, Limit: q.Limit}
	if !q.Since.IsZero() {
		asked.Since = q.Since.UnixMilli()
	}
	var owners []string
	if q.Outcome == api.OutcomeOverwrote {
		asked.By = q.Node
	}
	for _, m := range members { // which are in order of name. A leaf is not among them, and keeps no list
		if q.Outcome == api.OutcomeOverwrote && m.Name >= from.list.Owner || q.Outcome != api.OutcomeOverwrote && m.Name == q.Node {
			owners = append(owners, m.Name)
		}
	}
	page.View, err = l.Front.Look(nil)
	if err != nil {
		return page, err
	}
	answers := make([]aside.Page, min(len(owners), askAtOnce))
	failures := make([]error, len(answers))
	var asking sync.WaitGroup
	for i := range answers {
		asked := asked
		if owners[i] == from.list.Owner {
			asked.After = from.place
		}
		asking.Go(func() { answers[i], _, failures[i] = l.wholePage(ctx, superseded(owners[i]), asked) })
	}
	asking.Wait()

	for i, owner := range owners {
		if i == len(answers) || len(page.Values) > 0 && len(page.Values)+len(answers[i].Values) > q.Limit {
			page.Next = new(ID{list: superseded(owner)}.String())
			break
		}
		if failures[i] != nil {
			page.Unreached = append(page.Unreached, owner)
		}
		for _, v := range answers[i].Values {
			page.Values = append(page.Values, outcomeOf(entryOf(superseded(owner), &v)))
		}
		if answers[i].Next != "" {
			page.Next = new(ID{superseded(owner), answers[i].Next}.String())
			break
		}
	}
	return page, ctx.Err()
}

func (l *Lists) outcomeInQuarantine(ctx context.Context, q api.OutcomeQuery) (api.OutcomePage, error) {
	held, err := l.Front.Quarantine(ctx, api.Query{Prefix: q.Prefix, After: q.After, Limit: q.Limit, Node: q.Node})
	page := api.OutcomePage{Next: held.Next, View: held.View}
	for _, entry := range held.Entries {
		if !entry.Time.Before(q.Since) {
			page.Values = append(page.Values, outcomeOf(entry))
		}
	}
	return page, err
}

func outcomeOf(e api.QuarantineEntry) api.OutcomeValue {
	return api.OutcomeValue{ID: e.ID, Key: e.Key, Doc: e.Doc, Node: e.Node, Time: e.Time, Fate: e.Reason, By: e.By, Deletes: e.Deletes, TTL: e.TTL}
}
