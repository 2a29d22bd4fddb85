package history

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"
	"strconv"
	"strings"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/rule"
	"github.com/tidewater-freight/tideline/internal/replica/files"
	"github.com/tidewater-freight/tideline/internal/replica/front"
	"github.com/tidewater-freight/tideline/internal/replica/rules"
	"github.com/tidewater-freight/tideline/internal/storage/record"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// Book is one node's access to the histories. It is safe for concurrent use.
type Book struct {
	Front *front.Front
	Store *store.Store
	Files *files.Book
}

var errOldFormat = api.Errorf(api.CodeConflict, "a history can be declared only once every depot has been upgraded, and this node has an epoch in format 11")

// Put declares a history for the whole swarm, or changes the one of that name. To declare it as it is changes nothing.
func (b Book) Put(ctx context.Context, name string, spec api.HistorySpec) error {
	if err := rule.ValidateHistory(name, spec); err != nil {
		return err
	}
	return b.Front.ChangeSettings(ctx, rules.Settings, func(settings map[string]string) (map[string]*string, error) {
		text, _ := json.Marshal(settings) // strings always encode
		all := rule.ParseSet(string(text)).Histories
		i := slices.IndexFunc(all, func(h rule.History) bool { return h.Name == name })
		switch _, manifest := b.Store.Epoch(); {
		case manifest.Format.Before(epoch.Format11):
			return nil, errOldFormat
		case i >= 0 && all[i].HistorySpec == spec:
			return nil, nil
		case i < 0 && len(all) >= api.MaxHistories:
			return nil, api.Errorf(api.CodeConflict, "a swarm has at most %d histories", api.MaxHistories)
		}
		declared := rule.History{HistorySpec: spec, ID: rules.Book{Store: b.Store}.NewID()}
		return map[string]*string{rule.HistoryPrefix + name: new(declared.Text()), rule.HistoryPrefix: new("{}")}, nil
	})
}

// Delete ends the recording. The records that there are last as long as they would have.
func (b Book) Delete(ctx context.Context, name string) error {
	return b.Front.ChangeSettings(ctx, rules.Settings, func(settings map[string]string) (map[string]*string, error) {
		if _, ok := settings[rule.HistoryPrefix+name]; !ok || name == "" {
			return nil, ErrNoSuch(name)
		}
		return map[string]*string{rule.HistoryPrefix + name: nil}, nil
	})
}

// ErrNoSuch is the answer about a history that this node does not have.
func ErrNoSuch(name string) error {
	return api.Errorf(api.CodeNotFound, "no history is named %.100q", name)
}

// List returns the histories by name, each with the sites that have not reported it.
func (b Book) List(ctx context.Context) (list api.Histories, err error) {
	leave, err := b.Front.AwaitPageTurn(ctx)
	if err != nil {
		return list, err
	}
	defer leave()
	list.View, err = b.Front.Read(func(v *view.View) error {
		set, err := b.Store.Rules()
		if err != nil {
			return err
		}
		reports, sites, err := readReports(ctx, v)
		list.Histories = []api.DeclaredHistory{}
		for _, h := range set.Histories {
			declared := api.DeclaredHistory{Name: h.Name, HistorySpec: h.HistorySpec}
			if !b.Store.IsPartial() { // which is sent no reports
				declared.WaitingFor = slices.DeleteFunc(append([]string{}, sites...), func(site string) bool { return reports[site].from[h.ID] != 0 })
			}
			list.Histories = append(list.Histories, declared)
		}
		return err
	})
	for i := range list.Histories {
		list.Histories[i].View = list.View
	}
	return list, err
}

// Erase takes all of a key's records until now, wherever they are, and those of some changes whose clocks may have been ahead.
func (b Book) Erase(ctx context.Context, key string, ahead clock.Vector) (api.Receipt, error) {
	var earlier []view.Erasure
	_, err := b.Front.Read(func(v *view.View) (err error) {
		earlier, err = v.Erasures(key)
		return err
	})
	if err = cmp.Or(store.CheckKey(key), err, store.GuardOf(ctx).Check()); err != nil {
		return api.Receipt{}, err
	}
	by := record.AuthorOf(ctx)
	e := view.Erasure{Time: max(b.now(), view.LastErasure(earlier)+1), Ahead: ahead, Node: b.Files.Node, Token: by.Token, Actor: by.Actor}
	text, _ := json.Marshal(e) // strings and numbers always encode
	patch, _ := json.Marshal(map[string]string{strconv.FormatInt(e.Time, 10) + " " + e.Node: string(text)})
	r, err := b.Front.Commit(func() (store.Receipt, error) { return b.Store.WriteSystem(view.ErasedPrefix+key, patch) })
	r.Version = ""
	return r, err
}

func (b Book) now() int64 { return b.Files.TimeOfDay().UnixMilli() }

// isErased goes by its key's erasures.
func isErased(r *record.Record, erasures []view.Erasure) bool {
	return slices.ContainsFunc(erasures, func(e view.Erasure) bool {
		return e.Time > r.Follows && (r.Time <= e.Time || e.Ahead.Covers(r.Edit))
	})
}

// about returns the histories that a key is under.
func about(set *rule.Set, key string) []rule.History {
	return slices.DeleteFunc(slices.Clone(set.Histories), func(h rule.History) bool { return !strings.HasPrefix(key, h.Prefix) })
}
