package credential

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func newSwarm(t testing.TB, names ...string) (dir string) {
	dir = filepath.Join(t.TempDir(), "swarm")
	if err := errors.Join(NewSwarm(dir), Enroll(dir, names...)); err != nil {
		t.Fatal(err)
	}
	return dir
}

func read(dir, file string) []byte { return must(os.ReadFile(filepath.Join(dir, file))) }

func load(dir, name string) *Credential { return must(Load(filepath.Join(dir, name+".pem"))) }

func TestFilesArePrivateAndTheAuthorityIsKept(t *testing.T) {
	dir := newSwarm(t, "a", "authority")
	before := read(dir, AuthorityFile)
	if err := NewSwarm(dir); !errors.Is(err, fs.ErrExist) || !bytes.Equal(before, read(dir, AuthorityFile)) {
		t.Errorf("a second NewSwarm gave %v, or changed the authority", err)
	}
	entries := must(os.ReadDir(dir))
	if len(entries) != 3 {
		t.Errorf("the folder holds %v", entries)
	}
	for _, entry := range entries {
		if mode := must(entry.Info()).Mode(); mode != 0o600 {
			t.Errorf("%s has mode %v", entry.Name(), mode)
		}
	}
}

func TestOneUnsafeNameEnrolsNobody(t *testing.T) {
	dir := newSwarm(t)
	for _, name := range []string{"", "..", "../x", "a/b", ".hidden", "-flag", "a b", "a\n", "é", strings.Repeat("x", 64)} {
		if Enroll(dir, "fine", name) == nil {
			t.Errorf("enrolled %q", name)
		}
	}
	if entries := must(os.ReadDir(dir)); len(entries) != 1 {
		t.Errorf("the folder holds %v", entries)
	}
}

func TestVerify(t *testing.T) {
	dir := newSwarm(t, "a", "b")
	a, b := load(dir, "a"), load(dir, "b").Certificate()
	authority := must(parseBundle(read(dir, AuthorityFile), 1))
	sign := func(parent *x509.Certificate, key any, from time.Time) *x509.Certificate {
		template := &x509.Certificate{Subject: pkix.Name{CommonName: "b"}, NotBefore: from, NotAfter: noExpiry}
		public := b.PrivateKey.(ed25519.PrivateKey).Public()
		return must(x509.ParseCertificate(must(x509.CreateCertificate(rand.Reader, template, parent, public, key))))
	}
	for name, c := range map[string]struct {
		cert *x509.Certificate
		want error
	}{
		"a member":                  {b.Leaf, nil},
		"issued ahead of our clock": {sign(authority.certs[0], authority.key, time.Now().AddDate(50, 0, 0)), nil},
		"another swarm's":           {load(newSwarm(t, "b"), "b").Certificate().Leaf, ErrForeign},
		"signed by a member":        {sign(b.Leaf, b.PrivateKey, time.Now()), ErrForeign},
		"the authority itself":      {a.authority, ErrForeign},
	} {
		if id, err := a.Verify(c.cert); !errors.Is(err, c.want) || (id.Name == "b") != (c.want == nil) {
			t.Errorf("%s: got %+v, %v", name, id, err)
		}
	}
}

func TestReloadTakesOnlyARenewal(t *testing.T) {
	dir := newSwarm(t, "a", "b")
	a := load(dir, "a")
	first := a.Identity()
	for name, text := range map[string][]byte{
		"another depot": read(dir, "b.pem"),
		"another swarm": read(newSwarm(t, "a"), "a.pem"),
		"cut short":     read(dir, "a.pem")[:900],
		"the wrong key": append(read(dir, "a.pem"), read(dir, AuthorityFile)[bytes.Index(read(dir, AuthorityFile), []byte("-----BEGIN PRIVATE")):]...),
	} {
		if err := os.WriteFile(a.path, text, 0o600); err != nil {
			t.Fatal(err)
		}
		if a.Reload() == nil || a.Identity() != first {
			t.Errorf("took up %s", name)
		}
	}
	if err := errors.Join(Enroll(dir, "a"), a.Reload()); err != nil || a.Identity().Serial == first.Serial {
		t.Errorf("renewal gave %+v, %v", a.Identity(), err)
	}
}

func FuzzParse(f *testing.F) {
	dir := newSwarm(f, "a")
	f.Add(read(dir, "a.pem"))
	f.Add(read(dir, AuthorityFile))
	f.Fuzz(func(t *testing.T, text []byte) {
		if c, err := parse(text); err == nil && c.Name() != "a" {
			t.Fatalf("forged a credential for %q", c.Name())
		}
	})
}

func BenchmarkEnroll1000(b *testing.B) {
	dir := newSwarm(b)
	var names []string
	for i := range 1000 {
		names = append(names, fmt.Sprint("depot-", i))
	}
	for b.Loop() {
		if err := Enroll(dir, names...); err != nil {
			b.Fatal(err)
		}
	}
}
