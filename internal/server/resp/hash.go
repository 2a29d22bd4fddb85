package resp

import (
	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// reading makes a command that answers from the hash that its first argument names.
func reading(answer func(r *reply, h hash, names []string)) func(*request, []string) error {
	return func(r *request, args []string) error {
		r.Steps = append(r.Steps, store.Step{Key: args[0], See: func(doc []byte) (bool, error) {
			answer(&r.reply, hashOf(doc), args[1:])
			return false, r.checkSize()
		}})
		return nil
	}
}

func hget(r *reply, h hash, names []string) {
	if value, ok := h.get(names[0]); ok {
		r.text(value)
	} else {
		r.null()
	}
}

func hmget(r *reply, h hash, names []string) {
	r.array(len(names))
	// One large field may be named any number of times.
	for ; len(names) > 0 && r.checkSize() == nil; names = names[1:] {
		hget(r, h, names)
	}
}

func hgetall(r *reply, h hash, _ []string) {
	r.pairs(len(h))
	for _, f := range h {
		r.text(f.name)
		r.text(f.value)
	}
}

func hkeys(r *reply, h hash, _ []string) {
	r.array(len(h))
	for _, f := range h {
		r.text(f.name)
	}
}

func hvals(r *reply, h hash, _ []string) {
	r.array(len(h))
	for _, f := range h {
		r.text(f.value)
	}
}

func hexists(r *reply, h hash, names []string) { r.integer(h.count(names)) }
func hlen(r *reply, h hash, _ []string)        { r.integer(int64(len(h))) }

func hstrlen(r *reply, h hash, names []string) {
	value, _ := h.get(names[0])
	r.integer(int64(len(value)))
}

func typeOf(r *reply, h hash, _ []string) {
	if h == nil {
		r.status("none")
	} else {
		r.status("hash")
	}
}

func exists(r *request, keys []string) error { return r.countKeys(keys, "") }
func del(r *request, keys []string) error    { return r.countKeys(keys, api.Delete) }

// countKeys answers how many of the keys have a document, and does op to those.
func (r *request) countKeys(keys []string, op api.Op) error {
	if len(keys) > api.MaxBatchEdits {
		return api.Errorf(api.CodeTooLarge, "a command takes at most %d keys", api.MaxBatchEdits)
	}
	var found int64
	for i, key := range keys {
		r.Steps = append(r.Steps, store.Step{Key: key, Op: op, See: func(doc []byte) (bool, error) {
			if doc != nil {
				found++
			}
			if i == len(keys)-1 {
				r.integer(found)
			}
			return doc != nil, nil
		}})
	}
	return nil
}

// edit adds a step that makes the patch, if answer says to.
func (r *request) edit(key string, op api.Op, p *patch, answer func(before hash, names []string) bool) error {
	body, names, err := p.finish()
	if err != nil {
		return err
	}
	r.Steps = append(r.Steps, store.Step{Key: key, Op: op, Doc: body, See: func(doc []byte) (bool, error) {
		return answer(hashOf(doc), names), nil
	}})
	return nil
}

// setting returns the patch that sets each name to the value after it.
func setting(pairs []string) *patch {
	var p patch
	for i := 0; i < len(pairs); i += 2 {
		p.set(pairs[i], pairs[i+1])
	}
	return &p
}

// setRun is some consecutive commands that set fields of one key. They share a step, as each step reads the whole document.
type setRun struct {
	step    int
	names   [][]string
	answers []func(added int64)
}

// set makes a patch, and tells answer how many of its fields are new.
func (r *request) set(key string, p *patch, answer func(added int64)) error {
	body, names, err := p.finish()
	if err != nil {
		return err
	}
	last := len(r.Steps) - 1
	if r.run != nil && r.run.step == last && r.Steps[last].Key == key && len(r.Steps[last].Doc)+len(body) <= api.MaxDocBytes {
		doc := r.Steps[last].Doc
		doc[len(doc)-1] = ',' // of two members with one name, the last counts
		r.Steps[last].Doc = append(doc, body[1:]...)
	} else {
		r.run = &setRun{step: last + 1}
		r.Steps = append(r.Steps, store.Step{Key: key, Op: api.Patch, Doc: body, See: r.run.see})
	}
	r.run.names, r.run.answers = append(r.run.names, names), append(r.run.answers, answer)
	return nil
}

func (run *setRun) see(doc []byte) (bool, error) {
	before, added := hashOf(doc), map[string]bool{}
	for i, names := range run.names {
		earlier := len(added)
		for _, name := range names {
			if _, had := before.get(name); !had {
				added[name] = true
			}
		}
		run.answers[i](int64(len(added) - earlier))
	}
	return true, nil
}

func hset(r *request, args []string) error {
	if len(args)%2 == 0 {
		return wrongArguments("hset")
	}
	return r.set(args[0], setting(args[1:]), r.integer)
}

func hmset(r *request, args []string) error {
	if len(args)%2 == 0 {
		return wrongArguments("hmset")
	}
	return r.set(args[0], setting(args[1:]), func(int64) { r.status("OK") })
}

// hsetnx looks only at this node's view. It is no claim.
func hsetnx(r *request, args []string) error {
	return r.edit(args[0], api.Patch, setting(args[1:]), func(before hash, names []string) bool {
		absent := before.count(names) == 0
		r.boolean(absent)
		return absent
	})
}

// hdel leaves an empty document where Redis would delete the key. A delete would
// quarantine whatever other depots were adding to it just then.
func hdel(r *request, args []string) error {
	var p patch
	for _, name := range args[1:] {
		p.remove(name)
	}
	return r.edit(args[0], api.Patch, &p, func(before hash, names []string) bool {
		removed := before.count(names)
		r.integer(removed)
		return removed > 0 // else the patch could only create the document
	})
}

func hincrby(r *request, args []string) error {
	amount, ok := parseInteger(args[2])
	if !ok {
		return errNotInteger
	}
	var p patch
	p.set(args[1], args[2])
	return r.edit(args[0], api.Increment, &p, func(before hash, names []string) bool {
		// If the field is no counter, or would overflow, the store refuses the edit
		// and this answer is never sent.
		value, _ := before.get(names[0])
		n, _ := parseInteger(value)
		r.integer(n + amount)
		return true
	})
}
