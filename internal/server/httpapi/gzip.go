package httpapi

import (
	"bytes"
	"net/http"
	"strconv"
	"strings"
	"sync"

	"github.com/klauspost/compress/gzip"
)

// minGzipBytes is about one packet. A shorter answer would arrive no sooner.
const minGzipBytes = 1400

// gzipAccepted marks an answer that [send] may compress.
type gzipAccepted struct{ http.ResponseWriter }

// Unwrap is for [http.ResponseController].
func (g gzipAccepted) Unwrap() http.ResponseWriter { return g.ResponseWriter }

// compressing returns w, marked if the client asked for gzip.
func compressing(w http.ResponseWriter, r *http.Request) http.ResponseWriter {
	w.Header().Set("Vary", "Accept-Encoding")
	for offer := range strings.SplitSeq(r.Header.Get("Accept-Encoding"), ",") {
		name, weight, _ := strings.Cut(strings.ReplaceAll(offer, " ", ""), ";q=")
		q, err := strconv.ParseFloat(weight, 64)
		refused := err == nil && q == 0
		if strings.EqualFold(name, "gzip") && !refused {
			return gzipAccepted{w}
		}
	}
	return w
}

var gzipWriters = sync.Pool{New: func() any {
	w, _ := gzip.NewWriterLevel(nil, gzip.BestSpeed) // the level is valid
	return w
}}

func gzipped(body []byte) []byte {
	var out bytes.Buffer
	w := gzipWriters.Get().(*gzip.Writer)
	w.Reset(&out)
	_, _ = w.Write(body) // a buffer cannot fail
	_ = w.Close()
	w.Reset(nil)
	gzipWriters.Put(w)
	return out.Bytes()
}
