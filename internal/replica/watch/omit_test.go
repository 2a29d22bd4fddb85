package watch

import (
	"io"
	"iter"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

var statusField = []crdt.Entry{{Path: crdt.Path("").Member("status"), Kind: crdt.Value}}

// publishWatched returns the prefixes that were looked up.
func publishWatched(h *Hub, failure error, keys ...string) (asked []string) {
	h.PublishWatched(statusField, func(prefix string) iter.Seq2[crdt.Doc, error] {
		asked = append(asked, prefix)
		return func(yield func(crdt.Doc, error) bool) {
			for _, key := range keys {
				if strings.HasPrefix(key, prefix) && !yield(crdt.Doc{Key: key, Entries: statusField}, failure) {
					return
				}
			}
		}
	})
	return asked
}

func TestOnlyWatchedKeysAreLookedUpAndNoWatchResumesOverTheOthers(t *testing.T) {
	h := NewHub()
	cranes, before := subscribe(t, h, "crane/", "", api.EventReady)
	subscribe(t, h, "crane/1", "", api.EventReady)
	if _, err := h.SubscribeToFields("", ^Field("status")); err != nil {
		t.Fatal(err)
	}
	for range 2 * maxOmissions {
		if asked := publishWatched(h, nil, "crane/1", "crane/2", "dock/1"); !slices.Equal(asked, []string{"crane/"}) {
			t.Fatalf("it looked up %q", asked)
		}
	}
	after := expect(t, cranes, api.EventChange, "crane/1", "crane/2")

	resumed, _ := subscribe(t, h, "crane/2", before.ID, api.EventReady)
	expect(t, resumed, api.EventChange, "crane/2")
	subscribe(t, h, "dock/", before.ID, api.EventReset)
	subscribe(t, h, "", before.ID, api.EventReset)
	subscribe(t, h, "dock/", after.ID, api.EventReady)

	publishWatched(h, io.ErrUnexpectedEOF, "crane/1")
	expect(t, cranes, api.EventReset)
}
