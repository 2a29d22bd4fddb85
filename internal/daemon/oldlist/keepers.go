package oldlist

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/protocol/aside"
	"github.com/tidewater-freight/tideline/internal/storage/segment"
)

// In the old release only an owner looks after its list's keepers. These are the two parts of that which cannot wait for their upgrade.

// editionIDBytes is the length that the old release needs, and keepBytes about how much one request has it keep.
const editionIDBytes, keepBytes = 12, 256 << 10

// copyToAKeeper has a depot of the old release keep what only this disk has, if no other is in touch. Each segment becomes an edition.
func (p *Peers) copyToAKeeper(ctx context.Context) error {
	members, err := p.Members(ctx)
	members = slices.DeleteFunc(members, func(m api.Member) bool { return !m.InTouch || m.Removed || m.Name == p.Name })
	if len(members) == 0 || slices.ContainsFunc(members, func(m api.Member) bool { return m.NewestFormat != int(epoch.Format8) }) {
		return err
	}
	return p.Aside.CopyAsEditions(func(id segment.ID, values []segment.Value) (e aside.Edition, keeper string, err error) {
		for _, m := range members {
			if e, err = p.send(ctx, m.Name, id.String()[:editionIDBytes], values); err == nil {
				return e, m.Name, nil
			}
		}
		return e, "", err
	})
}

func (p *Peers) send(ctx context.Context, keeper, id string, values []segment.Value) (aside.Edition, error) {
	q := request{Op: opKeep, Owner: p.Name, Copy: id, Stays: segment.Hours(p.Aside.KeepFor)}
	parts := slices.Collect(segment.Split(values, keepBytes))
	for _, some := range append(parts, nil) { // even an edition with no values must go some way
		q.From, q.To, q.Values = q.To, q.To+1, nil
		for _, v := range some {
			q.Values = append(q.Values, valueOf(&aside.Listed{Value: v}))
		}
		if a, err := p.ask(ctx, keeper, q); err != nil || a.Kept < q.To {
			return aside.Edition{}, errors.Join(err, fmt.Errorf("%s did not keep the values", keeper))
		}
	}
	return aside.Edition{ID: id, Serial: q.To}, nil
}

// releaseKeepers strikes off those that have lost their copies. They would wait for this depot to send those again.
func (p *Peers) releaseKeepers(ctx context.Context) error {
	inTouch, err := p.oldMembers(ctx)
	if len(inTouch) == 0 || !p.Aside.Whole() {
		return err
	}
	settings, err := p.Front.Settings(keepersGroup)
	released := map[string]*string{}
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		parts := strings.Split(name, " ") // the owner, the id and a keeper
		if len(parts) != 3 || parts[0] != p.Name || !inTouch[parts[2]] {
			continue
		}
		serial, _ := strconv.ParseUint(settings[name], 10, 64) // zero asks for nothing
		if a, err := p.ask(ctx, parts[2], request{Op: opCheck, Owner: p.Name, Copy: parts[1]}); err == nil && a.Kept < serial {
			released[name] = nil
		}
	}
	if len(released) == 0 {
		return err
	}
	if err := p.Aside.Outdate(listOf(p.Name)); err != nil { // or else what the other keepers have might pass for the whole
		return err
	}
	return p.Front.ChangeSettings(ctx, keepersGroup, func(map[string]string) (map[string]*string, error) { return released, nil })
}
