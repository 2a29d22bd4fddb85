package oldlist

import (
	"context"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/protocol/aside"
	"github.com/tidewater-freight/tideline/internal/storage/segment"
)

// A notice tells the old release, which knows nothing of marks, that a value has been settled. An owner heeds
// those when it is back, and other depots leave them out of what they read from a copy.
// maxNoticeBytes bounds one owner's, as every depot stores them.
const maxNoticeBytes = 128 << 10

func noticeName(place segment.Place, change string) string {
	return fmt.Sprintf("%x %s", xxh3.HashString128(string(place)).Bytes(), change)
}

// isUpgrading reports whether any member still runs the old release.
func (p *Peers) isUpgrading(ctx context.Context) (bool, error) {
	members, err := p.Members(ctx)
	return slices.ContainsFunc(members, func(m api.Member) bool { return m.NewestFormat == int(epoch.Format8) && !m.Removed }), err
}

// Discard tells the old release of values that are about to be marked.
func (p *Peers) Discard(ctx context.Context, values []aside.Listed) error {
	if !slices.ContainsFunc(values, func(v aside.Listed) bool { return v.List.Reason == api.ReasonSuperseded }) {
		return nil
	}
	if upgrading, err := p.isUpgrading(ctx); !upgrading {
		return err
	}
	members, err := p.oldMembers(ctx)
	for i := 0; i < len(values) && err == nil; i++ {
		list := values[i].List
		inTouch, isOld := members[list.Owner]
		if inTouch {
			_, err = p.ask(ctx, list.Owner, request{Op: opDiscard, Place: []byte(values[i].Place)})
		}
		if !inTouch || err != nil {
			err = p.post(ctx, list, values[i:i+1], isOld)
		}
	}
	return err
}

// tellOfMarks is for this depot's values that were settled otherwise, as by a write over them.
func (p *Peers) tellOfMarks(ctx context.Context) error {
	if upgrading, err := p.isUpgrading(ctx); !upgrading || !p.Aside.Whole() {
		return err
	}
	values, marked, err := p.Aside.Untold(ctx, p.told)
	if err == nil && len(values) > 0 {
		err = p.post(ctx, listOf(p.Name), values, false)
	}
	if err == nil {
		p.told = marked
	}
	return err
}

// post adds none once an owner has as many notices as the swarm will carry. If that runs the old release,
// the marks then hold there from its upgrade on. If not, the old copies of its list are outdated.
func (p *Peers) post(ctx context.Context, list aside.List, values []aside.Listed, ownerIsOld bool) error {
	size := 0
	err := p.Front.ChangeSettings(ctx, noticesGroup(list.Owner), func(posted map[string]string) (map[string]*string, error) {
		for name, notice := range posted {
			size += len(name) + len(notice)
		}
		added := map[string]*string{}
		for _, v := range values {
			if name := noticeName(v.Place, v.Change.String()); posted[name] == "" {
				added[name] = new(string(marshal(value{Key: v.Key, Change: v.Change.String(), Time: v.Time, Left: []byte(v.Place)})))
				if size += len(name) + len(*added[name]); size > maxNoticeBytes {
					return nil, nil
				}
			}
		}
		return added, nil
	})
	if err != nil || size <= maxNoticeBytes || ownerIsOld {
		return err
	}
	return p.Aside.Outdate(list)
}

// takeDownNotices drops those that this depot has heeded, once no other needs them. They name keys, which may since have been erased.
func (p *Peers) takeDownNotices(ctx context.Context) error {
	if upgrading, err := p.isUpgrading(ctx); upgrading || err != nil {
		return err
	}
	gone := map[string]*string{}
	for name := range p.heeded {
		gone[name] = nil
	}
	return p.Front.ChangeSettings(ctx, noticesGroup(p.Name), func(map[string]string) (map[string]*string, error) { return gone, nil })
}
