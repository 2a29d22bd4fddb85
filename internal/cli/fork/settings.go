package fork

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/client"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/replica/front"
	"github.com/tidewater-freight/tideline/internal/replica/roster"
	"github.com/tidewater-freight/tideline/internal/replica/rules"
)

// carrySettings shuts out whatever the forked side has revoked. It only reports the rest. A new token needs a new secret, and
// a side that was cut off may have removed depots for no more than that.
func (c *Carry) carrySettings(ctx context.Context) error {
	if c.Share.IsPartial() { // it has no tokens, and only some indexes
		return c.carryRoster(ctx)
	}
	return cmp.Or(c.carryRoster(ctx), c.compareSettings(front.TokenSettings, func(f crdt.Field, isNew bool) error {
		var text string
		var token api.Token
		if err := cmp.Or(json.Unmarshal([]byte(f.JSON), &text), json.Unmarshal([]byte(text), &token)); err != nil {
			return err
		}
		if isNew {
			return c.say(Step{ByHand, "token " + token.Name, "only the forked side has it"})
		}
		return c.revoke("token "+token.Name, func() error { return c.To.RevokeToken(ctx, token.Name) })
	}), c.reportSettings("indexes", "index"), c.reportSettings(rules.Settings, "rule"))
}

// reportSettings leaves it to the operator to make or drop those of a group.
func (c *Carry) reportSettings(group, kind string) error {
	return c.compareSettings(group, func(f crdt.Field, isNew bool) error {
		why := "the forked side dropped it"
		if isNew {
			why = "only the forked side has it"
		}
		return c.say(Step{ByHand, kind + " " + f.Path.Names()[0], why})
	})
}

// compareSettings visits those of a group that the forked side has made, and those that it has dropped.
func (c *Carry) compareSettings(group string, visit func(f crdt.Field, isNew bool) error) error {
	forked, forkedErr := c.Forked.Trace(front.SettingsKey(group))
	kept, err := c.Kept.Trace(front.SettingsKey(group))
	err = cmp.Or(err, forkedErr)
	for _, f := range forked.Fields {
		same := func(k crdt.Field) bool { return k.Path == f.Path && k.JSON == f.JSON }
		if err == nil && isChanged(f, c.clocks.kept) && !slices.ContainsFunc(kept.Fields, same) {
			err = visit(f, true)
		}
	}
	for _, k := range kept.Fields {
		if err == nil && !isChanged(k, c.clocks.forked) && len(overlapping(forked.Fields, k.Path)) == 0 {
			err = visit(k, false)
		}
	}
	return err
}

func (c *Carry) carryRoster(ctx context.Context) error {
	forked, forkedErr := roster.Read(ctx, c.Forked)
	kept, err := roster.Read(ctx, c.Kept)
	err = cmp.Or(err, forkedErr)
	revoked := kept.RevokedSerials()
	for _, m := range forked {
		for _, serial := range slices.Sorted(maps.Keys(m.Revoked)) {
			if err == nil && !slices.Contains(revoked, serial) {
				err = c.revoke("certificate "+serial, func() error { return c.To.Revoke(ctx, m.Name, serial) })
			}
		}
		if err == nil && m.Removed && !kept.Find(m.Name).Removed {
			err = c.say(Step{ByHand, "member " + m.Name, "the forked side removed it"})
		}
	}
	return err
}

func (c *Carry) revoke(what string, do func() error) error {
	if !c.DryRun {
		if err := do(); err != nil && !errors.Is(err, client.ErrOnlyHere) && api.CodeOf(err) != api.CodeNotFound {
			return err
		}
	}
	return c.say(Step{Action: Revoked, Key: what})
}
