package localdb

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/syndtr/goleveldb/leveldb/opt"

	"github.com/tidewater-freight/tideline/internal/base/vfs"
)

// refusedFile names the file that the disk would not open or read, if that is the error.
// A write that fails says nothing of what is stored.
func refusedFile(err error) string {
	failed, ok := errors.AsType[*fs.PathError](err)
	if ok && (failed.Op == "read" || failed.Op == "open") && vfs.Refused(failed.Err) {
		return failed.Path
	}
	return ""
}

// IsLasting is [IsDamage], except that it gives a file which the disk has refused another try.
// Ask it before throwing anything away.
func IsLasting(err error) bool {
	name := refusedFile(err)
	if name == "" {
		return IsDamage(err)
	}
	_, err = os.ReadFile(name)
	return vfs.Refused(err)
}

// Pages reads a file from front to back, with zeros for each page that the disk refuses.
type Pages struct {
	// Refused means that there has been such a page, or that the file would not open.
	Refused bool

	file     *os.File
	at, size int64
	ready    bytes.Reader
}

// OpenPages takes a file that the disk refuses to open for an empty one.
func OpenPages(name string) (*Pages, error) {
	file, err := os.Open(name)
	if vfs.Refused(err) {
		return &Pages{Refused: true}, nil
	} else if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &Pages{file: file, size: info.Size()}, nil
}

// Read implements [io.Reader].
func (p *Pages) Read(b []byte) (int, error) {
	const stretchBytes = 1 << 20
	if n := min(stretchBytes, p.size-p.at); p.ready.Len() == 0 && n > 0 {
		stretch, refused, err := vfs.ReadPages(io.NewSectionReader(p.file, p.at, n), n)
		if err != nil {
			return 0, err
		}
		p.at, p.Refused = p.at+n, p.Refused || refused
		p.ready.Reset(stretch)
	}
	return p.ready.Read(b)
}

// Close lets go of the file.
func (p *Pages) Close() {
	_ = p.file.Close() // it was only read, and may be nil
}

func readFile(name string) ([]byte, error) {
	file, err := OpenPages(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

// Verify reads every table from the disk, and not from the kernel's cache. Damage is the database's failure.
func (db *DB) Verify(ctx context.Context) error {
	files, _ := os.ReadDir(db.dir) // if this fails, the cache is still worth checking
	for _, file := range files {
		Evict(filepath.Join(db.dir, file.Name()))
	}
	it := db.NewIterator(nil, &opt.ReadOptions{DontFillCache: true})
	defer it.Release()
	for it.Next() && ctx.Err() == nil {
	}
	return db.Fail(it.Error())
}

// Evict makes later reads of a file show what the disk holds, as far as it can.
func Evict(name string) {
	if file, err := os.Open(name); err == nil {
		_ = errors.Join(vfs.Evict(file), file.Close())
	}
}

// Inspect verifies a database that is not open, and changes nothing. If it is sound, its owner's checks follow.
func Inspect(ctx context.Context, cfg Config, checks ...func(*DB) error) error {
	if !Made(cfg.Dir) {
		if tables, _ := fs.Glob(os.DirFS(cfg.Dir), "*.l[do][bg]"); len(tables) > 0 {
			return asDamage(errors.New(cfg.Dir + " has lost its list of tables"))
		}
		return nil
	}
	spare := OpenSpare(cfg.Dir)
	db, err := spare.Fork(cfg)
	if err == nil {
		defer db.Close()
		err = db.Verify(ctx)
	}
	for i := 0; i < len(checks) && err == nil; i++ {
		err = checks[i](db)
	}
	if err == nil && spare.damaged {
		return asDamage(errors.New(spare.path + " has bad bytes"))
	}
	if IsDamage(err) {
		return asDamage(err)
	}
	return err
}

func asDamage(err error) error { return fmt.Errorf("%w, so it is %w", err, vfs.ErrDamaged) }
