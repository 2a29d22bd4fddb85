package bench

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/tidewater-freight/tideline/lab/workload"
)

// check holds a document, as read from the depot's own node, to what the depot
// has had acknowledged. body is nil if the node has no such document. settled
// says that none of the depot's patches overlapped the read. It returns the
// document's counter.
func (d *Depot) check(doc workload.Doc, body json.RawMessage, want expectation, settled bool) (count int64, err error) {
	switch {
	case body == nil && (want.deleted || want.doubtful):
		return 0, nil
	case body == nil:
		return 0, errors.New("the document is missing")
	case want.deleted && !want.doubtful:
		return 0, errors.New("the document was deleted, and is back")
	}
	var got, original map[string]json.RawMessage
	if err := errors.Join(json.Unmarshal(body, &got), json.Unmarshal(d.work.AppendDocument(nil, doc), &original)); err != nil {
		return 0, err
	}
	if err := json.Unmarshal(got[workload.Counter], &count); err != nil {
		return 0, fmt.Errorf("%s: %w", workload.Counter, err)
	}
	if count < want.added && !want.doubtful {
		return count, fmt.Errorf("%s is %d, but this depot alone added %d", workload.Counter, count, want.added)
	}
	delete(got, workload.Counter)
	delete(original, workload.Counter)

	// Only a visitor's value may take the place of the owner's latest.
	exact := settled && !want.doubtful && int(doc.Depot) == d.bookmark.Depot
	for f, latest := range d.work.Initial(doc) {
		field := workload.Field(f)
		if want.set[f] != 0 {
			latest = want.set[f]
		}
		text, present := got[field.String()]
		shown := d.work.ParseValue(field, text)
		switch {
		case present && shown == 0:
			return count, fmt.Errorf("%s is %.40s, which nobody wrote", field, text)
		case !present && latest != 0 && !want.doubtful:
			return count, fmt.Errorf("%s is missing", field)
		case present && exact && shown != latest && !shown.Visitor():
			return count, fmt.Errorf("%s is %.40s, which is not its owner's latest write", field, text)
		}
		delete(got, field.String())
		delete(original, field.String())
	}

	for name, text := range original {
		if !bytes.Equal(got[name], text) {
			return count, fmt.Errorf("%s changed though nobody wrote it", name)
		}
	}
	if len(got) != len(original) {
		return count, errors.New("it has a field that nobody wrote")
	}
	return count, nil
}
