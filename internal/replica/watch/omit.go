package watch

import (
	"iter"
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/internal/crdt"
)

// omission is a place in the ring from which changes were left out, unless they were under some prefixes.
type omission struct {
	at     position
	except []string
}

const (
	// maxOmissions are told apart. Older ones count as having left everything out.
	maxOmissions = 64
	// maxLookups is how many prefixes cost about as much to look up as all of a change's keys.
	maxLookups = 256
)

// PublishWatched is [Hub.PublishFields] for changes to so many keys that they are costly to find. It
// is given an entry for each of their fields, and asks only for the keys that some watcher wants now. A watch
// of other keys that later resumes from before these changes is reset. The changes must set no deadlines.
func (h *Hub) PublishWatched(fields []crdt.Entry, under func(prefix string) iter.Seq2[crdt.Doc, error]) {
	if len(fields) == 0 || !h.Watched() {
		return
	}
	var failure error
	for _, prefix := range h.omitUnwatched(FieldsOfAll(fields)) {
		var keys []string
		var changed []Fields
		flush := func() { // the lock must not be held while the disk is read
			h.PublishFields(func(yield func(string, Fields) bool) {
				for i := 0; i < len(keys) && yield(keys[i], changed[i]); {
					i++
				}
			})
			keys, changed = keys[:0], changed[:0]
		}
		for doc, err := range under(prefix) {
			if failure = err; err != nil {
				break
			}
			if keys, changed = append(keys, doc.Key), append(changed, FieldsOfAll(doc.Entries)); len(keys) == keysPerLock {
				flush()
			}
		}
		if flush(); failure != nil {
			h.Reset()
			return
		}
	}
}

// omitUnwatched notes an omission, and returns the prefixes that it spares.
func (h *Hub) omitUnwatched(fields Fields) (prefixes []string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	var all []string
	h.watchers.each(func(w *Watcher) {
		if w.fields&fields != 0 {
			all = append(all, w.prefix)
		}
	})
	slices.Sort(all)
	for _, prefix := range all {
		if len(prefixes) == 0 || !strings.HasPrefix(prefix, prefixes[len(prefixes)-1]) {
			prefixes = append(prefixes, prefix)
		}
	}
	if len(prefixes) > maxLookups {
		prefixes = []string{""}
	}
	if n := len(h.omissions); n > 0 && slices.Equal(h.omissions[n-1].except, prefixes) {
		h.omissions = h.omissions[:n-1]
	} else if n == maxOmissions {
		h.omissions = slices.Delete(h.omissions, 0, 1)
		h.omissions[0].except = nil
	}
	h.omissions = append(h.omissions, omission{h.ring.head, prefixes})
	h.ring.append("", 0) // which no watcher hears of. It tells later ids from earlier ones
	return prefixes
}

// hasOmitted reports whether the ring may lack some keys under a prefix, from a position on. It needs h.mu.
func (h *Hub) hasOmitted(prefix string, from position) bool {
	covers := func(spared string) bool { return strings.HasPrefix(prefix, spared) }
	return slices.ContainsFunc(h.omissions, func(o omission) bool { return from <= o.at && !slices.ContainsFunc(o.except, covers) })
}
