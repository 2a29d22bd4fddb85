package resp

import (
	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/selector"
)

// maxPostponedBytes bounds the documents that one transaction keeps until its patterns are matched.
const maxPostponedBytes = 64 << 20

// answer is one command's part of a reply. Commands that share a step are
// not answered in their order, and a step may see its document more than once.
type answer struct {
	bytes []byte
	// postponed, if set, makes it from doc after the commit, since that may be slow.
	postponed func(*reply, *selector.Meter, hash)
	doc       []byte
}

// answering makes all that is written to the reply a command's answer, in place of any earlier one, until done is called.
func (r *request) answering(command int) (done func()) {
	a := &r.answers[command]
	r.otherBytes, r.keptBytes = r.otherBytes-len(a.bytes), r.keptBytes-len(a.doc)
	*a, r.current = answer{}, a
	return func() {
		a.bytes, r.bytes = r.bytes, nil
		r.otherBytes += len(a.bytes)
	}
}

func (r *request) postpone(doc []byte, answer func(*reply, *selector.Meter, hash)) error {
	r.current.postponed, r.current.doc = answer, doc
	if r.keptBytes += len(doc); r.keptBytes > maxPostponedBytes {
		return api.Errorf(api.CodeTooLarge, "a transaction matches patterns against at most %d bytes of documents", maxPostponedBytes)
	}
	return r.checkSize()
}

// appendReply adds the whole reply to out. The writes have been made by now, so a postponed answer that fails becomes an error by itself.
func (r *request) appendReply(out *reply, explain func(error) string) {
	if r.isExec {
		out.array(len(r.answers))
	}
	var meter *selector.Meter
	for _, a := range r.answers {
		if a.postponed == nil {
			out.bytes = append(out.bytes, a.bytes...)
			continue
		}
		if meter == nil {
			meter = newMeter()
		}
		if err := r.match(a, meter); err != nil {
			out.error(explain(err))
		} else {
			out.bytes, r.otherBytes = append(out.bytes, r.bytes...), r.otherBytes+len(r.bytes)
		}
	}
}

// match writes a postponed answer.
func (r *request) match(a answer, meter *selector.Meter) error {
	if r.bytes = nil; meter.Err() == nil {
		a.postponed(&r.reply, meter, hashOf(a.doc))
	}
	if err := meter.Err(); err != nil {
		return err
	}
	return r.checkSize()
}
