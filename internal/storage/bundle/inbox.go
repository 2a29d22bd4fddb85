package bundle

import (
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// Inbox has the slices that a node has been handed, until it leaves the epoch on which it took them.
// One that proves damaged is forgotten. It is safe for concurrent use.
type Inbox struct {
	fs    vfs.FS
	dir   string
	epoch func() uint64

	disk sync.Mutex             // held to change the files, or kept
	kept atomic.Pointer[[]kept] // replaced, and never changed in place
}

// kept is a slice without its pieces, and where to find those.
type kept struct {
	Slice
	file     string
	position int
}

// Open reads a folder, which need not exist. Epoch gives the number of the node's present one.
func Open(disk vfs.FS, dir string, epoch func() uint64) (*Inbox, error) {
	in := &Inbox{fs: disk, dir: dir, epoch: epoch}
	names, err := disk.List(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("list the slices: %w", err)
	}
	var all []kept
	for _, name := range names {
		file := path.Join(dir, name)
		encoded, _ := in.load(file)
		found, _ := describe(file, encoded)
		if len(found) == 0 {
			found = []kept{{file: file}} // which has no changes, and is deleted in its turn
		}
		all = append(all, found...)
	}
	in.kept.Store(&all)
	return in, nil
}

func (in *Inbox) load(file string) (encoded []string, err error) {
	body, err := vfs.Load(in.fs, file, version)
	for r := wire.NewReader(string(body)); r.Len() > 0; {
		encoded = append(encoded, r.Text())
	}
	return encoded, err
}

func describe(file string, encoded []string) (found []kept, err error) {
	for i := range encoded {
		s, err := Read(encoded[i])
		if err != nil {
			return nil, err
		}
		s.pieces, s.Keys = nil, Keys{strings.Clone(s.Keys.From), strings.Clone(s.Keys.To)}
		found = append(found, kept{s, file, i})
	}
	return found, nil
}

// prefix starts the names of the files that were made on the present epoch.
func (in *Inbox) prefix() string { return fmt.Sprintf("%s/%d-", in.dir, in.epoch()) }

// Keep makes some encoded slices durable, in one file. If any is malformed it keeps none.
func (in *Inbox) Keep(encoded ...string) error {
	var body []byte
	for _, one := range encoded {
		body = wire.AppendString(body, one)
	}
	file := fmt.Sprintf("%s%016x", in.prefix(), xxh3.Hash(body))
	found, err := describe(file, encoded)
	if len(found) == 0 {
		return err
	}
	in.disk.Lock()
	defer in.disk.Unlock()
	if err = in.fs.MkdirAll(in.dir); err == nil {
		err = vfs.Save(in.fs, file, version, body)
	}
	if err != nil {
		return fmt.Errorf("keep %d slices: %w", len(found), err)
	}
	in.replace(file, found)
	return nil
}

// replace says what a file has. It needs disk.
func (in *Inbox) replace(file string, with []kept) {
	all := append(slices.DeleteFunc(slices.Clone(*in.kept.Load()), func(k kept) bool { return k.file == file }), with...)
	in.kept.Store(&all)
}

// Tidy deletes the slices that were taken on other epochs. If there are none, it does no I/O.
func (in *Inbox) Tidy() error {
	in.disk.Lock()
	defer in.disk.Unlock()
	prefix := in.prefix()
	for _, k := range *in.kept.Load() {
		if k.position == 0 && !strings.HasPrefix(k.file, prefix) {
			if err := vfs.Discard(in.fs, k.file); err != nil {
				return fmt.Errorf("delete old slices: %w", err)
			}
			in.replace(k.file, nil)
		}
	}
	return nil
}

// Has reports whether it has a shard's slice of a bundle. It does no I/O, and waits for none.
func (in *Inbox) Has(keys Keys, id ID) bool {
	prefix := in.prefix()
	return slices.ContainsFunc(*in.kept.Load(), func(k kept) bool {
		return k.Keys == keys && len(id.Upto) > 0 && id.Equal(k.ID) && strings.HasPrefix(k.file, prefix)
	})
}

// read is load, but forgets the slices of a file that is damaged.
func (in *Inbox) read(file string) ([]string, error) {
	encoded, err := in.load(file)
	if errors.Is(err, vfs.ErrDamaged) || errors.Is(err, vfs.ErrVersion) || errors.Is(err, fs.ErrNotExist) {
		in.disk.Lock()
		defer in.disk.Unlock()
		in.replace(file, []kept{{file: file}})
	}
	return encoded, err
}

func (in *Inbox) slicesOf(bundles []ID) (found []kept) {
	all := *in.kept.Load()
	if bundles == nil {
		return all
	}
	for _, id := range bundles {
		for _, k := range all {
			if id.Equal(k.ID) {
				found = append(found, k)
			}
		}
	}
	return found
}

// Changes returns those of each writer that a slice for these keys brings from the parent's cut to exactly another.
// If bundles are given, it is the slice of the first of those that does, so that all folders use the same.
func (in *Inbox) Changes(keys Keys, parent, cut clock.Vector, bundles []ID) (*Changes, error) {
	c := &Changes{Rest: cut.Clone(), keys: keys, parent: parent, divided: clock.Vector{}}
	files := map[string][]string{}
	for _, k := range in.slicesOf(bundles) {
		var writers []clock.WriterID
		for _, last := range k.Upto.Dots() {
			if w := last.Writer; k.Keys == keys && k.After[w] <= parent[w] && parent[w] < last.Seq && last.Seq == c.Rest[w] {
				writers = append(writers, w)
				if delete(c.Rest, w); k.divided {
					c.divided.Raise(last)
				}
			}
		}
		if len(writers) == 0 {
			continue
		}
		if files[k.file] == nil {
			var err error
			if files[k.file], err = in.read(k.file); err != nil {
				return nil, err
			}
		}
		s, err := Read(files[k.file][k.position])
		if err != nil {
			return nil, err
		}
		c.pieces = append(c.pieces, slices.DeleteFunc(s.pieces, func(p piece) bool { return !slices.Contains(writers, p.writer) })...)
	}
	return c, nil
}
