package client

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/tidewater-freight/tideline/api"
)

// ErrCorrupt means that the bytes of a file did not match its SHA-256 when they had all come.
var ErrCorrupt = errors.New("the file does not match its SHA-256")

func filePath(key string) string { return "/v1/files/" + url.PathEscape(key) }

// OnlyUpload makes [Client.DeleteFile] take just one upload, such as one of a file's conflicts.
func OnlyUpload(upload string) WriteOption {
	return func(o *writeOptions) { o.query.Set("upload", upload) }
}

// PutFile streams a file to the node, in place of those that the node has under the key.
// It is retried only if content can be read again, as an [os.File] or a [bytes.Reader] can. It then starts from the present offset.
func (c *Client) PutFile(ctx context.Context, key string, content io.Reader, opts ...WriteOption) (api.FileReceipt, error) {
	req := newWrite(http.MethodPost, filePath(key), opts)
	if from, size, ok := extentOf(content); !ok {
		once := *c
		c, once.retryFor = &once, 0
		req.stream = func() (io.Reader, int64) { return content, -1 }
	} else if size > api.MaxFileBytes {
		return api.FileReceipt{}, api.Errorf(api.CodeTooLarge, "a file has at most %d bytes, which is 1 GiB", api.MaxFileBytes)
	} else {
		req.stream = func() (io.Reader, int64) { return io.NewSectionReader(content.(io.ReaderAt), from, size), size }
	}
	return send[api.FileReceipt](ctx, c, req)
}

func extentOf(content io.Reader) (from, size int64, ok bool) {
	s, ok := content.(interface {
		io.ReaderAt
		io.Seeker
	})
	if !ok {
		return 0, 0, false
	}
	from, err := s.Seek(0, io.SeekCurrent) // which fails for a pipe
	end, _ := s.Seek(0, io.SeekEnd)
	return from, end - from, err == nil && end > from // a file of /proc says that it is empty
}

// GetFile copies a file to w, and checks its hash. It waits for as long as the node is fetching the bytes, and goes
// on from where it was if the connection breaks. After an error, what was written is useless. The result has no Node or Time.
func (c *Client) GetFile(ctx context.Context, key string, w io.Writer) (api.File, error) {
	return c.GetUpload(ctx, key, "", w)
}

// GetUpload is [Client.GetFile] for one upload, such as one of a file's conflicts.
func (c *Client) GetUpload(ctx context.Context, key, upload string, w io.Writer) (api.File, error) {
	d := &download{File: api.File{Key: key, Upload: upload}, out: w}
	sum, deadline := sha256.New(), time.Time{}
	for attempt := 0; ; attempt++ {
		before := d.written
		isWhole, err := c.download(ctx, d, io.MultiWriter(d, sum))
		if err == nil || d.written > before || attempt == 0 {
			attempt, deadline = 0, time.Now().Add(c.retryFor)
		}
		switch {
		case isWhole && hex.EncodeToString(sum.Sum(nil)) != d.SHA256:
			return d.File, ErrCorrupt
		case isWhole || d.failure != nil:
			return d.File, d.failure
		case err != nil && (!passing(err) || !time.Now().Before(deadline)):
			return d.File, err
		case !pause(ctx, backOff(attempt)):
			return d.File, errors.Join(ctx.Err(), err)
		}
	}
}

type download struct {
	api.File
	out     io.Writer
	written int64
	failure error // of out
}

func (d *download) Write(p []byte) (n int, _ error) {
	n, d.failure = d.out.Write(p)
	d.written += int64(n)
	return n, d.failure
}

// download makes one request. It reports neither an error nor the end if the node is still fetching the bytes.
func (c *Client) download(ctx context.Context, d *download, to io.Writer) (isWhole bool, _ error) {
	req := request{method: http.MethodGet, path: filePath(d.Key), header: http.Header{}, patience: answerWithin}
	if d.Upload != "" {
		req.path += "?upload=" + url.QueryEscape(d.Upload)
	}
	if req.header.Set("Accept-Encoding", "identity"); d.written > 0 {
		req.header.Set("Range", fmt.Sprintf("bytes=%d-", d.written))
	}
	resp, err := c.exchange(ctx, req)
	if err != nil {
		return false, err
	}
	defer resp.Body.Close()
	if resp.StatusCode == http.StatusAccepted {
		_, _ = io.Copy(io.Discard, resp.Body) // so that the connection can be used again
		return false, nil
	}
	d.Upload, d.SHA256 = resp.Header.Get(api.HeaderUpload), resp.Header.Get(api.HeaderSHA256)
	if d.Size, err = strconv.ParseInt(resp.Header.Get(api.HeaderSize), 10, 64); err != nil {
		return false, fmt.Errorf("%s did not answer with a file", c.base)
	}
	if resp.StatusCode == http.StatusOK { // a proxy may have ignored the range
		_, err = io.CopyN(io.Discard, resp.Body, d.written)
	}
	if err == nil {
		_, err = io.CopyBuffer(to, resp.Body, make([]byte, min(max(d.Size, bytes.MinRead), 256<<10)))
	}
	if d.written < d.Size {
		return false, fmt.Errorf("%w: the file ended early: %w", ErrUnreachable, errors.Join(err, io.ErrUnexpectedEOF))
	}
	return true, nil
}

// DeleteFile erases the uploads that the node has seen under a key. It succeeds if there are none.
func (c *Client) DeleteFile(ctx context.Context, key string, opts ...WriteOption) (api.Receipt, error) {
	return c.write(ctx, http.MethodDelete, filePath(key), nil, opts)
}

// FilesPage reads one page of descriptions. It fetches no bytes.
func (c *Client) FilesPage(ctx context.Context, q api.Query) (api.FilePage, error) {
	return call[api.FilePage](ctx, c, get(listPath("/v1/files", q)))
}

// Files yields the descriptions of all the files under a prefix, in the manner of [Client.Scan].
func (c *Client) Files(ctx context.Context, prefix string) iter.Seq2[api.File, error] {
	return pages(api.Query{Prefix: prefix}, func(q api.Query) ([]api.File, *string, error) {
		page, err := c.FilesPage(ctx, q)
		return page.Files, page.Next, err
	})
}
