package token

import (
	"context"
	"encoding/json"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-freight/tideline/api"
)

// heard is the swarm's tokens, as other depots change them. Nil cannot be read.
type heard struct {
	tokens atomic.Pointer[map[string]string]
}

func (h *heard) CheckHasTokens() error { return nil }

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

// slowlyHeard holds up its first reading, once that has been made.
type slowlyHeard struct {
	heard
	asked atomic.Bool
}

func (h *slowlyHeard) Settings(group string) (map[string]string, error) {
	settings, err := h.heard.Settings(group)
	if !h.asked.Swap(true) {
		time.Sleep(rereadEvery / 2)
	}
	return settings, err
}

func TestASlowReadingBringsNoRevokedTokenBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stolen = swarmMark + "stolen"
		swarm := new(slowlyHeard)
		swarm.tokens.Store(&map[string]string{hashOf(stolen): `{"role":"read"}`})
		gate := NewGate(NoFile(), swarm)
		go func() { _, _ = gate.Grant(stolen) }()
		time.Sleep(rereadEvery / 10)
		swarm.tokens.Store(&map[string]string{})
		for range 2 {
			if got, err := gate.Grant(stolen); got.Role != None || err != nil {
				t.Errorf("it has the role %s: %v", got.Role, err)
			}
			time.Sleep(rereadEvery / 2)
		}
	})
}

func (*heard) Name() string { return "oslo" }

func TestAnEarlierReleaseRefusesATokenWhoseLimitsItDoesNotKnow(t *testing.T) {
	for _, token := range []api.Token{{Role: "write", Depot: "oslo"}, {Role: "write", WritePrefixes: []string{"gate/"}}} {
		var earlier struct{ Role string }
		if err := json.Unmarshal([]byte(encode(token)), &earlier); err != nil || earlier.Role != "" {
			t.Errorf("it would take %+v for the role %q, %v", token, earlier.Role, err)
		}
	}
}
