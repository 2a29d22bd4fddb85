package lapsed

import (
	"context"
	"sync"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/protocol/window"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// There is one request. It names a fold, and may carry a chunk of its whole spool.
// The answer is what the depot has of that fold, and how many bytes of that spool.

const (
	// askWait allows for a search and a request, each over several geostationary hops.
	askWait = 10 * time.Second
	// A chunk is one frame, which live changes wait behind.
	firstChunkBytes, maxChunkBytes = window.FirstPartBytes, 256 << 10
	// inboxWait is how long part of a spool waits for its next chunk.
	inboxWait = askWait + 5*time.Second
)

type request struct {
	id           ID
	tag          uint32
	size, offset int64
	chunk        []byte // empty if it only asks
}

func (q *request) encode() []byte {
	b := append(wire.AppendUvarint(nil, q.id.Number), q.id.Hash[:]...)
	if len(q.chunk) == 0 {
		return b
	}
	b = wire.AppendUvarint(wire.AppendUvarint(wire.AppendUvarint(b, uint64(q.tag)), uint64(q.size)), uint64(q.offset))
	return wire.AppendString(b, q.chunk)
}

func decodeRequest(b []byte) (q request, ok bool) {
	r := wire.NewReader(string(b))
	if q.id = (ID{Number: r.Uvarint(), Hash: epoch.ReadHash(r)}); r.Len() > 0 {
		q.tag, q.size, q.offset, q.chunk = uint32(r.Uvarint()), int64(r.Uvarint()), int64(r.Uvarint()), []byte(r.Text())
	}
	return q, r.Done() == nil && q.offset >= 0 && q.size >= 0 && int64(len(q.chunk)) <= q.size-q.offset
}

// peer is what another depot last said of one fold.
type peer struct {
	has  holding
	word store.Word // of its beaten values
	// hasSpoken says that it has given its receipts.
	hasSpoken bool
	heard     time.Time // when it answered, or failed to
	awaySince time.Time // zero while it is in touch
	failed    bool
	asking    bool
	// offset is how much of the spool it has been sent.
	offset int64
	chunk  window.Part
}

// poll asks a depot what it has, unless it has said so lately.
func (k *Keeper) poll(d *duty, name string, pause time.Duration) {
	if p := d.peer(name); !p.asking && d.asking < maxAsking && (p.heard.IsZero() || k.host.Now().Sub(p.heard) >= pause) {
		k.ask(d, name, request{id: d.id})
	}
}

// send gives a depot the next chunk of a whole spool.
func (k *Keeper) send(d *duty, name string) {
	p, x := d.peer(name), d.index
	if p.asking {
		return
	}
	q := request{id: d.id, tag: x.tag, size: x.size, offset: min(p.offset, x.size-1)}
	size := min(int64(p.chunk.Bytes(maxChunkBytes)), q.size-q.offset)
	var err error
	p.asking = true
	k.host.GoUrgently(func(context.Context) { q.chunk, err = readAt(k.folder.disk, x.name, q.offset, size) }, func() {
		if p.asking = false; err != nil {
			q.chunk, d.index = nil, nil // to read that again tells damage from a passing fault
		}
		k.stats.Sent += uint64(len(q.chunk))
		k.ask(d, name, q)
	})
}

func (k *Keeper) ask(d *duty, name string, q request) {
	p, sent := d.peer(name), k.host.Now()
	p.asking = true
	d.asking++
	k.node.Ask(name, q.encode(), askWait, func(answer []byte, err error) {
		d.asking--
		r := wire.NewReader(string(answer))
		has, offset := holding(r.Byte()), int64(min(r.Uvarint(), uint64(q.size)))
		p.asking, p.heard, p.has, d.tended = false, k.host.Now(), has, time.Time{}
		took := p.heard.Sub(sent)
		if p.failed = err != nil || r.Done() != nil || has&refuses != 0; p.failed {
			p.has = 0
		}
		if len(q.chunk) > 0 {
			p.offset = offset
			p.chunk.NoteAnswer(took)
		} else if !p.failed {
			p.chunk.NoteTrip(took)
		}
	})
}

// inbox is the spool that another depot is sending. There is one at a time.
type inbox struct {
	mu   sync.Mutex
	file vfs.File // nil if there is none
	name string
	// next is the chunk that it needs, without the bytes.
	next request
	// chunks counts those that have come. The loop notes when it last saw that change.
	chunks, seen int
	seenAt       time.Time
}

// Answer serves another depot's request. It is for any goroutine.
func (k *Keeper) Answer(message []byte) []byte {
	if q, ok := decodeInquiry(message); ok {
		return k.answerInquiry(q)
	}
	q, ok := decodeRequest(message)
	if !ok {
		return nil
	}
	var has holding
	var offset int64
	if len(q.chunk) > 0 {
		var err error
		if offset, err = k.take(q); err != nil {
			k.log.Warn("could not store another depot's spool of lapsed values", "epoch", q.id, "error", err)
			has = refuses
		}
	}
	if k.isFolding.Load() { // read first, or a fold that ends just now would leave no sign at all
		has |= folding
	}
	if k.actsUpto.Load() >= q.id.Number {
		has |= acts
	}
	has |= k.folder.of(q.id)
	if _, isStuck := k.stuck.Load(q.id); isStuck {
		has &^= spooled
	}
	return wire.AppendUvarint([]byte{byte(has)}, uint64(offset))
}

// take stores a chunk, if it is the next, and returns how much of its spool has come.
func (k *Keeper) take(q request) (offset int64, err error) {
	in := &k.inbox
	in.mu.Lock()
	defer in.mu.Unlock()
	if k.folder.of(q.id)&(hasWhole|allKept) != 0 {
		return q.size, nil
	}
	if in.file == nil || in.next.id != q.id || in.next.tag != q.tag || in.next.size != q.size {
		if in.file != nil || q.offset != 0 { // it waits its turn, or two senders could undo each other for ever
			return 0, nil
		}
		if err := vfs.CheckRoom(k.folder.disk, q.size); err != nil {
			return 0, err
		}
		if in.file, in.name, err = k.folder.createTemp(); err != nil {
			return 0, err
		}
		in.next = request{id: q.id, tag: q.tag, size: q.size}
	}
	if q.offset != in.next.offset {
		return in.next.offset, nil
	}
	in.chunks++
	_, err = in.file.Write(q.chunk)
	if in.next.offset += int64(len(q.chunk)); err == nil && in.next.offset/syncBytes > q.offset/syncBytes {
		err = in.file.Sync()
	}
	if err == nil && in.next.offset == q.size {
		err = k.finishInbox()
	}
	if err != nil && in.file != nil {
		k.folder.abandon(in.file, in.name)
		in.file = nil
	}
	return in.next.offset, err
}

func (k *Keeper) finishInbox() error {
	in := &k.inbox
	x, err := readIndex(k.folder.disk, in.name)
	if err == nil {
		err = x.verify(k.folder.disk)
	}
	if err != nil {
		return err
	}
	file := in.file
	in.file = nil
	return k.folder.commit(file, in.name, in.next.id, hasWhole)
}

// expireInbox gives up a spool whose sender has stopped.
func (k *Keeper) expireInbox() {
	in := &k.inbox
	if !in.mu.TryLock() { // the loop must not wait for the disk
		return
	}
	defer in.mu.Unlock()
	if in.file == nil || in.chunks != in.seen {
		in.seen, in.seenAt = in.chunks, k.host.Now()
	} else if k.host.Now().Sub(in.seenAt) >= inboxWait {
		k.folder.abandon(in.file, in.name)
		in.file = nil
	}
}
