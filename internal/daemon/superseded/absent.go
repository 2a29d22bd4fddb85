package superseded

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/api"
)

// askAbout puts a question about a list, and leaves out the values that the swarm knows to have been discarded.
func (l *List) askAbout(ctx context.Context, owner string, q request) (answer, error) {
	posted := l.noticesOf(owner) // first, since the owner takes a notice down once it has heeded it
	a, err := l.askHolders(ctx, owner, q)
	a.Values = slices.DeleteFunc(a.Values, posted.tellOf)
	return a, err
}

// askHolders puts a request to a list's owner or, if that is out of touch, to the keepers of all of its editions.
func (l *List) askHolders(ctx context.Context, owner string, q request) (answer, error) {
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
		l.handBackFirst(ctx, owner)
		return l.ask(ctx, owner, q)
	}
	editions := sv.editionsOf(owner)
	if len(editions) == 0 && sv.removed(owner) && l.isCurrent() {
		return answer{}, nil // it never had any. A list whose copies have all gone still has an edition
	} else if len(editions) == 0 {
		return answer{}, api.Errorf(api.CodeUnavailable, "%s is offline, and no other depot has a copy of its superseded values", owner)
	}
	q.Left = len(editions) > 1 // one may have a value that another knows to have left
	var answers []answer
	for _, e := range editions {
		a, failure := l.askKeepers(ctx, sv, e, q)
		answers = append(answers, a)
		if err == nil {
			err = failure
		}
	}
	a := merge(answers, q.Limit)
	a.fromCopies = true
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

// merge makes one page of several lists' pages. It goes only as far as the shortest of them does,
// and leaves out the values that any of them knows to have left.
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
	var joined []Value
	for _, v := range a.Values {
		if last := len(joined) - 1; last >= 0 && joined[last].place() == v.place() {
			joined[last], _ = join(joined[last], v)
		} else {
			joined = append(joined, v)
		}
	}
	a.Values = slices.DeleteFunc(joined, func(v Value) bool { return v.gone() })
	if limit > 0 && len(a.Values) > limit {
		a.Values = a.Values[:limit]
		a.Next = []byte(a.Values[limit-1].place())
	}
	return a
}
