package superseded

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"

	"github.com/zeebo/xxh3"
)

// What is discarded while its owner is away is known only to the keepers that were in touch, and they may be away in
// their turn. So the depot that took the request also posts a notice in the swarm's settings, which every depot gets.
// A notice is the record that the value has left, so it can take nothing else away.

func noticesGroup(owner string) string { return "discarded/" + owner }

// notices has the records of one owner's values as JSON, by [Value.noticeName].
type notices map[string]string

func (v *Value) noticeName() string {
	return fmt.Sprintf("%x %s", xxh3.HashString128(v.place()).Bytes(), v.Change)
}

func (n notices) tellOf(v Value) bool { return len(n) > 0 && n[v.noticeName()] != "" }

// noticesOf returns none if they cannot be read: it is better to list a value again than to refuse them all.
func (l *List) noticesOf(owner string) notices {
	posted, _ := l.node.Front.Settings(noticesGroup(owner))
	return posted
}

// takeOff discards a value from its owner's list, or else from the copies.
func (l *List) takeOff(ctx context.Context, owner string, v Value) error {
	a, err := l.askHolders(ctx, owner, request{Op: opDiscard, Place: []byte(v.place())})
	if err != nil || !a.fromCopies {
		return err
	}
	if err := l.post(owner, v.departure()); err != nil { // the keepers have it even so
		l.cfg.Log.Warn("could not tell the swarm of a superseded value that was discarded", "owner", owner, "error", err)
	}
	return nil
}

// post does nothing once an owner has as many notices as the swarm will carry.
func (l *List) post(owner string, left Value) error {
	return l.node.Front.ChangeSettings(context.Background(), noticesGroup(owner), func(posted map[string]string) (map[string]*string, error) {
		notice := string(marshal(left))
		size := len(notice)
		for name, other := range posted {
			size += len(name) + len(other)
		}
		if size > maxNoticeBytes {
			return nil, nil
		}
		return map[string]*string{left.noticeName(): &notice}, nil
	})
}

// takeDown removes the notices of an owner's that are done with.
func (l *List) takeDown(owner string, done func(name string) bool) error {
	return l.node.Front.ChangeSettings(context.Background(), noticesGroup(owner), func(posted map[string]string) (map[string]*string, error) {
		changes := map[string]*string{}
		for name := range posted {
			if done(name) {
				changes[name] = nil
			}
		}
		return changes, nil
	})
}

// heedNotices takes their values off this depot's list. A notice stays until the swarm
// knows that a keeper has the list that far, so that no older disk passes for whole without it.
func (k *keeperVisits) heedNotices(sv survey) error {
	posted := k.noticesOf(k.cfg.Name)
	maps.DeleteFunc(k.heeded, func(name string, _ uint64) bool { return posted[name] == "" })
	if len(posted) == 0 {
		return nil
	}
	for name, notice := range posted {
		var left Value
		if _, heeded := k.heeded[name]; heeded || json.Unmarshal([]byte(notice), &left) != nil {
			continue
		}
		if err := k.takeHandedBack([]Value{left}); err != nil { // one by one, since two may be of one place
			return err
		}
		k.heeded[name] = k.current().Serial
	}
	s := k.current()
	return k.takeDown(k.cfg.Name, func(name string) bool {
		serial, heeded := k.heeded[name]
		return heeded && s.Ahead == 0 && (sv.alone(k.cfg.Name) || k.countTold(sv, s, min(serial, s.Serial)) > 0)
	})
}
