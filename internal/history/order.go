package history

import (
	"encoding/json"
	"strings"
)

// Writes reach other nodes in order only within one life of the process that
// took them. This file says exactly how far that excuses a read which matches
// none of a register's states.

// sameProcess reports whether two writes are known to come from one life of a
// process. A change's name is that life's name, a dash and a number.
func sameProcess(a, b *write) bool {
	process := func(w *write) string {
		name, _, _ := strings.Cut(w.result.answer.Change, "-")
		return name
	}
	return a.acked() && b.acked() && process(a) == process(b)
}

func (reg *register) sentBy(r *read) []*write {
	return reg.writes[:reg.prefix(func(w *write) bool { return w.Start <= r.End })]
}

// overtaken reports whether r may show writes from after a restart without all
// those from before it, which r's epoch is not known to hold.
func (reg *register) overtaken(r *read, seen []sighting) bool {
	held := 0
	for _, s := range seen {
		if s.doc.Final && s.epoch <= r.epoch {
			held = max(held, s.first)
		}
	}
	sent := reg.sentBy(r)
	return held < len(sent)-1 && !sameProcess(sent[held], sent[len(sent)-1])
}

// madeOfItsWrites reports whether order alone could explain r: it was read at
// another node, during the load, and shows only values that had been written.
func (reg *register) madeOfItsWrites(r *read, part func(Object) Object) bool {
	if r.Phase != Load || len(reg.writes) == 0 || r.Node == reg.writes[0].Node && r.life == reg.writes[0].life {
		return false
	}
	written, added := map[[2]string]bool{}, map[string]int64{}
	for _, w := range reg.sentBy(r) {
		for _, e := range w.edits {
			if e.Key != reg.key {
				continue
			}
			eachLeaf("", part(e.Doc), func(path string, v any) {
				if e.Op == "increment" {
					added[path] += integer(v)
				} else {
					written[[2]string{path, Canonical(v)}] = true
				}
			})
		}
	}
	ok := true
	eachLeaf("", part(r.doc.Value), func(path string, v any) {
		_, isNumber := v.(json.Number)
		ok = ok && (written[[2]string{path, Canonical(v)}] || isNumber && 0 < integer(v) && integer(v) <= added[path])
	})
	return ok
}

func eachLeaf(path string, o Object, f func(path string, v any)) {
	for name, v := range o {
		if inner, ok := v.(Object); ok {
			eachLeaf(path+"/"+name, inner, f)
		} else {
			f(path+"/"+name, v)
		}
	}
}
