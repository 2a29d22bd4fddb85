package token

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// heard is the swarm's tokens, as other depots change them. Nil cannot be read.
type heard struct {
	tokens atomic.Pointer[map[string]string]
}

func (h *heard) SettingsChanges() uint64 { return 0 }

func (h *heard) ChangeSettings(context.Context, string, func(map[string]string) (map[string]*string, error)) error {
	return errors.ErrUnsupported
}

func (h *heard) Settings(string) (map[string]string, error) {
	if tokens := h.tokens.Load(); tokens != nil {
		return *tokens, nil
	}
	return nil, errors.New("damaged")
}

func TestDamageDoesNotBringBackATokenThatWasRevokedWhileNobodyAsked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stolen, kept, grant = swarmMark + "stolen", swarmMark + "kept", `{"role":"read"}`
		swarm := new(heard)
		swarm.tokens.Store(&map[string]string{hashOf(stolen): grant, hashOf(kept): grant})
		gate := NewGate(NoFile(), swarm)
		go gate.Follow(t.Context())
		want := func(secret string, role Role) {
			t.Helper()
			if got, err := gate.Grant(secret); got.Role != role || err != nil {
				t.Errorf("%s has the role %s: %v", secret, got.Role, err)
			}
		}
		want(stolen, Read)
		swarm.tokens.Store(&map[string]string{hashOf(kept): grant})
		time.Sleep(time.Minute)
		swarm.tokens.Store(nil)
		want(stolen, None)
		want(kept, Read)
	})
}
