package files

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"io"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/replica/front"
	"github.com/tidewater-freight/tideline/internal/storage/blob"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// ErrTooLarge refuses a file.
var ErrTooLarge = api.Errorf(api.CodeTooLarge, "a file has at most %d bytes, which is 1 GiB", api.MaxFileBytes)

// Incoming is a client's upload.
type Incoming struct {
	Key, IdempotencyKey string
	// Size is negative if it is not known.
	Size int64
	Body io.Reader
}

// Each upload has a buffer, which grows to the second size once it has been filled, unless so many others' have.
const firstBufferBytes, bufferBytes, maxLargeBuffers = 32 << 10, 1 << 20, 16

var buffers = sync.Pool{New: func() any { return new([bufferBytes]byte) }}

// Put returns once an upload's bytes and its description are durable, with its name. The number must be random, and not zero.
func (b *Book) Put(ctx context.Context, in Incoming, number uint64) (r api.FileReceipt, name string, err error) {
	if r.View, err = b.admit(ctx, in); err != nil {
		return r, "", unwritten(err)
	}
	u := Upload{Blob: blob.Blob{Name: NameOf(in.Key, number), Origin: b.Node}}
	defer b.Added(u.Name)
	if err := b.store(&u, in); err != nil {
		return r, "", errors.Join(unwritten(front.Problem(err)), b.Folder.Remove(blob.IDOf(u.Name), blob.All))
	}
	u.Time, r.SHA256, r.Size = b.TimeOfDay(), hex.EncodeToString(u.SHA256[:]), u.Size
	errand := store.Errand{IdempotencyKey: in.IdempotencyKey, Verb: "upload", ID: in.Key + view.FileSeparator + r.SHA256}
	receipt, err := b.change(ctx, in.Key, "", func(seen []string) (store.Receipt, error) {
		made, err := b.Store.Describe(ctx, errand, number, seen, u.Name, u.Encode())
		if err == nil && in.IdempotencyKey != "" {
			number = made.Version
		}
		return made, err
	})
	r.Upload, r.Change, r.View = view.FormatVersion(number), receipt.Change, receipt.View
	return r, NameOf(in.Key, number), err
}

// unwritten marks a failure that came before the description was written. One that comes later leaves the upload in doubt.
func unwritten(err error) error {
	problem, ok := errors.AsType[*api.Error](err)
	if !ok {
		return err
	}
	marked := *problem // it may be shared
	marked.NothingWritten = true
	return &marked
}

// admit refuses all that it can before any byte is read.
func (b *Book) admit(ctx context.Context, in Incoming) (api.View, error) {
	if in.Size > api.MaxFileBytes {
		return api.View{}, ErrTooLarge
	}
	_, about, err := b.Uploads(ctx, in.Key)
	if err == nil {
		_, err = b.Front.Commit(func() (store.Receipt, error) {
			return store.Receipt{}, cmp.Or(b.Store.CheckWrite(in.Key), b.Folder.CheckRoom(2*max(in.Size, 0)))
		})
	}
	return about, err
}

func (b *Book) store(u *Upload, in Incoming) error {
	w, err := b.Folder.Create(u.Name)
	if err != nil {
		return err
	}
	defer w.Close()
	for buffer := make([]byte, firstBufferBytes); ; {
		n, err := fill(in.Body, buffer)
		if err != nil && err != io.EOF { //nolint:errorlint // as a reader gives it
			return api.Errorf(cmp.Or(api.CodeOf(err), api.CodeBadRequest), "read the file, of which %d bytes had come: %v. Nothing was written", u.Size+int64(n), err)
		} else if u.Size += int64(n); u.Size > api.MaxFileBytes {
			return ErrTooLarge
		} else if _, err := w.Write(buffer[:n]); err != nil {
			return err
		}
		if err != nil {
			u.SHA256, err = w.Finish()
			return err
		} else if len(buffer) < bufferBytes && b.largeBuffers.Load() < maxLargeBuffers {
			b.largeBuffers.Add(1)
			defer b.largeBuffers.Add(-1)
			large := buffers.Get().(*[bufferBytes]byte)
			defer buffers.Put(large)
			buffer = large[:]
		}
	}
}

// fill is [io.ReadFull], but tells a body that has ended from one that was cut short.
func fill(r io.Reader, buffer []byte) (n int, err error) {
	for more := 0; n < len(buffer) && err == nil; n += more {
		more, err = r.Read(buffer[n:])
	}
	return n, err
}

// Delete erases the uploads that this node has seen under a key, or with a number only that one.
func (b *Book) Delete(ctx context.Context, key, number, idempotencyKey string) (api.Receipt, error) {
	errand := store.Errand{IdempotencyKey: idempotencyKey, Verb: "erase", ID: key + view.FileSeparator + number}
	return b.change(ctx, key, number, func(seen []string) (store.Receipt, error) {
		if err := b.Store.CheckWrite(key); err != nil {
			return store.Receipt{}, err
		}
		return b.Store.Describe(ctx, errand, 0, seen, "", nil)
	})
}

func (b *Book) change(ctx context.Context, key, number string, write func(seen []string) (store.Receipt, error)) (api.Receipt, error) {
	turn := &b.writing[xxh3.HashString(key)%uint64(len(b.writing))]
	turn.Lock()
	defer turn.Unlock()
	uploads, about, err := b.Uploads(ctx, key)
	if err != nil {
		return api.Receipt{View: about}, err
	}
	var seen []string
	for _, u := range uploads {
		if number == "" || u.Name == key+view.FileSeparator+number {
			seen = append(seen, u.Name)
		}
	}
	r, err := b.Front.Commit(func() (store.Receipt, error) { return write(seen) })
	r.Version = ""
	return r, err
}
