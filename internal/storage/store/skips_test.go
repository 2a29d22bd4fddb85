package store_test

import (
	"bytes"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/backup"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// overtakeSlowWrite skips about a thousand numbers, and counts the changes that it has made.
func (d *depot) overtakeSlowWrite() (made uint64) {
	finish := d.startSlowWrite("wide")
	noError(d.t, d.increment("other"))
	noError(d.t, finish())
	return 2 + slowSteps
}

func TestALossCountsOnlyWritesThatWereMade(t *testing.T) {
	const notes = 200
	t.Run("the slow write is stranded", func(t *testing.T) {
		inBubble(t, func(t *testing.T) {
			d := newDepot(t, 1)
			d.putNotes(0, notes)
			made := d.overtakeSlowWrite()
			d.zeroBlockOf(d.lastFile("log/"), notes/2)
			d.zeroBlockOf(d.lastFile(".mirror"), notes/2)
			d.crash()
			if loss := d.onlyLoss(); loss.Lost+loss.Stranded != notes+made-uint64(loss.Held-1) {
				t.Errorf("%d writes were made, and the loss is %+v", notes+made, loss)
			}
		})
	})
	t.Run("the slow write is lost", func(t *testing.T) {
		inBubble(t, func(t *testing.T) {
			d := newDepot(t, 1)
			made := d.overtakeSlowWrite()
			noError(t, d.disk.Remove(d.lastFile("log/")))
			noError(t, d.disk.Remove(d.lastFile(".mirror")))
			noError(t, d.disk.SyncDir("log"))
			noError(t, d.disk.SyncDir("ledger"))
			for range 2 {
				d.crash()
				if loss := d.onlyLoss(); loss.Lost != made || loss.Stranded != 0 {
					t.Errorf("%d writes were made, and the loss is %+v", made, loss)
				}
			}
		})
	})
}

func TestSkippedNumbersAreNotCountedHereOrAtAPeerOrInABackup(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		d, peer := newDepot(t, 1), newDepot(t, 2, func(cfg *store.Config) { cfg.Writer = 50 })
		made := 1 + d.overtakeSlowWrite() // with the writer's introduction
		writer := d.Writer()
		last := d.Seq(writer)
		noError(t, peer.Apply(d.TakeOwn()))
		noError(t, peer.Sync())
		for _, at := range []*depot{d, peer} {
			for range 3 {
				if count := at.CountChanges(writer, 0, last); count != made {
					t.Errorf("%d changes were made, and %d are counted", made, count)
				}
				at.crash()
			}
			v, err := at.View()
			noError(t, err)
			var file bytes.Buffer
			w, err := backup.Begin(t.Context(), &file, v, nil)
			v.Close()
			noError(t, err)
			noError(t, w.End())
			if summary, err := backup.Check(&file); err != nil || summary.Changes != made {
				t.Errorf("%d changes were made, and a backup has %+v, %v", made, summary, err)
			}
		}

		noError(t, d.compact())
		d.crash()
		if count := d.CountChanges(writer, 0, last); count != made {
			t.Errorf("%d changes were made, and %d are counted after an epoch", made, count)
		}
		v, err := d.View()
		noError(t, err)
		defer v.Close()
		const prefix = crdt.SystemPrefix + "skipped/"
		if c := v.Snapshot.Cursor(); c.Seek(prefix) && strings.HasPrefix(c.Key(), prefix) {
			t.Errorf("the snapshot keeps %q", c.Key())
		}
	})
}
