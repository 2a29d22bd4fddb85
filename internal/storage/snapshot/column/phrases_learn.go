package column

import (
	"cmp"
	"context"
	"slices"
)

const (
	// pairsToJoin is how often two phrases must meet in order to become one.
	pairsToJoin = 5
	// matchesPerCheck is about a millisecond of work.
	matchesPerCheck = 8192
)

// ExtendPhrases returns a list that starts with the given one, and suits a sample
// of text. Positions never change, so what was stored with the old list can be
// read with the new. Equal arguments give equal lists, on every build.
//
// It adds nothing if the list already does well on the sample, or if more phrases
// would not halve what the sample takes, counting their own size. So the list grows
// only when a swarm's documents become a different kind of text.
func ExtendPhrases(ctx context.Context, list []string, sample string) ([]string, error) {
	before, known := len(sample), list
	if len(list) == 0 {
		for c := range 256 {
			known = append(known, string([]byte{byte(c)}))
		}
	}
	t := newTrie(known, MaxPhrases)
	if len(list) > 0 {
		before = min(before, len(newMatcher(t).appendCodes(nil, sample)))
	}
	if IsGood(before, len(sample)) {
		return list, nil
	}
	if err := t.learn(ctx, sample); err != nil {
		return nil, err
	}
	added := t.rank(sample, len(list))
	longer := slices.Concat(list, added)
	after := len(newMatcher(newTrie(longer, len(longer))).appendCodes(nil, sample))
	for _, phrase := range added {
		after += 1 + len(phrase) // every later manifest will carry it
	}
	if after > before/2 {
		return list, ctx.Err()
	}
	return longer, ctx.Err()
}

// learn reads the sample as the longest phrases known so far, and makes one phrase
// of any two that keep meeting. Many are soon outgrown.
func (t *trie) learn(ctx context.Context, sample string) error {
	meetings := make(map[uint64]uint8, len(sample)/8)
	previous := int32(noPhrase)
	for matches := 0; sample != "" && len(t.phrases) < MaxPhrases; matches++ {
		phrase, size := t.match(sample)
		if previous != noPhrase && len(t.phrases[previous])+size <= maxPhraseBytes {
			pair := uint64(previous)<<32 | uint64(phrase)
			meetings[pair]++
			if meetings[pair] == pairsToJoin {
				phrase = t.add(t.phrases[previous] + sample[:size])
			}
		}
		sample, previous = sample[size:], phrase
		if matches%matchesPerCheck == 0 && ctx.Err() != nil {
			return ctx.Err()
		}
	}
	return nil
}

// rank lists the phrases from position first on that the sample needs, those used
// most first. It keeps every single byte.
func (t *trie) rank(sample string, first int) []string {
	uses := make([]int, len(t.phrases))
	for sample != "" {
		phrase, size := t.match(sample)
		uses[phrase]++
		sample = sample[size:]
	}
	var kept []int
	for i := first; i < len(t.phrases); i++ {
		if uses[i] > 1 || len(t.phrases[i]) == 1 {
			kept = append(kept, i)
		}
	}
	slices.SortFunc(kept, func(i, j int) int { return cmp.Or(cmp.Compare(uses[j], uses[i]), cmp.Compare(i, j)) })
	phrases := make([]string, len(kept))
	for n, i := range kept {
		phrases[n] = t.phrases[i]
	}
	return phrases
}
