package superseded

import (
	"context"
	"errors"
	"fmt"

	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/daemon/localdb"
)

// Inspect reads both files of a stopped node's list, and changes nothing.
func Inspect(ctx context.Context, dir string) error {
	second := spool(dir + spoolSuffix)
	if localdb.Made(dir) != localdb.Exists(string(second)) {
		return fmt.Errorf("one of %s and %s is missing, so the list is %w", dir, second, vfs.ErrDamaged)
	}
	return errors.Join(localdb.Inspect(ctx, localdb.Config{Dir: dir, Version: formatVersion}, second.verifyLength), second.verify())
}

// verifyLength finds a file that has been cut short. No crash does that, since a line is durable before the database counts it.
func (s spool) verifyLength(db *localdb.DB) error {
	state, err := readState(db)
	if err != nil {
		return err
	}
	var text []byte
	_, err = s.each(func(stored []byte) error {
		text = stored
		return nil
	})
	if last, _ := decodeRecord(text); err == nil && last.Serial < state.Spooled {
		return fmt.Errorf("%s lacks its last lines, so it is %w", s, vfs.ErrDamaged)
	}
	return err
}

// verify reads the file from the disk. Part of a line at its end is no damage: a crash leaves that.
func (s spool) verify() error {
	localdb.Evict(string(s))
	found, err := s.each(func([]byte) error { return nil })
	if err == nil && !found.sound {
		return fmt.Errorf("%s has bad lines, so it is %w", s, vfs.ErrDamaged)
	}
	return err
}

// verify looks for rot in either file, and mends it while the other is still sound.
func (l *List) verify(ctx context.Context) error {
	_ = l.read(func(db *localdb.DB) error { // what it finds is the database's failure, which mend acts on
		if err := l.spool().verify(); errors.Is(err, vfs.ErrDamaged) {
			return db.Fail(errors.New("the spool must be written again"))
		}
		return db.Verify(ctx)
	})
	return l.mend()
}
