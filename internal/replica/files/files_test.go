package files

import (
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/replica/roster"
	"github.com/tidewater-freight/tideline/internal/storage/blob"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

var sample = Upload{blob.Blob{Name: NameOf("visit/7", 0xabc), Origin: "ada", Size: 4812345, SHA256: [32]byte{0x9f, 0x2c}}, time.UnixMilli(1800000000123).UTC(), []string{}}

func FuzzDescription(f *testing.F) {
	f.Add(sample.Encode())
	f.Fuzz(func(t *testing.T, doc []byte) {
		u, ok := Decode(view.Description{Doc: doc})
		if again, isSound := Decode(view.Description{Doc: u.Encode()}); ok && (!isSound || !reflect.DeepEqual(again, u)) {
			t.Fatalf("%+v came back as %+v", u, again)
		}
	})
}

func TestWhoKeeps(t *testing.T) {
	var list roster.Roster
	for i := range 20 {
		list = append(list, roster.Member{Name: fmt.Sprintf("d%02d", i), Writer: 1, Format: epoch.Format11})
	}
	keepers := func(want ...string) {
		t.Helper()
		var got []string
		for _, k := range SitesOf(list).Keepers {
			got = append(got, k.Name)
		}
		if !slices.Equal(got, want) {
			t.Errorf("the keepers are %v, want %v", got, want)
		}
	}
	for i := range 5 {
		list[i].Hub, list[i].Keeps = true, i > 1
	}
	keepers("d02", "d03", "d04") // those that have files, among the hubs
	list[0].Removed, list[2].Format = true, epoch.Format10
	keepers("d01", "d03", "d04")
	list[3].Removed, list[9].Keeper = true, true
	keepers("d04", "d09") // one offer is too few
	list[7].Keeper, list[8].Keeper = true, true
	if keepers("d07", "d08", "d09"); !slices.Equal(SitesOf(list).Others, []string{"d04"}) {
		t.Errorf("readers also ask %v", SitesOf(list).Others)
	}
}
