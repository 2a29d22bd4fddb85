package superseded

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"
	"github.com/syndtr/goleveldb/leveldb"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/daemon/localdb"
)

// request is what one depot asks of another's list, or a node of its own. Each may be repeated.
type request struct {
	Op string `json:"op"`
	// Copy is the id of a copy that the depot keeps. Without it, its own list is meant.
	Copy string `json:"copy,omitempty"`

	// For opPage. Places are bytes, since they are not UTF-8.
	Prefix string `json:"prefix,omitempty"`
	After  []byte `json:"after,omitempty"`
	Limit  int    `json:"limit,omitempty"`
	By     string `json:"by,omitempty"`
	Since  int64  `json:"since,omitempty"`
	// For opFind and opDiscard.
	Place []byte `json:"place,omitempty"`
	// For opKeep: the changes to the owner's list with serial numbers beyond From, up to To.
	From   uint64  `json:"from,omitempty"`
	To     uint64  `json:"to,omitempty"`
	Values []Value `json:"values,omitempty"`
}

const (
	opPage    = "page"
	opFind    = "find"
	opDiscard = "discard"
	opKeep    = "keep"
)

type answer struct {
	Values []Value `json:"values,omitempty"`
	Next   []byte  `json:"next,omitempty"` // the place after which the next page starts
	Kept   uint64  `json:"kept,omitempty"` // the serial number up to which the keeper has the list
	Error  string  `json:"error,omitempty"`
}

// maxMessageBytes bounds a message once it is uncompressed: a page, or else one largest value.
const maxMessageBytes = 8 << 20

var (
	compressor = sync.OnceValue(func() *zstd.Encoder {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(pageBytes), zstd.WithAllLitEntropyCompression(true)) // the options are valid
		return e
	})
	decompressor = sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxMessageBytes)) // likewise
		return d
	})
)

func pack(message any) []byte { return compressor().EncodeAll(marshal(message), nil) }

func unpack(packed []byte, into any) error {
	text, err := decompressor().DecodeAll(packed, nil)
	if err != nil {
		return err
	}
	return json.Unmarshal(text, into)
}

// Answer serves a request from another depot.
func (l *List) Answer(ctx context.Context, packed []byte) []byte {
	var q request
	var a answer
	err := unpack(packed, &q)
	if err == nil {
		a, err = l.serve(ctx, q)
	}
	if err != nil {
		a = answer{Error: err.Error()}
	}
	return pack(a)
}

// ask puts a request to a depot, which may be this one.
func (l *List) ask(ctx context.Context, depot string, q request) (a answer, err error) {
	if depot == l.cfg.Name {
		return l.serve(ctx, q)
	}
	packed, err := l.node.Ask(ctx, depot, pack(q))
	if err == nil {
		err = unpack(packed, &a)
	}
	if err == nil && a.Error != "" {
		err = errors.New(a.Error)
	}
	if err != nil {
		return a, api.Errorf(api.CodeUnavailable, "ask %s about superseded values: %v", depot, err)
	}
	return a, nil
}

func (l *List) serve(ctx context.Context, q request) (a answer, err error) {
	section := ownPrefix
	if q.Copy != "" {
		section = copyPrefix + q.Copy
	} else if err := l.fetchBackAll(ctx); err != nil {
		return a, err // a list that is short must not pass for the whole
	}
	switch q.Op {
	case opPage:
		err = l.read(func(db *localdb.DB) (err error) {
			a, err = page(db, section, q)
			return err
		})
	case opFind:
		err = l.read(func(db *localdb.DB) error {
			r, found, err := find(db, section+string(q.Place))
			if found && !r.gone() {
				a.Values = []Value{r.Value}
			}
			return err
		})
	case opDiscard:
		err = l.discard(section, string(q.Place))
		l.conflictsChanged(keyAt(string(q.Place)))
	case opKeep:
		a.Kept, err = l.keep(q)
		if err == nil {
			a.Values, err = l.takeDiscards(q.Copy)
		}
	default:
		err = fmt.Errorf("this release does not know the request %q", q.Op)
	}
	return a, err
}

// size is about how much a value adds to a message.
func (v *Value) size() int { return len(v.Key) + len(v.Field) + len(v.Value) + 100 }

func page(db *localdb.DB, section string, q request) (a answer, err error) {
	keys := localdb.WithPrefix(section + escapeKey(q.Prefix))
	if len(q.After) > 0 {
		keys.Start = []byte(max(string(keys.Start), section+string(q.After)+"\x00"))
	}
	examined, size := 0, 0
	last := ""
	err = eachRecord(db, keys, func(r record) bool {
		full := len(a.Values) >= q.Limit || size+r.size() > pageBytes || examined == maxExamined
		if full && examined > 0 {
			a.Next = []byte(last)
			return false
		}
		examined++
		last = r.place()
		beatenAsAsked := q.By == "" || r.By == q.By
		if !r.gone() && beatenAsAsked && r.Time >= q.Since {
			a.Values = append(a.Values, r.Value)
			size += r.size()
		}
		return true
	})
	return a, err
}

// discard need not wait for the disk: after a power cut the value is merely listed again.
func (l *List) discard(section, place string) error {
	return l.change(lazily, func(db *localdb.DB, b *leveldb.Batch) error {
		old, found, err := find(db, section+place)
		switch {
		case !found || old.gone():
		case section == ownPrefix:
			l.dropOwn(b, old)
		default:
			b.Delete([]byte(section + place))
			left := Value{Key: old.Key, Change: old.Change, Left: []byte(place)}
			b.Put([]byte(discardPrefix+section[len(copyPrefix):]+place), (&record{Value: left, Age: l.state.Age}).encode())
		}
		return err
	})
}

// takeDiscards returns some of the values that were discarded from a copy, for its owner to discard too.
// If the answer is lost, they are merely listed again.
func (l *List) takeDiscards(copyID string) (discards []Value, err error) {
	err = l.change(lazily, func(db *localdb.DB, b *leveldb.Batch) error {
		size := 0
		return eachRecord(db, localdb.WithPrefix(discardPrefix+copyID), func(r record) bool {
			discards = append(discards, r.Value)
			b.Delete([]byte(discardPrefix + copyID + r.place()))
			size += r.size() + len(r.Left)
			return size < pageBytes
		})
	})
	return discards, err
}

// keep adds to this depot's copy of another's list, if that leaves no gap, and says how far the copy goes.
func (l *List) keep(q request) (kept uint64, err error) {
	if err := l.cfg.HasRoom(); err != nil {
		return 0, err
	}
	commit := durably
	if q.From == q.To {
		commit = lazily // the owner only asks how far the copy goes
	}
	err = l.change(commit, func(db *localdb.DB, b *leveldb.Batch) error {
		stored, err := db.Find(progressPrefix + q.Copy)
		kept, _ = binary.Uvarint(stored)
		if err != nil || kept != q.From || q.To <= q.From {
			return err
		}
		for _, v := range q.Values {
			if key := []byte(copyPrefix + q.Copy + v.place()); v.gone() {
				b.Delete(key)
			} else {
				b.Put(key, (&record{Value: v, Age: l.state.Age}).encode())
			}
		}
		kept = q.To
		b.Put([]byte(progressPrefix+q.Copy), binary.AppendUvarint(nil, kept))
		return nil
	})
	return kept, err
}
