package token

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"slices"
	"strings"
	"sync/atomic"
	"time"
	"unicode"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/replica/front"
)

const (
	// swarmMark starts the secret of every swarm-wide token. Those in files start with "tl_".
	swarmMark = "tlw_"
	// settingsGroup holds each swarm-wide token's description, under the hash of its secret.
	settingsGroup = front.TokenSettings
	// rereadEvery is how long a revocation from another depot may go unnoticed, once it is here.
	rereadEvery = 100 * time.Millisecond
	followEvery = time.Second

	maxNameBytes = 64
	maxPrefixes  = 32
)

// Grant is what the bearer of a secret may do.
type Grant struct {
	Role Role
	// Name is the token's, if one was shown.
	Name string
	// Prefixes is nil if the grant is for all keys.
	Prefixes []string
	// writePrefixes, if not nil, take their place for a write.
	writePrefixes []string
}

// For narrows the grant to what holds for a request that needs a role.
func (g Grant) For(need Role) Grant {
	if need >= Write && g.writePrefixes != nil {
		g.Prefixes = g.writePrefixes
	}
	return g
}

// Covers reports whether the grant is for a key, or for all the keys under a prefix.
func (g Grant) Covers(keyOrPrefix string) bool {
	return g.Prefixes == nil || slices.ContainsFunc(g.Prefixes, func(p string) bool { return strings.HasPrefix(keyOrPrefix, p) })
}

// Check is [Grant.Covers], with the refusal that a client should see.
func (g Grant) Check(keyOrPrefix string) error {
	if g.Covers(keyOrPrefix) {
		return nil
	}
	return api.Errorf(api.CodeForbidden, "this token is only for keys under %q, not for %q", g.Prefixes, keyOrPrefix)
}

// Settings is where a node keeps what holds for the whole swarm.
type Settings interface {
	Settings(group string) (map[string]string, error)
	ChangeSettings(ctx context.Context, group string, decide func(map[string]string) (map[string]*string, error)) error
	// SettingsChanges counts the calls of ChangeSettings that have written anything.
	SettingsChanges() uint64
	// CheckHasTokens fails at a node that is sent none of the swarm's.
	CheckHasTokens() error
	// Name is the depot's.
	Name() string
}

// Gate checks secrets against a node's token file and the swarm's tokens. It is safe for concurrent use.
type Gate struct {
	file  *Set
	swarm Settings
	known atomic.Pointer[swarmTokens]
}

// swarmTokens is the swarm's tokens as they were last read.
type swarmTokens struct {
	byHash  map[string]api.Token
	at      time.Time
	changes uint64
}

// NewGate returns a gate. With a nil file no token is needed, but a swarm-wide
// one that is shown is still held to its limits, so that it can be tried out.
func NewGate(file *Set, swarm Settings) *Gate { return &Gate{file: file, swarm: swarm} }

func hashOf(secret string) string {
	sum := sha256.Sum256([]byte(secret))
	return hex.EncodeToString(sum[:])
}

// Grant returns what the bearer of a secret may do. It fails only if the secret is
// a swarm-wide one, and the node has not yet had any data to check it against.
func (g *Gate) Grant(secret string) (Grant, error) {
	if !strings.HasPrefix(secret, swarmMark) {
		return g.file.grant(secret), nil
	}
	known, err := g.current()
	if err != nil {
		return Grant{}, err
	}
	t := known.byHash[hashOf(secret)]
	if t.Depot != "" && t.Depot != g.swarm.Name() {
		return Grant{}, nil
	}
	role, _ := ParseRole(t.Role) // None, if there is no such token
	return Grant{Role: role, Name: t.Name, Prefixes: t.Prefixes, writePrefixes: t.WritePrefixes}, nil
}

func (g *Gate) current() (*swarmTokens, error) {
	known := g.known.Load()
	changes := g.swarm.SettingsChanges()
	if known != nil && known.changes == changes && time.Since(known.at) <= rereadEvery {
		return known, nil
	}
	began := time.Now()
	settings, err := g.swarm.Settings(settingsGroup)
	switch {
	case err == nil:
		g.keep(&swarmTokens{byHash: decode(settings), at: began, changes: changes})
	case known == nil:
		return nil, err
	}
	return g.known.Load(), nil // while the node repairs its disk, the tokens that it last read stay in force
}

// keep stores a reading unless one that began later is there, so that a slow reader brings no token back.
func (g *Gate) keep(read *swarmTokens) {
	for {
		held := g.known.Load()
		if held != nil && held.at.After(read.at) || g.known.CompareAndSwap(held, read) {
			return
		}
	}
}

// Follow keeps the gate's tokens up to date while no client asks, until ctx ends. If they
// became unreadable, it would otherwise fall back on those of the last request, however long ago.
func (g *Gate) Follow(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(followEvery):
		}
		if g.known.Load() != nil {
			_, _ = g.current() // it cannot fail once it has succeeded
		}
	}
}

// stored is a token as the swarm keeps it. One with limits that protocol 9 does not know has its role
// under another name, so that a depot which has yet to upgrade refuses it, and does not ignore those limits.
type stored struct {
	api.Token
	LimitedRole string `json:"limited_role,omitempty"`
}

func encode(t api.Token) string {
	s := stored{Token: t}
	if t.WritePrefixes != nil || t.Depot != "" {
		s.Role, s.LimitedRole = "", t.Role
	}
	text, _ := json.Marshal(s) // strings always encode
	return string(text)
}

func decode(settings map[string]string) map[string]api.Token {
	byHash := make(map[string]api.Token, len(settings))
	for hash, text := range settings {
		var s stored
		if json.Unmarshal([]byte(text), &s) == nil {
			s.Role = cmp.Or(s.Role, s.LimitedRole)
			byHash[hash] = s.Token
		}
	}
	return byHash
}

// List returns the swarm's tokens by name.
func (g *Gate) List() ([]api.Token, error) {
	if err := g.swarm.CheckHasTokens(); err != nil {
		return nil, err
	}
	settings, err := g.swarm.Settings(settingsGroup)
	var list []api.Token
	for _, t := range decode(settings) {
		list = append(list, t)
	}
	slices.SortFunc(list, func(a, b api.Token) int { return strings.Compare(a.Name, b.Name) })
	return list, err
}

func check(t api.Token) error {
	role, err := ParseRole(t.Role)
	switch {
	case err != nil:
		return api.Errorf(api.CodeBadRequest, "%v", err)
	case t.Name == "" || len(t.Name) > maxNameBytes || strings.ContainsFunc(t.Name, unicode.IsControl):
		return api.Errorf(api.CodeBadRequest, "a token's name is 1 to %d bytes, with no control characters", maxNameBytes)
	case t.Secret != "":
		return api.Errorf(api.CodeBadRequest, "the node draws the secret")
	case t.Prefixes != nil && role == Admin:
		return api.Errorf(api.CodeBadRequest, "an admin can take a backup of everything, so it cannot be limited to prefixes")
	case t.Depot != "" && role == Admin:
		return api.Errorf(api.CodeBadRequest, "an admin can make other tokens, so it cannot be tied to a depot")
	case t.WritePrefixes != nil && role != Write:
		return api.Errorf(api.CodeBadRequest, "only a token with the write role can have prefixes for writing")
	case slices.ContainsFunc(t.WritePrefixes, func(p string) bool { return !Grant{Prefixes: t.Prefixes}.Covers(p) }):
		return api.Errorf(api.CodeBadRequest, "a token can write only where it can read")
	}
	for _, list := range [][]string{t.Prefixes, t.WritePrefixes} {
		if list != nil && (len(list) == 0 || len(list) > maxPrefixes || slices.Contains(list, "")) {
			return api.Errorf(api.CodeBadRequest, "give 1 to %d prefixes, none of them empty, or leave them out", maxPrefixes)
		}
	}
	return nil
}

// Issue makes a swarm-wide token, and returns it with its secret.
func (g *Gate) Issue(ctx context.Context, t api.Token) (api.Token, error) {
	if err := check(t); err != nil {
		return api.Token{}, err
	}
	text := encode(t)
	t.Secret = swarmMark + rand.Text()
	return t, g.swarm.ChangeSettings(ctx, settingsGroup, func(settings map[string]string) (map[string]*string, error) {
		if len(hashesNamed(settings, t.Name)) > 0 {
			return nil, api.Errorf(api.CodeConflict, "a token is named %q already", t.Name)
		}
		return map[string]*string{hashOf(t.Secret): &text}, nil
	})
}

// Revoke ends the swarm-wide token of that name. If two depots made one each while apart, it ends both.
func (g *Gate) Revoke(ctx context.Context, name string) error {
	return g.swarm.ChangeSettings(ctx, settingsGroup, func(settings map[string]string) (map[string]*string, error) {
		removals := map[string]*string{}
		for _, hash := range hashesNamed(settings, name) {
			removals[hash] = nil
		}
		if len(removals) == 0 {
			return nil, api.Errorf(api.CodeNotFound, "no swarm-wide token is named %q", name)
		}
		return removals, nil
	})
}

func hashesNamed(settings map[string]string, name string) (hashes []string) {
	for hash, t := range decode(settings) {
		if t.Name == name {
			hashes = append(hashes, hash)
		}
	}
	return hashes
}
