package aside

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/storage/segment"
)

// stillHost only tells the time.
type stillHost struct{ host.Host }

func (stillHost) Now() time.Time { return time.Unix(1e9, 0) }

func TestAFileThatAJobLetsGoDuringAReviewIsSwept(t *testing.T) {
	a, d := withOneSegment(t, owed)
	a.host, a.Linger = stillHost{}, time.Hour
	files := []segment.ID{d.segments[0].id}
	a.duties, a.dutiesAsOf = []*duty{d}, a.version()

	a.catalog.invalidate(d.key()) // the job ends before the review has come to the folder
	if a.sweep(files); len(a.unnamedSince) > 0 {
		t.Fatal("a file that the duties name is to be deleted")
	}
	a.duties, a.dutiesAsOf = nil, a.version()
	if a.sweep(files); len(a.unnamedSince) != 1 {
		t.Error("the next review did not find the file unnamed")
	}
}
