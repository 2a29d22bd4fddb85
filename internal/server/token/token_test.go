package token

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestIssueAndRevoke(t *testing.T) {
	path := filepath.Join(t.TempDir(), "tokens")
	secrets := map[Role]string{None: "tl_guess"}
	for role := Read; role <= Admin; role++ {
		secret, err := Issue(path, "for "+role.String(), role)
		if err != nil {
			t.Fatal(err)
		}
		secrets[role] = secret
	}
	set, err := Load(path)
	if err != nil {
		t.Fatal(err)
	}
	text, _ := os.ReadFile(path)
	for want, secret := range secrets {
		if got := set.Role(secret); got != want || strings.Contains(string(text), secret) {
			t.Errorf("the %s token has role %s, in\n%s", want, got, text)
		}
	}

	rewrite := func(text string) error {
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		return set.Reload()
	}
	if rewrite("oops") == nil || set.Role(secrets[Admin]) != Admin {
		t.Error("a broken file must be refused, and change nothing")
	}
	if _, err := Issue(path, "x", Read); err == nil {
		t.Error("added a token to a file that is not a token file")
	}
	if err := rewrite(strings.Replace(string(text), "\nadmin", "\n# admin", 1)); err != nil {
		t.Fatal(err)
	}
	if set.Role(secrets[Admin]) != None || set.Role(secrets[Write]) != Write {
		t.Error("commenting a line out must revoke that token alone")
	}
}

func TestNameCannotAddALine(t *testing.T) {
	if _, err := Issue(filepath.Join(t.TempDir(), "tokens"), "x\nadmin "+strings.Repeat("0", 64), Read); err == nil {
		t.Error("accepted a name with a line break")
	}
}

func FuzzParse(f *testing.F) {
	f.Add(header + "\nread " + strings.Repeat("ab", 32) + " name\n")
	f.Add(header + "\nadmin\nnone 00")
	f.Add("# tideline tokens v2\n")
	f.Fuzz(func(t *testing.T, text string) {
		parsed, _ := parse(text)
		for _, grant := range parsed {
			if role := grant.Role; role == None || !strings.Contains(text, header) || !strings.Contains(text, role.String()) {
				t.Fatalf("%q grants %s", text, role)
			}
		}
	})
}
