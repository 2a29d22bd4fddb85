package crdt

import (
	"slices"
	"strings"
	"sync"

	"github.com/zeebo/xxh3"
)

// maxSetKeys is about twice as many keys as make a swarm compact early. Only tests change it.
var maxSetKeys = 400_000

// KeySet is some keys, in the order in which they were added. It takes bounded
// memory: if it is given too many, it stands for every key. Its zero value is empty.
type KeySet struct {
	list  []string
	has   map[xxh3.Uint128]bool // by hash, so that a search need not fetch any key
	every bool
}

// List returns the keys, unless the set stands for every key.
func (s KeySet) List() (keys []string, every bool) { return s.list, s.every }

// Len counts the keys, up to the most that it lists.
func (s KeySet) Len() int {
	if s.every {
		return maxSetKeys
	}
	return len(s.list)
}

func (s *KeySet) addKeysOf(rec *record) {
	for i := range rec.parts {
		s.add(rec.parts[i].key)
	}
}

func (s *KeySet) add(key string) {
	switch hash := xxh3.HashString128(key); {
	case s.every || s.has[hash]:
	case len(s.list) == maxSetKeys:
		*s = KeySet{every: true}
	default:
		if s.has == nil {
			s.has = map[xxh3.Uint128]bool{}
		}
		key = strings.Clone(key) // it would keep a whole record in memory
		s.list, s.has[hash] = append(s.list, key), true
	}
}

// sharedKeys is a KeySet that a replay shares with its forks.
type sharedKeys struct {
	mu  sync.Mutex
	set KeySet
}

func (s *sharedKeys) addKeysOf(rec *record) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.set.addKeysOf(rec)
}

// soFar copies nothing.
func (s *sharedKeys) soFar() KeySet {
	s.mu.Lock()
	defer s.mu.Unlock()
	return KeySet{list: slices.Clip(s.set.list), every: s.set.every}
}
