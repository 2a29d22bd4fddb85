package front

import (
	"context"
	"math/big"
	"strings"

	"tideline/api"
	"tideline/internal/roster"
	"tideline/internal/view"
)

// RemoveMember shuts a depot out of the swarm. What it has written stays.
func (f *Front) RemoveMember(ctx context.Context, name string) error {
	return f.amend(ctx, name, func(m roster.Member) roster.Member { return roster.Member{Name: m.Name, Removed: true} })
}

// maxSerialBits is RFC 5280's bound.
const maxSerialBits = 160

// Revoke shuts out one of a depot's certificates, named by its serial number in
// hex. The depot stays a member, and comes back with any other.
func (f *Front) Revoke(ctx context.Context, name, serial string) error {
	// Tools differ over case, colons and leading zeros.
	n, ok := new(big.Int).SetString(strings.ReplaceAll(serial, ":", ""), 16)
	if !ok || n.Sign() <= 0 || n.BitLen() > maxSerialBits {
		return api.Errorf(api.CodeBadRequest, "serial must be a certificate's serial number, in hex")
	}
	return f.amend(ctx, name, func(m roster.Member) roster.Member {
		return roster.Member{Name: m.Name, Revoked: map[string]bool{n.Text(16): true}}
	})
}

// Vouch declares that a depot's present writer started from its genuine disk.
func (f *Front) Vouch(ctx context.Context, name string) error {
	return f.amend(ctx, name, func(m roster.Member) roster.Member { return roster.Member{Name: m.Name, Vouched: m.Writer} })
}

func (f *Front) amend(ctx context.Context, name string, patch func(roster.Member) roster.Member) error {
	_, err := f.read(func(v *view.View) error {
		list, err := roster.Read(ctx, v)
		if err != nil {
			return err
		}
		m := list.Find(name)
		if m.Name == "" {
			return api.Errorf(api.CodeNotFound, "no member is named %q", name)
		}
		_, err = f.store.WriteSystem(patch(m).Patch())
		return err
	})
	return err
}
