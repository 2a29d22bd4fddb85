package front

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"

	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// A setting is a named text that holds for the whole swarm, such as the declaration
// of an index. Each group of settings is one of the swarm's own documents, with a
// field for each name. So settings spread and merge as any write does, and two
// depots that set one name at once end up with one whole value, never a mixture.

// SettingsKey is the document of a group.
func SettingsKey(group string) string { return crdt.SystemPrefix + "settings/" + group }

// Settings returns a group's settings by name.
func (f *Front) Settings(group string) (settings map[string]string, err error) {
	_, err = f.Read(func(v *view.View) (err error) {
		settings, err = f.settingsIn(v, group)
		return err
	})
	return settings, err
}

func (f *Front) settingsIn(v *view.View, group string) (settings map[string]string, err error) {
	doc, err := v.Get(SettingsKey(group))
	if err != nil || doc.Doc == nil {
		return nil, err
	}
	if err := json.Unmarshal(doc.Doc, &settings); err != nil {
		return nil, fmt.Errorf("read the swarm's %s: %w", group, err)
	}
	if group == TokenSettings {
		maps.DeleteFunc(settings, func(hash, _ string) bool { _, revoked := f.revoked.Load(hash); return revoked })
		err = f.dropVoid(v, settings)
	}
	return settings, err
}

// ChangeSettings shows decide a group's settings, and durably writes those that it
// returns. A nil value removes a setting.
func (f *Front) ChangeSettings(ctx context.Context, group string, decide func(map[string]string) (map[string]*string, error)) error {
	if f.retired.Load() {
		return errRemoved()
	}
	f.amending.Lock()
	defer f.amending.Unlock()
	if err := cmp.Or(store.GuardOf(ctx).Check(), f.checkMayAmend()); err != nil { // a revocation may have had the lock first
		return err
	}
	settings, err := f.Settings(group)
	if err != nil {
		return err
	}
	changes, err := decide(settings)
	if err != nil || len(changes) == 0 {
		return err
	}
	if group == TokenSettings {
		for hash, description := range changes {
			changes[hash] = f.signed(description)
		}
	}
	patch, _ := json.Marshal(changes) // strings always encode
	_, err = f.store.WriteSystem(SettingsKey(group), patch)
	f.settingsChanges.Add(1)
	return Problem(err)
}

// SettingsChanges counts the writes of [Front.ChangeSettings], so that a cache can tell when it is out of date.
func (f *Front) SettingsChanges() uint64 { return f.settingsChanges.Load() }
