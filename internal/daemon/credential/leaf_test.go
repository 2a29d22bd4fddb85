package credential

import (
	"errors"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/share"
)

func TestLeafIsNeverTakenForADepot(t *testing.T) {
	partial, _ := share.New([]string{"ship/ada/", "a b&c=#?%é"}, []string{"ship/ada/"})
	for _, keys := range []share.Share{partial, {}} {
		dir := t.TempDir()
		if err := errors.Join(NewSwarm(dir), Enroll(dir, "oslo"), EnrollLeaves(dir, keys, "ada")); err != nil {
			t.Fatal(err)
		}
		oslo, osloErr := Load(filepath.Join(dir, "oslo.pem"))
		ada, adaErr := Load(filepath.Join(dir, "ada.pem"))
		if err := errors.Join(osloErr, adaErr); err != nil {
			t.Fatal(err)
		}
		cert := ada.Certificate().Leaf
		if id, err := oslo.VerifyLeaf(cert); err != nil || id.Name != "ada" || !id.Leaf || id.Share != keys.Encode() || !reflect.DeepEqual(ada.Share(), keys) {
			t.Errorf("as a leaf it is %+v, %v", id, err)
		}
		if _, err := oslo.Verify(cert); !errors.Is(err, ErrForeign) {
			t.Errorf("as a depot: %v", err)
		}
		if CheckName(cert.Subject.CommonName) == nil {
			t.Errorf("a release without leaves would take %q for a depot", cert.Subject.CommonName)
		}
		if err := Enroll(dir, "ada"); err != nil || ada.Reload() == nil {
			t.Errorf("a running leaf took up a depot's credential: %v", err)
		}
	}
}
