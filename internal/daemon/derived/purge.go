package derived

import (
	"time"

	"github.com/syndtr/goleveldb/leveldb"
	"github.com/syndtr/goleveldb/leveldb/util"
)

// An index's keys hold documents' values, and LevelDB keeps a deleted key until it happens to
// merge the file that has it. So all its files are merged once in each purgeEvery of the database's age.
const purgeEvery = 20 * time.Hour

// purgeIfDue is for [Tables.Run].
func (t *Tables) purgeIfDue() error {
	purged := false
	err := t.use(func(open *tables) error {
		turn := open.age.Load() / int64(purgeEvery/ageStep)
		if turn == open.purgedIn || open.db.hasRoom() != nil {
			return nil
		}
		open.purgedIn, purged = turn, true
		// A merge leaves out the files that nothing newer overlaps. These two keys span them all.
		var b leveldb.Batch
		b.Delete([]byte{0})
		b.Delete([]byte{0xff})
		if err := open.db.Commit(&b); err != nil {
			return err
		}
		return open.db.Fail(open.db.CompactRange(util.Range{}))
	})
	if purged && err == nil {
		t.close() // its list of files names the first and last keys of old ones too, until the next opening
	}
	return err
}
