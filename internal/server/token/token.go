// Package token issues and checks the bearer tokens of a node's clients.
//
// A token file has one token a line: its role, the SHA-256 of its secret in
// hex, and a name for people. It holds no secrets. A secret has 130 random
// bits, so a fast hash is enough, and the time of a lookup by hash reveals nothing.
//
// A swarm-wide token is kept in the swarm's own data instead, so it is made and
// revoked once for all depots, and can be limited to key prefixes. A [Gate] checks both kinds.
package token

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"sync/atomic"
	"unicode"
)

// Role is what a token allows. Each role includes those before it.
type Role int

// The roles.
const (
	None  Role = iota // no token, or an unknown one
	Read              // documents, watches, status, metrics
	Write             // documents, and retrying or discarding quarantine entries
	Admin             // compaction, members, indexes, tokens, backups, profiles
)

var roleNames = [...]string{"none", "read", "write", "admin"}

func (r Role) String() string { return roleNames[r] }

// ParseRole is the inverse of [Role.String], for the roles that a token can have.
func ParseRole(name string) (Role, error) {
	for r := Read; r <= Admin; r++ {
		if name == r.String() {
			return r, nil
		}
	}
	return None, fmt.Errorf("unknown role %q: use read, write or admin", name)
}

const header = "# tideline tokens v1"

type roles map[[sha256.Size]byte]Grant

// Set is the tokens of one file. It is safe for concurrent use. The nil Set
// stands for an API without tokens, where everyone is an admin.
type Set struct {
	path  string
	roles atomic.Pointer[roles]
}

// Load reads a token file.
func Load(path string) (*Set, error) {
	s := &Set{path: path}
	if err := s.Reload(); err != nil {
		return nil, err
	}
	return s, nil
}

// NoFile returns a set with no tokens in it, for a node that requires swarm-wide ones.
func NoFile() *Set {
	s := new(Set)
	s.roles.Store(new(roles))
	return s
}

// Reload reads the file again. If that fails, the old tokens stay in force.
func (s *Set) Reload() error {
	if s.path == "" {
		return nil
	}
	text, err := os.ReadFile(s.path)
	if err != nil {
		return fmt.Errorf("read tokens: %w", err)
	}
	parsed, err := parse(string(text))
	if err != nil {
		return fmt.Errorf("read tokens from %s: %w", s.path, err)
	}
	s.roles.Store(&parsed)
	return nil
}

// Role returns what the bearer of a secret may do.
func (s *Set) Role(secret string) Role { return s.grant(secret).Role }

func (s *Set) grant(secret string) Grant {
	if s == nil {
		return Grant{Role: Admin}
	}
	return (*s.roles.Load())[sha256.Sum256([]byte(secret))]
}

func parse(text string) (roles, error) {
	lines := strings.Split(text, "\n")
	if strings.TrimSpace(lines[0]) != header {
		return nil, fmt.Errorf("the first line is not %q: make the file with `tideline token new`", header)
	}
	parsed := roles{}
	for i, line := range lines {
		fields := strings.Fields(line)
		if len(fields) == 0 || fields[0][0] == '#' {
			continue
		}
		role, err := ParseRole(fields[0])
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", i+1, err)
		}
		var sum []byte
		if len(fields) > 1 {
			sum, err = hex.DecodeString(fields[1])
		}
		if err != nil || len(sum) != sha256.Size {
			return nil, fmt.Errorf("line %d: want a SHA-256 in hex after the role", i+1)
		}
		name := cmp.Or(strings.Join(fields[2:], " "), fields[1][:8]) // one with none goes by the start of its hash
		parsed[[sha256.Size]byte(sum)] = Grant{Role: role, Name: strings.ToValidUTF8(name[:min(len(name), maxNameBytes)], "")}
	}
	return parsed, nil
}

// Issue adds a token to a file, creating it if need be, and returns the secret.
func Issue(path, name string, role Role) (secret string, err error) {
	if strings.ContainsFunc(name, unicode.IsControl) {
		return "", fmt.Errorf("token name %q has control characters", name)
	}
	var lead string
	switch old, err := os.ReadFile(path); {
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return "", fmt.Errorf("read tokens: %w", err)
	case len(old) == 0:
		lead = header + "\n"
	default:
		if _, err := parse(string(old)); err != nil {
			return "", fmt.Errorf("read tokens from %s: %w", path, err)
		}
		if old[len(old)-1] != '\n' {
			lead = "\n"
		}
	}
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return "", fmt.Errorf("add a token: %w", err)
	}
	secret = "tl_" + rand.Text()
	_, err = fmt.Fprintf(f, "%s%s %x %s\n", lead, role, sha256.Sum256([]byte(secret)), name)
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return "", fmt.Errorf("add a token: %w", err)
	}
	return secret, nil
}
