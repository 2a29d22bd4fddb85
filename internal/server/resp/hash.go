package resp

import (
	"strconv"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// reading makes a command that answers from the hash that its first argument names.
func reading(answer func(r *reply, h hash, names []string)) func(*request, []string) error {
	return func(r *request, args []string) error {
		r.addToSeries(r.seriesFor(args[0], "", 0), nil, func(h hash) error {
			answer(&r.reply, h, args[1:])
			return r.checkSize()
		})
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
		r.addStep(store.Step{Key: key, Op: op, See: func(doc []byte) (bool, error) {
			if i == 0 {
				found = 0
			}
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
	r.addStep(store.Step{Key: key, Op: op, Doc: body, Refills: true, See: func(doc []byte) (bool, error) {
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

// set makes a patch, and tells answer how many of its fields are new.
func (r *request) set(key string, p *patch, answer func(added int64)) error {
	body, names, err := p.finish()
	if err != nil {
		return err
	}
	shared := r.seriesFor(key, api.Patch, len(body))
	var first []string // that no earlier command of the series has set
	for _, name := range names {
		if _, again := shared.named[name]; !again {
			first, shared.named[name] = append(first, name), 0
		}
	}
	r.addToSeries(shared, body, func(before hash) error {
		answer(int64(len(first)) - before.count(first))
		return nil
	})
	return nil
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
	const worstEscape, framing = len(`\u0000`), len(`{"":-9223372036854775808}`)
	key, name := args[0], args[1]
	shared := r.seriesFor(key, api.Increment, worstEscape*len(name)+framing)
	// The store checks only the series' total for overflow, so that must be the furthest that the counter goes.
	earlier := shared.named[name]
	if total := earlier + amount; earlier > 0 && total < earlier || earlier < 0 && total > earlier {
		shared = r.beginSeries(key, api.Increment)
	}
	total := shared.named[name] + amount
	shared.named[name] = total
	var p patch
	p.set(name, strconv.FormatInt(total, 10))
	body, _, err := p.finish()
	if err != nil {
		return err
	}
	r.addToSeries(shared, body, func(before hash) error {
		// If the field is no counter, or would overflow, the store refuses the edit
		// and this answer is never sent.
		value, _ := before.get(name)
		n, _ := crdt.WholeNumber(value)
		r.integer(n + total)
		return nil
	})
	return nil
}
