package store_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// beatenByAnObject returns a depot whose text at /cargo has lost to another's edit of that object's members.
func beatenByAnObject(t *testing.T, adjust func(*store.Config)) claimant {
	depots := newClaimants(t, 2, adjust)
	loser, winner := depots[0], depots[1]
	winner.make(plainEdit(api.Put, "a", `{"cargo":{"tons":5,"hold":{"deck":1}}}`))
	loser.take(winner.TakeOwn())
	loser.make(plainEdit(api.Patch, "a", `{"cargo":"seized"}`))
	winner.make(plainEdit(api.Patch, "a", `{"cargo":{"tons":6,"hold":{"deck":2}}}`))
	loser.take(winner.TakeOwn())
	return loser
}

func listInto(listed *[]string) func(*store.Config) {
	return func(c *store.Config) {
		c.Superseded = func(values []store.Superseded) error {
			for _, v := range values {
				*listed = append(*listed, fmt.Sprint(v.Key, v.Path.Pointer(), "=", v.Value, " by ", v.By))
			}
			return nil
		}
	}
}

// quarantined spells out the depot's quarantine.
func (d *depot) quarantined() (entries []string) {
	for _, e := range d.quarantine() {
		entries = append(entries, fmt.Sprint(e.Reason, " ", string(e.Doc)))
	}
	return entries
}

func (d *depot) quarantine() []api.QuarantineEntry {
	v, err := d.View()
	noError(d.t, err)
	defer v.Close()
	page, err := v.Quarantine(d.t.Context(), "", view.QuarantineID{}, api.MaxPageLimit)
	noError(d.t, err)
	return page.Entries
}

var memberEdits = map[string]struct {
	edits []api.Edit
	want  string
}{
	"a patch":     {[]api.Edit{plainEdit(api.Patch, "a", `{"cargo":{"tons":7}}`)}, `{"cargo":{"hold":{"deck":2},"tons":7}}`},
	"a removal":   {[]api.Edit{plainEdit(api.Patch, "a", `{"cargo":{"tons":null,"hold":null}}`)}, `{"cargo":{}}`},
	"a put":       {[]api.Edit{plainEdit(api.Put, "a", `{"cargo":{"tons":7}}`)}, `{"cargo":{"tons":7}}`},
	"a claim":     {[]api.Edit{ifPresent(api.Patch, "a", `{"cargo":{"tons":7}}`)}, `{"cargo":{"hold":{"deck":2},"tons":7}}`},
	"a deeper +1": {[]api.Edit{plainEdit(api.Increment, "a", `{"cargo":{"hold":{"deck":1}}}`)}, `{"cargo":{"hold":{"deck":3},"tons":6}}`},
	"a batch": {
		[]api.Edit{plainEdit(api.Patch, "a", `{"cargo":{"tons":7}}`), plainEdit(api.Patch, "a", `{"cargo":{"tons":8}}`)},
		`{"cargo":{"hold":{"deck":2},"tons":8}}`,
	},
}

func TestAnEditOfMembersListsItsDepotsOwnBeatenValue(t *testing.T) {
	for _, slow := range []bool{false, true} {
		for name, c := range memberEdits {
			t.Run(fmt.Sprint(name, ", slow ", slow), func(t *testing.T) {
				var listed []string
				d := beatenByAnObject(t, listInto(&listed))
				if slow {
					store.DraftAsideFrom(t, 0)
				}
				d.make(c.edits...)
				if got := d.shows("a"); got != c.want {
					t.Errorf("it shows %s; want %s", got, c.want)
				}
				d.make(plainEdit(api.Patch, "a", `{"cargo":{"tons":9}}`))
				if want := []string{`a/cargo="seized" by depot-1`}; !slices.Equal(listed, want) {
					t.Errorf("it has listed %q; want %q", listed, want)
				}
			})
		}
	}
}

func TestAnEditThatSettlesAValueListsNothing(t *testing.T) {
	var listed []string
	for _, patch := range []string{`{"cargo":{}}`, `{"cargo":"free"}`, `{"cargo":null}`} {
		beatenByAnObject(t, listInto(&listed)).make(plainEdit(api.Patch, "a", patch))
	}
	d := beatenByAnObject(t, listInto(&listed))
	_, err := d.WriteFor(store.DryRun(t.Context()), memberEdits["a patch"].edits, "")
	if !errors.Is(err, store.ErrDryRun) || len(listed) > 0 {
		t.Errorf("a dry run ends with %v, and %q has been listed", err, listed)
	}
}

func TestAnEditIsRefusedIfTheValueThatItDisplacesCannotBeListed(t *testing.T) {
	full := errors.New("the disk is full")
	d := beatenByAnObject(t, func(c *store.Config) { c.Superseded = func([]store.Superseded) error { return full } })
	before := d.Seq(d.Writer())
	if _, err := d.Write(memberEdits["a patch"].edits, ""); !errors.Is(err, full) || !errors.Is(err, store.ErrDisk) || d.Seq(d.Writer()) != before {
		t.Errorf("the write ends with %v, and it shows %s", err, d.shows("a"))
	}
}

func TestALeafQuarantinesTheValueThatItDisplaces(t *testing.T) {
	d := beatenByAnObject(t, func(c *store.Config) { c.IsLeaf = true })
	d.make(memberEdits["a patch"].edits...)
	if got, want := d.quarantined(), []string{`recovered {"cargo":"seized"}`}; !slices.Equal(got, want) {
		t.Errorf("its quarantine has %q; want %q", got, want)
	}
}

func TestOnlyAWriteOfTheFieldItselfSettlesAListedValue(t *testing.T) {
	const mark = "\xffsettled/cargo"
	for edit, settles := range map[*api.Edit]bool{
		new(plainEdit(api.Patch, "a", `{"cargo":{"tons":7}}`)): false,
		new(plainEdit(api.Put, "a", `{"cargo":{"tons":7}}`)):   false,
		new(plainEdit(api.Patch, "a", `{"cargo":{}}`)):         true,
		new(plainEdit(api.Patch, "a", `{"cargo":null}`)):       true,
		new(plainEdit(api.Put, "a", `{"cargo":"free"}`)):       true,
		new(plainEdit(api.Put, "a", `{}`)):                     true,
	} {
		isListed := false
		d := newClaimants(t, 1, func(c *store.Config) {
			c.Listed = func(string) []store.Listed {
				if !isListed {
					return nil
				}
				return []store.Listed{{Field: "/cargo", Mark: mark}}
			}
		})[0]
		d.make(plainEdit(api.Put, "a", `{"cargo":{"tons":5}}`))
		isListed = true
		d.make(*edit)
		if settled := len(d.overlayDocs()[mark]) > 0; settled != settles {
			t.Errorf("%s %s settles it: %t", edit.Op, edit.Doc, settled)
		}
	}
}
