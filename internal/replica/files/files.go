// Package files gives keys to blobs. It keeps each upload's description, which is all of a file that is replicated.
//
// A description is one of the swarm's own documents, with a key of its own, and is written once. An upload deletes the descriptions
// that its node has of the same key, and so does a delete. So neither takes an upload that it had not seen, and the merge has nothing to decide.
// If a key has several descriptions, their uploads raced. The latest shows, and the others are its conflicts.
//
// Package keep moves the bytes, and erases them when their description has gone. docs/formats/files.md has the documents.
package files

import (
	"cmp"
	"context"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/replica/front"
	"github.com/tidewater-freight/tideline/internal/storage/blob"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// Book is a node's files. It is safe for concurrent use.
type Book struct {
	Front  *front.Front
	Store  *store.Store
	Folder *blob.Folder
	Node   string
	// TimeOfDay stamps uploads.
	TimeOfDay func() time.Time
	// Added is [keep.Keep.Added].
	Added func(name string)
	// HasDescriptions is false at a partial leaf, until it is sent them.
	HasDescriptions func() bool

	// writing lets each change to a key see the one before it.
	writing      [256]sync.Mutex
	largeBuffers atomic.Int32 // in use
}

// Content is an upload's bytes.
type Content interface {
	io.ReaderAt
	Close()
}

// Upload is one that has been described.
type Upload struct {
	blob.Blob
	Time time.Time
	// Words are what else its description says.
	Words []string
}

// NameOf takes a random number that is not zero.
func NameOf(key string, number uint64) string {
	return key + view.FileSeparator + view.FormatVersion(number)
}

// API describes it to a client.
func (u Upload) API() api.File {
	key, number, _ := strings.Cut(u.Name, view.FileSeparator)
	return api.File{Key: key, Upload: number, SHA256: hex.EncodeToString(u.SHA256[:]), Size: u.Size, Node: u.Origin, Time: u.Time}
}

// description has one member, so that it is one value.
type description struct {
	File string `json:"file"`
}

// Encode gives its description.
func (u Upload) Encode() []byte {
	text := fmt.Sprintf("%x %d %d %s", u.SHA256, u.Size, u.Time.UnixMilli(), u.Origin)
	doc, _ := json.Marshal(description{strings.Join(append([]string{text}, u.Words...), " ")}) // a string always encodes
	return doc
}

// Decode reports false for one that no node would have written.
func Decode(d view.Description) (u Upload, ok bool) {
	var doc description
	_ = json.Unmarshal(d.Doc, &doc)    // it then has too few fields
	fields := strings.Fields(doc.File) // a later release may add some
	if len(fields) < 4 || len(d.Name) > blob.MaxNameBytes {
		return u, false
	}
	sum, badSum := hex.DecodeString(fields[0])
	size, badSize := strconv.ParseUint(fields[1], 10, 32)
	ms, badTime := strconv.ParseInt(fields[2], 10, 48)
	u = Upload{blob.Blob{Name: d.Name, Origin: strings.Clone(fields[3]), Size: int64(size), Born: d.Born}, time.UnixMilli(ms).UTC(), fields[4:]}
	return u, cmp.Or(badSum, badSize, badTime) == nil && len(sum) == copy(u.SHA256[:], sum) && len(sum) == len(u.SHA256) && size <= blob.MaxBytes
}

// Each visits, in order, the uploads that a view describes under a prefix. With none, the segments of history come last.
func Each(ctx context.Context, v *view.View, prefix string, visit func(Upload) error) error {
	return each(ctx, v, prefix, prefix+"\xff", visit)
}

func each(ctx context.Context, v *view.View, from, end string, visit func(Upload) error) error {
	for d, err := range v.Descriptions(ctx, from, end) {
		if u, ok := Decode(d); ok && err == nil {
			err = visit(u)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

var errNotYet = api.Errorf(api.CodeUnavailable, "a partial leaf has files only once every depot has been upgraded, and it has an epoch in format 11")

// CheckKey refuses a key that no file may have.
func CheckKey(key string) error {
	if strings.Contains(key, view.FileSeparator) {
		return api.Errorf(api.CodeBadKey, "a file's key cannot have a zero byte")
	}
	return store.CheckKey(key)
}

// read runs a query on one view, for a key or a prefix.
func (b *Book) read(key string, isPrefix bool, query func(*view.View) error) (api.View, error) {
	return b.Front.Read(func(v *view.View) error {
		if err := cmp.Or(b.Store.CheckRead(key, isPrefix), v.Withheld.CheckPrefix(view.FilePrefix+key)); err != nil {
			return err
		} else if !b.HasDescriptions() {
			return errNotYet
		}
		return query(v)
	})
}

func latestFirst(a, b Upload) int {
	return cmp.Or(b.Time.Compare(a.Time), strings.Compare(a.Name, b.Name))
}

// Uploads returns all of a key's, with the one that shows first.
func (b *Book) Uploads(ctx context.Context, key string) (uploads []Upload, about api.View, err error) {
	if err := CheckKey(key); err != nil {
		return nil, about, err
	}
	about, err = b.read(key, false, func(v *view.View) error {
		return each(ctx, v, key+view.FileSeparator, key+"\x01", func(u Upload) error {
			uploads = append(uploads, u)
			return nil
		})
	})
	slices.SortFunc(uploads, latestFirst)
	return uploads, about, err
}

// Find returns the upload with a number, or with none the one that shows.
func (b *Book) Find(ctx context.Context, key, number string) (Upload, api.View, error) {
	uploads, about, err := b.Uploads(ctx, key)
	for _, u := range uploads {
		if err == nil && (number == "" || u.Name == key+view.FileSeparator+number) {
			return u, about, nil
		}
	}
	return Upload{}, about, cmp.Or(err, ErrNoSuch(key))
}

// ErrNoSuch says that a key has no file, or not the upload that was asked for.
func ErrNoSuch(key string) error {
	return api.Errorf(api.CodeNotFound, "there is no such file under the key %q", key)
}

// List returns a page of files.
func (b *Book) List(ctx context.Context, q api.Query) (page api.FilePage, err error) {
	leave, err := b.Front.AwaitPageTurn(ctx)
	if err != nil {
		return page, err
	}
	defer leave()
	var keys [][]Upload
	from := q.Prefix
	if q.After != "" {
		from = max(from, q.After+"\x01")
	}
	page.View, err = b.read(q.Prefix, true, func(v *view.View) error {
		for d, err := range v.Descriptions(ctx, from, q.Prefix+view.SegmentMark) {
			u, ok := Decode(d)
			switch n, key := len(keys), view.FileKey(d.Name); {
			case err != nil:
				return err
			case !ok || !strings.HasPrefix(key, q.Prefix) || b.Store.CheckRead(key, false) != nil:
			case n > 0 && view.FileKey(keys[n-1][0].Name) == key:
				keys[n-1] = append(keys[n-1], u)
			case n == q.Limit:
				page.Next = new(view.FileKey(keys[n-1][0].Name))
				return nil
			default:
				keys = append(keys, []Upload{u})
			}
		}
		return nil
	})
	page.Files = []api.File{}
	for _, uploads := range keys {
		slices.SortFunc(uploads, latestFirst)
		file := uploads[0].API()
		for _, u := range uploads[1:] {
			file.Conflicts = append(file.Conflicts, u.API())
		}
		page.Files = append(page.Files, file)
	}
	return page, err
}
