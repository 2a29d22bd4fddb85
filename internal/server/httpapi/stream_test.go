package httpapi

import (
	"net/http/httptest"
	"testing"
	"time"
)

// timedRecorder notes the most that was written under one deadline.
type timedRecorder struct {
	*httptest.ResponseRecorder
	renewedAt, most int
}

func (r *timedRecorder) SetWriteDeadline(time.Time) error { r.renewedAt = r.Body.Len(); return nil }

func (r *timedRecorder) Write(b []byte) (int, error) {
	r.most = max(r.most, r.Body.Len()+len(b)-r.renewedAt)
	return r.ResponseRecorder.Write(b)
}

func TestALargeEventHasTimeForEachPiece(t *testing.T) {
	w := &timedRecorder{ResponseRecorder: httptest.NewRecorder()}
	out := stream{w: &exchange{ResponseWriter: w, server: new(Server), request: httptest.NewRequest("GET", "/", nil)}}
	if n, err := out.Write(make([]byte, 1<<20)); n != 1<<20 || err != nil || w.most > answerPieceBytes {
		t.Errorf("it wrote %d bytes, up to %d of them under one deadline: %v", n, w.most, err)
	}
}
