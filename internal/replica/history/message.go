package history

import (
	"context"
	"encoding/json"
	"errors"
	"strconv"

	"github.com/klauspost/compress/s2"
	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/share"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/storage/record"
)

// A request's first byte. An empty answer means that it could not be served.
const (
	askToFind    = iota + 1 // a key's records after a place
	askToPublish            // a leaf's report
	askToSecure             // the record of a change
	askToHold
	askToReport
)

// An answer has at most pieceBytes of a finding's entries, since one record may be longer than any answer. maxFindingBytes bounds them all.
const pieceBytes, maxFindingBytes = 384 << 10, 4 * record.MaxSpoolBytes

type request struct {
	kind byte
	// subject is a key, a site or a backup's id, and text a place, a report or a change.
	subject, text string
	limit, offset int
}

func (q request) encode() []byte {
	b := wire.AppendString(wire.AppendString([]byte{q.kind}, q.subject), q.text)
	return wire.AppendUvarint(wire.AppendUvarint(b, uint64(q.limit)), uint64(q.offset))
}

func decode(encoded []byte) (request, error) {
	r := wire.NewReader(string(encoded))
	q := request{kind: r.Byte(), subject: r.Text(), text: r.Text()}
	limit, offset := r.Uvarint(), r.Uvarint()
	if limit > api.MaxPageLimit || offset > maxFindingBytes || q.kind == askToFind && limit == 0 {
		r.Fail()
	}
	q.limit, q.offset = int(limit), int(offset)
	return q, r.Done()
}

func (f finding) encode(offset int) []byte {
	var entries []byte
	for _, e := range f.entries {
		entries = e.Append(entries)
	}
	f.Size, f.Sum, offset = len(entries), xxh3.Hash(entries), min(offset, len(entries))
	head, _ := json.Marshal(f) // strings and numbers always encode
	return s2.Encode(nil, append(wire.AppendString(nil, head), entries[offset:min(offset+pieceBytes, len(entries))]...))
}

func decodeFinding(answer []byte) (f finding, piece string, _ error) {
	if length, err := s2.DecodedLen(answer); err != nil || length > 16*pieceBytes {
		return f, "", wire.ErrMalformed
	}
	plain, err := s2.Decode(nil, answer)
	r := wire.NewReader(string(plain))
	if err = errors.Join(err, json.Unmarshal([]byte(r.Text()), &f)); err == nil && f.Size > maxFindingBytes {
		err = wire.ErrMalformed
	}
	return f, r.Rest(), err
}

// AnswerAtOnce takes the requests that belong to the loop. Any other must then go to [Service.Answer].
func (s *Service) AnswerAtOnce(encoded []byte) (answer []byte, taken bool) {
	switch q, err := decode(encoded); {
	case err != nil:
		return nil, true
	case q.kind == askToSecure:
		return s.answerSecure(q.text), true
	case q.kind == askToHold:
		return s.hold(q.subject, q.text != ""), true
	case q.kind == askToReport:
		return s.answerPrompt(), true
	}
	return nil, false
}

// Answer serves a request off the loop.
func (s *Service) Answer(ctx context.Context, encoded []byte) []byte {
	switch q, _ := decode(encoded); q.kind { // it has been through AnswerAtOnce
	case askToPublish:
		if sites, err := s.publish(ctx, q.subject, q.text); err == nil {
			return strconv.AppendInt(nil, int64(sites), 10)
		}
	case askToFind:
		after, _ := record.ParsePlace(q.text) // or else it is the first page
		if f, _, err := s.find(ctx, Query{q.subject, after, q.limit}, s.own[:]); err == nil {
			s.searched.Store(f.Outline)
			return f.encode(q.offset)
		}
	}
	return nil
}

// Screen reports whether a request may cross the link of a partial leaf. IsLeafs says that it sent the request.
func Screen(encoded []byte, leaf string, isLeafs bool, keys share.Share) bool {
	q, err := decode(encoded)
	return err == nil && (q.kind == askToSecure || q.kind == askToReport && !isLeafs || isLeafs && (q.kind == askToFind && keys.Read.Has(q.subject) || q.kind == askToPublish && q.subject == leaf))
}
