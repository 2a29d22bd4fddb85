package superseded

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/api"
)

// askAbout puts a request to a list's owner or, if that is out of touch, to the keepers of all of its editions.
func (l *List) askAbout(ctx context.Context, owner string, q request) (answer, error) {
	if owner == l.cfg.Name {
		return l.ask(ctx, owner, q)
	}
	sv, err := l.survey(ctx)
	if err != nil {
		return answer{}, err
	}
	if _, known := sv.members[owner]; !known {
		return answer{}, api.Errorf(api.CodeNotFound, "no member is named %q", owner)
	}
	if sv.inTouch(owner) {
		return l.ask(ctx, owner, q)
	}
	editions := sv.editionsOf(owner)
	if len(editions) == 0 {
		return answer{}, api.Errorf(api.CodeUnavailable, "%s is offline, and no other depot has a copy of its superseded values", owner)
	}
	var answers []answer
	for _, e := range editions {
		a, failure := l.askKeepers(ctx, sv, e, q)
		answers = append(answers, a)
		if err == nil {
			err = failure
		}
	}
	a := merge(answers, q.Limit)
	if q.Op == opFind && len(a.Values) > 0 {
		return a, nil
	} else if err != nil {
		return answer{}, err
	}
	return a, nil
}

// askKeepers returns the first answer that comes from a whole copy. A discard goes to all of them.
func (l *List) askKeepers(ctx context.Context, sv survey, e edition, q request) (whole answer, err error) {
	err = api.Errorf(api.CodeUnavailable, "%s is offline, and no depot in touch has a whole copy of its superseded values", e.owner)
	for _, keeper := range l.nearestFirst(sv, e.keepers) {
		if a, failure := l.askHolder(ctx, keeper, e, q); failure == nil && a.Kept >= e.serial {
			whole, err = a, nil
		}
		if err == nil && q.Op != opDiscard {
			break
		}
	}
	return whole, errors.Join(err, ctx.Err())
}

// nearestFirst returns those of some depots that are in touch, with this one first.
func (l *List) nearestFirst(sv survey, depots []string) (near []string) {
	for _, name := range depots {
		if name == l.cfg.Name {
			near = slices.Insert(near, 0, name)
		} else if sv.inTouch(name) {
			near = append(near, name)
		}
	}
	return near
}

// merge makes one page of several lists' pages. It goes only as far as the shortest of them does.
func merge(pages []answer, limit int) (a answer) {
	for _, p := range pages {
		a.Values = append(a.Values, p.Values...)
		if p.Next != nil && (a.Next == nil || bytes.Compare(p.Next, a.Next) < 0) {
			a.Next = p.Next
		}
	}
	if len(pages) == 1 {
		return a
	}
	a.Values = slices.DeleteFunc(a.Values, func(v Value) bool { return a.Next != nil && v.place() > string(a.Next) })
	slices.SortFunc(a.Values, func(v, w Value) int { return strings.Compare(v.place(), w.place()) })
	a.Values = slices.CompactFunc(a.Values, func(v, w Value) bool { return v.place() == w.place() })
	if limit > 0 && len(a.Values) > limit {
		a.Values = a.Values[:limit]
		a.Next = []byte(a.Values[limit-1].place())
	}
	return a
}
