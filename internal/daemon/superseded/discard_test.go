package superseded

import (
	"log/slog"
	"path/filepath"
	"testing"

	"github.com/tidewater-freight/tideline/internal/daemon/localdb"
)

func TestADiscardIsSynced(t *testing.T) {
	l, err := Open(Config{Name: "oslo", Dir: filepath.Join(t.TempDir(), "list"), HasRoom: func() error { return nil }, Log: slog.Default()})
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	v := lostBy("a-1", 1)
	if err := l.Add([]Value{v}); err != nil {
		t.Fatal(err)
	}
	lastSync := func() (mark string) { // only a commit that is synced moves the database's mark
		_ = l.db.Each(l.db, localdb.WithPrefix("c"), func(key, _ []byte) bool {
			mark = string(key)
			return true
		})
		return mark
	}
	before := lastSync()
	if err := l.discard(ownPrefix, v.place()); err != nil || lastSync() == before {
		t.Errorf("a power cut would undo the discard: %v", err)
	}
}
