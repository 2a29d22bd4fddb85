package sim

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/lab/memfs"
	"github.com/tidewater-freight/tideline/lab/model"
)

// A depot lists a beaten value before it withdraws it. A real node keeps that list in
// LevelDB, which the simulator cannot run. Here it is a map that lasts as long as the
// disk. So histories check that nothing is withdrawn unlisted, or before its list has been
// copied, but not how the lists are kept, nor how a copy that goes is made again.

// supersededList is the values that have been listed, by key.
type supersededList map[string][]model.Entry

// add lists a JSON value, which lay at a JSON pointer in a key's document.
func (l supersededList) add(key, pointer, value string) {
	for _, name := range slices.Backward(strings.Split(pointer, "/")[1:]) {
		value = fmt.Sprintf(`{%q:%s}`, name, value)
	}
	l[key] = append(slices.Clip(l[key]), model.Entry{Reason: model.Superseded, Doc: value})
}

// showIn adds the values to a view's answers.
func (l supersededList) showIn(v model.View) model.View {
	for key, answer := range v.Keys {
		answer.Entries = append(answer.Entries, l[key]...)
		v.Keys[key] = answer
	}
	return v
}

// listSuperseded is the depot's [store.Config.Superseded]. It fails when the disk does.
func (d *depot) listSuperseded(values []store.Superseded) error {
	if d.disk.dead || d.disk.faults > 0 && d.s.oneIn(2) {
		return memfs.ErrInjected
	}
	for _, v := range values {
		d.s.tracef("%s lists %s=%s of %s as superseded", d.Name, v.Path.Pointer(), v.Value, v.Key)
		for _, machine := range d.s.depots {
			if machine.Name == d.Name { // a depot's list is shared between the machines that run under its name
				machine.disk.superseded.add(v.Key, v.Path.Pointer(), v.Value)
			}
		}
		// A value that has never left its disk may go with that, like any unshared write.
		if slices.ContainsFunc(d.s.others(d), func(o *depot) bool { return o.Name != d.Name && o.disk.durable.Covers(v.Change) }) {
			d.disk.uncopied = append(d.disk.uncopied, v)
		} else {
			d.s.superseded.add(v.Key, v.Path.Pointer(), v.Value)
		}
		d.s.marks[markWithdrawn]++
	}
	return nil
}

// copyList is the depot's [store.Config.SupersededCopied]. It needs another depot that is running.
func (d *depot) copyList(context.Context) error {
	others := slices.DeleteFunc(d.s.others(d), func(o *depot) bool { return o.Name == d.Name })
	if len(others) > 0 && !slices.ContainsFunc(others, func(o *depot) bool { return o.run != nil }) {
		return errors.New("no other depot is running")
	}
	for _, v := range d.disk.uncopied {
		d.s.superseded.add(v.Key, v.Path.Pointer(), v.Value)
	}
	d.disk.uncopied = nil
	return nil
}

// checkSupersededAreKept requires of a converged swarm that every beaten value is still in its
// document, or in a list that has been copied, unless no other disk ever had it.
func (s *swarm) checkSupersededAreKept() {
	v := s.superseded.showIn(s.depots[0].outlook().view("the swarm", s.model.keys...))
	maps.DeleteFunc(v.Keys, func(key string, _ model.Answer) bool { return !traceable(key) || s.clients.untraceable[key] })
	if err := s.rules.CheckKept(v, func(model.Write) bool { return false }); err != nil {
		s.failRule(err)
	}
}
