package store_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

type keptLapses []string

func (k *keptLapses) Wants(string) bool { return true }

func (k *keptLapses) KeepReleased(depot, key string, doc crdt.Released) error {
	*k = append(*k, depot+" "+key+" "+doc.Doc)
	return nil
}

func (k *keptLapses) KeepBeaten(depot string, v store.Superseded) error {
	*k = append(*k, fmt.Sprint(depot, " ", v.Key, v.Path.Pointer(), "=", v.Value))
	return nil
}

func (k *keptLapses) Keep(depot, key string, l crdt.Lapsed) error {
	*k = append(*k, fmt.Sprint(depot, " ", key, " ", string(l.Doc)))
	return nil
}

// The long value is in the snapshot's cold part by then. What is handed out must change no hash, in either format.
func TestAFoldHandsOutWhatLapsesWithItsLongValues(t *testing.T) {
	for _, format := range []epoch.Format{epoch.Format8, epoch.Format9, epoch.Format10, epoch.Format11} {
		d := newDepot(t, 1, func(cfg *store.Config) { cfg.Format = format })
		doc := `{"note":"` + strings.Repeat("long ", 1000) + `","ship":"Ada"}`
		_, err := d.Write([]api.Edit{{Op: api.Put, Key: "hold", Doc: []byte(doc), TTL: "1h"}}, "")
		noError(t, err)
		noError(t, d.compact())

		parent, m := d.Epoch()
		plan := epoch.Plan{Cut: d.Clock(), Voters: m.Voters, Time: d.cfg.Wall().Add(2 * time.Hour).UnixMilli()}
		var kept keptLapses
		keeping, err := d.FoldKeeping(t.Context(), parent, plan, &kept)
		noError(t, err)
		if want := []string{d.cfg.Name + " hold " + doc}; !slices.Equal(kept, want) {
			t.Errorf("format %d hands out %.200q", format, kept)
		}
		if plain, err := d.Fold(t.Context(), parent, plan); err != nil || plain != keeping {
			t.Errorf("format %d folds %s, and otherwise %s (%v)", format, keeping, plain, err)
		}
	}
}
