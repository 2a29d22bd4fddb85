package superseded

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"sync"

	"github.com/klauspost/compress/zstd"
	"github.com/syndtr/goleveldb/leveldb"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/daemon/localdb"
)

// request is what one depot asks of another's list, or a node of its own. Each may be repeated.
type request struct {
	Op string `json:"op"`
	// Owner and Copy name an edition. Without them, the depot's own list is meant, as a whole.
	Owner string `json:"owner,omitempty"`
	Copy  string `json:"copy,omitempty"`
	// Asker has that edition up to the serial number Has.
	Asker string `json:"asker,omitempty"`
	Has   uint64 `json:"has,omitempty"`

	// For opPage. Places are bytes, since they are not UTF-8.
	Prefix string `json:"prefix,omitempty"`
	After  []byte `json:"after,omitempty"`
	Limit  int    `json:"limit,omitempty"`
	By     string `json:"by,omitempty"`
	Since  int64  `json:"since,omitempty"`
	// Left asks for the records of values that have left the list too, or with opCheck for the answer's Discards.
	Left     bool `json:"left,omitempty"`
	OnlyLeft bool `json:"only_left,omitempty"`
	// For opFind and opDiscard.
	Place []byte `json:"place,omitempty"`
	// For opKeep: the changes to the owner's list with serial numbers beyond From, up to To. OpSettle has only Values.
	From   uint64  `json:"from,omitempty"`
	To     uint64  `json:"to,omitempty"`
	Values []Value `json:"values,omitempty"`
	// Stays is for how many steps of age the owner keeps a value.
	Stays int64 `json:"stays,omitempty"`
}

const (
	opCheck   = "check"
	opPage    = "page"
	opFind    = "find"
	opDiscard = "discard"
	opKeep    = "keep"
	opSettle  = "settle"
)

type answer struct {
	Values []Value `json:"values,omitempty"`
	Next   []byte  `json:"next,omitempty"`  // the place after which the next page starts
	Kept   uint64  `json:"kept,omitempty"`  // the serial number up to which the depot has the edition
	Stays  int64   `json:"stays,omitempty"` // for how many steps more it needs keeping, if its owner is not heard from
	Error  string  `json:"error,omitempty"`
	// Discards is [List.sumOfLeft] the copy.
	Discards uint64 `json:"discards,omitempty"`
	// fromCopies says that the owner was not asked.
	fromCopies bool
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
func (l *List) Answer(_ context.Context, piece []byte) []byte {
	return l.exchanges.reply(piece, l.answer)
}

func (l *List) answer(packed []byte) []byte {
	var q request
	var a answer
	err := unpack(packed, &q)
	if err == nil {
		a, err = l.serve(q)
	}
	if err != nil {
		a = answer{Error: err.Error()}
	}
	return pack(a)
}

// ask puts a request to a depot, which may be this one.
func (l *List) ask(ctx context.Context, depot string, q request) (a answer, err error) {
	if depot == l.cfg.Name {
		return l.serve(q)
	}
	packed, err := exchange(pack(q), l.paceTo(depot), func(piece []byte) ([]byte, error) { return l.node.Ask(ctx, depot, piece) })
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

// askHolder puts a request about an edition to one of its holders. Each tells the other how far it has that edition.
func (l *List) askHolder(ctx context.Context, depot string, e edition, q request) (a answer, err error) {
	q.Owner, q.Copy = e.owner, e.id
	if has, _, err := l.extentOf(e); err == nil && depot != l.cfg.Name {
		q.Asker, q.Has = l.cfg.Name, has
	}
	answered := l.heard.expect(holding{e.id, depot})
	if a, err = l.ask(ctx, depot, q); err != nil {
		l.heard.forget(func(h holding) bool { return h == holding{e.id, depot} })
	} else if depot != l.cfg.Name {
		answered(a.Kept)
		l.heard.compare(holding{e.id, depot}, a.Kept, e.serial)
	}
	return a, err
}

// readAll passes on each page of a holder's records. It returns how far they go for certain, which is the least that any page said.
func (l *List) readAll(ctx context.Context, depot string, e edition, take func([]Value) error) (whole answer, err error) {
	return l.readPages(ctx, depot, e, request{Left: true}, take)
}

func (l *List) readPages(ctx context.Context, depot string, e edition, q request, take func([]Value) error) (whole answer, err error) {
	whole.Kept = math.MaxUint64
	for q.Op, q.Limit = opPage, maxExamined; ; {
		a, err := l.askHolder(ctx, depot, e, q)
		if err == nil && len(a.Values) > 0 {
			err = take(a.Values)
		}
		whole.Kept, whole.Stays = min(whole.Kept, a.Kept), a.Stays
		if err = cmp.Or(err, ctx.Err()); err != nil || a.Next == nil {
			return whole, err
		}
		q.After = a.Next
	}
}

func (l *List) serve(q request) (a answer, err error) {
	if q.Copy == "" && q.Op == opSettle {
		return a, l.takeHandedBack(q.Values)
	}
	if q.Copy == "" {
		sv, err := l.surveyLists()
		if err == nil && q.Op != opDiscard {
			err = l.awaitAsked(sv)
		}
		if err == nil && q.Op == opPage {
			err = l.checkWhole(sv)
		}
		if err == nil {
			a, err = l.serveFrom(ownPrefix, q)
		}
		if err == nil && q.Op == opFind && len(a.Values) == 0 {
			err = l.checkWhole(sv)
		}
		return a, err
	}
	section := copyPrefix + q.Copy
	if q.Owner == l.cfg.Name {
		section = ownPrefix
	}
	if q.Op == opKeep {
		if err := l.keep(q); err != nil {
			return a, err
		}
	}
	// This comes before the values, so it never says more than they do.
	kept, stays, err := l.extentOf(edition{owner: q.Owner, id: q.Copy})
	if err != nil {
		return a, err
	}
	if q.Asker != "" && l.heard.overhear(holding{q.Copy, q.Asker}, q.Has) {
		l.wake() // if that is too little, the next round asks
	}
	a, err = l.serveFrom(section, q)
	a.Kept, a.Stays = kept, stays
	return a, err
}

func (l *List) serveFrom(section string, q request) (a answer, err error) {
	switch q.Op {
	case opCheck:
		if q.Left {
			a.Discards, err = l.sumOfLeft(q.Copy)
		}
	case opPage:
		a, err = l.page(section, q)
	case opFind:
		err = l.read(func(db *localdb.DB) error {
			r, found, err := find(db, section+string(q.Place))
			if found && (q.Left || !r.gone()) {
				a.Values = []Value{r.Value}
			}
			return err
		})
	case opDiscard:
		err = l.discard(section, string(q.Place))
		l.conflictsChanged(keyAt(string(q.Place)))
	case opKeep:
		a.Values, err = l.untoldDiscards(q.Copy)
	case opSettle:
		if err = l.settle(q.Copy, q.Values); err == nil {
			err = l.forgetDiscards(q.Copy, q.Values)
		}
		if err == nil {
			a.Values, err = l.untoldDiscards(q.Copy)
		}
	default:
		err = fmt.Errorf("this release does not know the request %q", q.Op)
	}
	return a, err
}

// size is about how much a value adds to a message.
func (v *Value) size() int { return len(v.Key) + len(v.Field) + len(v.Value) + 100 + 40*len(v.Earlier) }

func (l *List) page(section string, q request) (a answer, err error) {
	err = l.read(func(db *localdb.DB) (err error) {
		a, err = page(db, section, q)
		return err
	})
	return a, err
}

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
		asAsked := (q.By == "" || r.By == q.By) && r.Time >= q.Since
		if r.gone() && q.Left || !r.gone() && !q.OnlyLeft && asAsked {
			a.Values = append(a.Values, r.Value)
			size += r.size()
		}
		return true
	})
	return a, err
}

// discard waits for the disk, or a power cut would list the value again.
func (l *List) discard(section, place string) error {
	return l.change(durably, func(db *localdb.DB, b *leveldb.Batch) error {
		old, found, err := find(db, section+place)
		switch {
		case !found || old.gone():
		case section == ownPrefix:
			l.dropOwn(b, old)
			l.discarded.Store(l.state.Serial)
		default:
			return l.discardCopy(db, b, section[len(copyPrefix):], old.departure())
		}
		return err
	})
}

// discardCopy takes a value out of a copy, and out of this depot's own list if it has taken that very value over.
// The caller holds l.writing.
func (l *List) discardCopy(db *localdb.DB, b *leveldb.Batch, id string, left Value) error {
	l.putCopies(b, id, []Value{left})
	b.Put([]byte(discardPrefix+id+left.place()), (&record{Value: left, Age: l.state.Age}).encode())
	_, err := l.settleOwn(db, b, left)
	return err
}

// settleOwn takes off this depot's own list the value that a record in a copy says has left. The caller holds l.writing.
func (l *List) settleOwn(db *localdb.DB, b *leveldb.Batch, v Value) (dropped bool, err error) {
	if !v.gone() || !l.mayHave.has(v.Key) {
		return false, nil
	}
	own, found, err := find(db, ownPrefix+v.place())
	if dropped = found && v.settles(own.Value); dropped {
		l.dropOwn(b, own)
		l.discarded.Store(l.state.Serial)
	}
	return dropped, err
}

// settle discards from a copy the values that some records say have left.
func (l *List) settle(id string, departures []Value) error {
	var keys []string
	defer func() { l.conflictsChanged(keys...) }()
	return l.change(lazily, func(db *localdb.DB, b *leveldb.Batch) error {
		for _, v := range departures {
			old, found, err := find(db, copyPrefix+id+v.place())
			if found && v.settles(old.Value) {
				keys, err = append(keys, old.Key), l.discardCopy(db, b, id, old.departure())
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}
