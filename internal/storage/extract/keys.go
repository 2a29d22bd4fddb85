package extract

import (
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/share"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/internal/storage/view"
	"github.com/tidewater-freight/tideline/internal/storage/zone"
)

// keys is a share, with those of the swarm's own documents that go with it.
type keys struct {
	share.Share
	// stored has every key of those, and also the other grants of any zone that the share has part of.
	stored share.Prefixes
}

// isLean reports whether an epoch's extracts know only some writers: see meeting.go.
func isLean(m *snapshot.Manifest) bool { return m != nil && !m.Format.Before(epoch.Format11) }

// in leaves out the writers' introductions, if the extracts of an epoch have none.
func (k *keys) in(m *snapshot.Manifest) *keys {
	if !isLean(m) {
		return k
	}
	return &keys{k.Share, slices.DeleteFunc(slices.Clone(k.stored), view.IsIntroduction)}
}

func keysOf(s share.Share) keys {
	if !s.IsPartial() {
		return keys{} // that of a leaf with no extract
	}
	// These four name only depots, writers, changes and hashes.
	all := append([]string{view.RosterPrefix, view.IntroductionPrefix, crdt.GivenUpPrefix, store.ListedPrefix}, s.Read...)
	for _, prefix := range s.Read {
		if s.Files && !strings.Contains(prefix, view.FileSeparator) {
			all = append(all, view.FilePrefix+prefix, view.FilePrefix+view.SegmentMark+prefix, view.ErasedPrefix+prefix)
		}
		if names, _, some := zonesUnder(prefix); some {
			all = append(all, zone.RecordPrefix+names, zone.GrantPrefix+names)
		}
	}
	for _, prefix := range s.Write {
		if names, whole, _ := zonesUnder(prefix); whole { // so the leaf may be their home
			all = append(all, zone.LapsingPrefix+api.HomePrefix+names, zone.ReceiptsPrefix+names)
		}
	}
	return keys{s, share.PrefixesOf(all...)}
}

// withFiles is the same share, with or without its files' descriptions. Release 0.4.0 knows of none, at
// either end of a link, so an upstream adds them only in format 11, and for a leaf that is upgraded.
func (k *keys) withFiles(files bool) keys {
	s := k.Share
	s.Files = files
	return keysOf(s)
}

// zonesUnder returns how the names of the zones that a prefix meets must start, taking each with its slash.
func zonesUnder(prefix string) (names string, whole, some bool) {
	if strings.HasPrefix(api.HomePrefix, prefix) {
		return "", true, true
	}
	rest, some := strings.CutPrefix(prefix, api.HomePrefix)
	_, within, _ := strings.Cut(rest, "/")
	return rest[:len(rest)-len(within)], some && within == "", some
}

func (k *keys) has(key string) bool {
	client, isGrant := zone.ClientKey(key)
	return k.stored.Has(key) && (!isGrant || k.Read.Has(client))
}

// endOf is the first key past those with one of the stored prefixes. None of them ends in the byte 0xff.
func endOf(prefix string) string {
	end := []byte(prefix)
	end[len(end)-1]++
	return string(end)
}

// checkWrite refuses a key that the leaf may not write. It takes no account of a writer's own bookkeeping.
func (k *keys) checkWrite(key string) error {
	if key < crdt.SystemPrefix {
		return k.CheckWrite(key)
	}
	if name, isFile := strings.CutPrefix(key, view.FilePrefix); isFile {
		return k.CheckWrite(view.FileKey(name))
	}
	for _, prefix := range []string{zone.RecordPrefix, zone.GrantPrefix, zone.LapsingPrefix + api.HomePrefix, zone.ReceiptsPrefix} {
		if rest, isHomes := strings.CutPrefix(key, prefix); isHomes {
			name, _, _ := strings.Cut(rest, "/")
			return k.CheckWrite(api.ZonePrefix(name))
		}
	}
	if strings.HasPrefix(key, store.ListedPrefix) {
		return nil
	}
	return store.ErrSwarmWide
}
