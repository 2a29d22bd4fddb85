package resp

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strconv"
	"strings"
	"sync"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/server/token"
)

const (
	defaultScanCount = 10
	// maxCursors is how many positions are remembered: 16 MiB of keys at worst.
	maxCursors      = 16 << 10
	maxPatternBytes = 2 * api.MaxKeyBytes
)

// cursors names the positions of scans. A position is a key, but clients parse
// a cursor as a number, and a pool may bring it back on another connection.
type cursors struct {
	mu   sync.Mutex
	last uint64
	keys map[uint64]string
}

// newCursors starts at random, so that a cursor from before a restart is refused
// rather than misread, and low enough that JavaScript's numbers stay exact.
func newCursors() *cursors {
	return &cursors{last: rand.Uint64N(1 << 52), keys: map[uint64]string{}}
}

func (c *cursors) add(key string) uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.last++
	c.keys[c.last] = key
	delete(c.keys, c.last-maxCursors)
	return c.last
}

func (c *cursors) find(cursor string) (key string, ok bool) {
	n, err := strconv.ParseUint(cursor, 10, 64)
	c.mu.Lock()
	defer c.mu.Unlock()
	key, ok = c.keys[n]
	return key, err == nil && (ok || n == 0)
}

// scan is SCAN cursor [MATCH pattern] [COUNT n] [TYPE type].
func (s *session) scan(args []string) (err error) {
	after, ok := s.cursors.find(args[0])
	if !ok {
		return refusal("ERR invalid cursor: it has expired, or the node restarted; scan again from 0")
	}
	q := api.Query{After: after, Limit: defaultScanCount}
	var pattern *glob
	hashes := true
	for args = args[1:]; len(args) > 0; args = args[2:] {
		if len(args) == 1 {
			return errSyntax
		}
		switch strings.ToLower(args[0]) {
		case "match":
			q.Prefix, pattern, err = compileGlob(args[1])
			if err != nil {
				return err
			}
		case "count":
			n, err := parseCount(args[1])
			if err != nil {
				return err
			}
			q.Limit = int(min(n, api.MaxPageLimit))
		case "type":
			hashes = strings.EqualFold(args[1], "hash")
		default:
			return errSyntax
		}
	}
	if err := s.checkKeys(token.Read, q.Prefix); err != nil {
		return err
	}
	page, err := s.backend.Scan(s.ctx, q)
	s.view = page.View
	if err != nil {
		return err
	}
	var next uint64
	if page.Next != nil && hashes {
		next = s.cursors.add(*page.Next)
	}
	listed := make([]string, len(page.Docs)) // so that the documents are not kept while the keys are matched
	for i := range page.Docs {
		listed[i] = strings.Clone(page.Docs[i].Key)
	}
	var keys []string
	meter, keyBytes := newMeter(), 0
	for _, key := range listed {
		if hashes && pattern.matches(meter, key) {
			keys, keyBytes = append(keys, key), keyBytes+len(key)
		}
	}
	if err := cmp.Or(meter.Err(), s.replying.Grow(copies*keyBytes)); err != nil {
		return err
	}
	s.out.array(2)
	s.out.text(strconv.FormatUint(next, 10))
	s.out.texts(keys)
	return nil
}

// compileGlob turns a pattern of *, ?, [^a-z] and \ into a regular expression,
// which matches in linear time. Every match starts with prefix, so only those
// keys need be read.
func compileGlob(text string) (prefix string, pattern *glob, err error) {
	if len(text) > maxPatternBytes {
		return "", nil, refusef("ERR a pattern has at most %d bytes", maxPatternBytes)
	}
	var expr, lead strings.Builder
	var escaped, inClass, wild bool
	for _, c := range text {
		switch {
		case escaped:
			escaped = false
		case c == '\\':
			escaped = true
			continue
		case inClass && strings.ContainsRune("^-]", c), !inClass && c == '[':
			expr.WriteRune(c)
			inClass = c != ']'
			wild = true
			continue
		case !inClass && (c == '*' || c == '?'):
			expr.WriteString(map[rune]string{'*': ".*", '?': "."}[c])
			wild = true
			continue
		}
		fmt.Fprintf(&expr, `\x{%x}`, c)
		if !wild {
			lead.WriteRune(c)
		}
	}
	compiled, err := regexp.Compile(`(?s)^` + expr.String() + `$`)
	if err != nil || escaped {
		return "", nil, refusal("ERR invalid pattern")
	}
	return lead.String(), &glob{compiled, 2 * (len(text) + 1)}, nil
}
