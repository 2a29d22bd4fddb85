package bundle

import (
	"maps"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// Lend returns a shard's encoded slices of the bundles that end at some clocks, as far as it has them and can read them.
func (in *Inbox) Lend(keys Keys, bundles []clock.Vector) (encoded []string) {
	all, files := *in.kept.Load(), map[string][]string{}
	for _, upto := range bundles {
		i := slices.IndexFunc(all, func(k kept) bool { return k.Keys == keys && len(upto) > 0 && maps.Equal(k.Upto, upto) })
		if i < 0 {
			continue
		}
		k := all[i]
		if files[k.file] == nil {
			files[k.file], _ = in.read(k.file)
		}
		if k.position < len(files[k.file]) {
			encoded = append(encoded, files[k.file][k.position])
		}
	}
	return encoded
}
