package extract

import (
	"context"
	"errors"
	"io/fs"

	"github.com/tidewater-freight/tideline/internal/base/vfs"
)

// Inspect reads what a stopped partial leaf has been told of other depots' changes. Any other node has none.
func Inspect(ctx context.Context, disk vfs.FS) error {
	h := Holder{disk: vfs.ReadOnly(disk)}
	numbers, damage := h.layerNumbers()
	for _, number := range numbers {
		if _, _, err := readHead(h.disk, number); errors.Is(err, fs.ErrNotExist) {
			continue // a refill that was cut short
		}
		l, err := openLayer(h.disk, number, Sizes{}.withDefaults())
		if err == nil {
			err = l.changes.Verify(ctx)
			l.close()
		}
		damage = errors.Join(damage, err)
	}
	return damage
}
