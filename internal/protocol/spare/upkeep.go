package spare

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/storage/segment"
)

// scrubBytes is how much of the shelf is read for rot in each round, of which there is one a minute by default.
const scrubBytes = 1 << 20

// upkeep is the care of the shelf.
type upkeep struct {
	tendAt       time.Time
	unnamedSince map[segment.ID]time.Time
	// checked is the last copy that was read for rot, and credit how many more bytes may be.
	checked segment.ID
	credit  int
}

// tendShelf deletes the copies that the catalog has let go, and the largest if the disk is short of room. It checks a few of the rest.
func (s *Spares) tendShelf(current bool) {
	now := s.host.Now()
	if now.Before(s.tendAt) {
		return
	}
	s.tendAt = now.Add(s.Patience)
	all := s.Shelf.List()
	if len(all) == 0 {
		return
	}
	var gone []segment.ID
	if current {
		gone = s.letGo(all)
	}
	due := s.dueForCheck(all)
	s.Run("look after the spare copies of superseded values", func(context.Context) (err error) {
		for _, id := range due {
			_, bad := s.Shelf.Read(id)
			err = errors.Join(err, bad)
		}
		for _, id := range gone {
			err = errors.Join(err, s.Shelf.Remove(id))
		}
		return errors.Join(err, s.makeRoom(all))
	}, nil)
}

// letGo returns the copies that have not been named for a while.
func (s *Spares) letGo(all []segment.ID) []segment.ID {
	now, since := s.host.Now(), map[segment.ID]time.Time{}
	for _, id := range all {
		since[id] = cmp.Or(s.unnamedSince[id], now)
	}
	for _, n := range s.named {
		delete(since, n.ID)
	}
	s.unnamedSince = since
	return slices.DeleteFunc(slices.Clone(all), func(id segment.ID) bool { return since[id].IsZero() || now.Sub(since[id]) < s.Linger })
}

func (s *Spares) dueForCheck(all []segment.ID) (due []segment.ID) {
	at, found := slices.BinarySearchFunc(all, s.checked, segment.ID.Compare)
	if found {
		at++
	}
	s.credit = min(s.credit, 0) + scrubBytes
	for i := 0; i < len(all) && s.credit > 0; i++ {
		s.checked = all[(at+i)%len(all)]
		if size := s.Shelf.Size(s.checked); size > 0 {
			due, s.credit = append(due, s.checked), s.credit-size
		}
	}
	return due
}

func (s *Spares) makeRoom(all []segment.ID) (err error) {
	excess := s.Shelf.Excess()
	if excess <= 0 {
		return nil
	}
	slices.SortStableFunc(all, func(a, b segment.ID) int { return cmp.Compare(s.Shelf.Size(b), s.Shelf.Size(a)) })
	for i := 0; i < len(all) && excess > 0; i++ {
		excess -= int64(s.Shelf.Size(all[i]))
		err = errors.Join(err, s.Shelf.Remove(all[i]))
	}
	return err
}
