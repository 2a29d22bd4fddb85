package oldlist

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/protocol/aside"
	"github.com/tidewater-freight/tideline/internal/storage/backup"
)

// A restore has no node to name segments, so it only puts an old backup's parts in the folder.

// part is some values of an edition, or else the word of whose they are, which comes after the last of them.
type part struct {
	ID       string    `json:"id"`
	Values   []value   `json:"values,omitempty"`
	Progress *progress `json:"progress,omitempty"`
}

// maxPartBytes bounds a part once it is uncompressed.
const maxPartBytes = 8 << 20

var decompressor = sync.OnceValue(func() *zstd.Decoder {
	d, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxPartBytes)) // the options are valid
	return d
})

func unpack(packed []byte) (p part, err error) {
	text, err := decompressor().DecodeAll(packed, nil)
	if err == nil {
		err = json.Unmarshal(text, &p)
	}
	return p, err
}

// IsPart reports whether a part of a backup's lists has the old form, which is a frame of Zstandard.
func IsPart(body []byte) bool { return bytes.HasPrefix(body, []byte("\x28\xb5\x2f\xfd")) }

// SavePart durably keeps a backup's n'th part for [Carry].
func SavePart(disk vfs.FS, n int, body []byte) error {
	if _, err := unpack(body); err != nil {
		return fmt.Errorf("%w: %w", backup.ErrDamaged, err)
	}
	if err := disk.MkdirAll(partsDir); err != nil {
		return err
	}
	return vfs.Replace(disk, fmt.Sprintf("%s/%010d", partsDir, n), body)
}

func (c *carrier) readParts(dir string) error {
	entries, err := os.ReadDir(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	keepers, err := c.Settings(keepersGroup)
	if err != nil {
		return err
	}
	// Values with no word after them come from a holder that broke off, and another's follow if there were any.
	known := map[string]progress{}
	for _, e := range slices.Backward(entries) {
		body, err := os.ReadFile(filepath.Join(dir, e.Name()))
		if err != nil {
			return err
		}
		p, err := unpack(body)
		if err != nil {
			return fmt.Errorf("%s is %w: %w", filepath.Join(dir, e.Name()), vfs.ErrDamaged, err)
		}
		if p.Progress != nil {
			known[p.ID] = *p.Progress
			l := c.listOf(p.Progress.Owner)
			l.editions = append(l.editions, aside.Edition{ID: p.ID, Serial: p.Progress.Kept})
			// Another depot's list is as a keeper's copy would be, if the swarm has had one that goes as far.
			wasCopied := p.Progress.Owner != c.Name && copiedUpTo(keepers, p.Progress.Owner, p.ID) >= max(p.Progress.Kept, 1)
			l.uncopied, l.wasOwn = l.uncopied || !wasCopied, l.wasOwn || p.Progress.WasOwn
		}
		for i := 0; i < len(p.Values) && known[p.ID].Owner != ""; i++ {
			if err := c.listOf(known[p.ID].Owner).take(&p.Values[i], known[p.ID].keep(0)); err != nil {
				return err
			}
		}
	}
	return nil
}
