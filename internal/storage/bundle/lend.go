package bundle

import "slices"

// Lend returns a shard's encoded slices of some bundles, as far as it has them and can read them.
func (in *Inbox) Lend(keys Keys, bundles []ID) (encoded []string) {
	all, files := *in.kept.Load(), map[string][]string{}
	for _, id := range bundles {
		i := slices.IndexFunc(all, func(k kept) bool { return k.Keys == keys && len(id.Upto) > 0 && id.Equal(k.ID) })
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
