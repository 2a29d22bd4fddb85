package sink

import (
	"strings"
	"testing"
)

func TestAnAddressIsNeverTakenForAFile(t *testing.T) {
	for address, want := range map[string]string{
		"office.db": "file", "/srv/a=b/mail@2027.db": "file", "file:///srv/office.db": "file",
		"postgres://office:secret@db/freight":          "postgres",
		"host=db dbname=freight password=secret":       "postgres",
		"sslmode=require user=office":                  "postgres",
		"postgresql+psycopg://office:secret@db/x":      "refused",
		"jdbc:postgresql://db/freight?password=secret": "refused",
		"Host=db;Username=office;Password=secret":      "refused",
		"office:secret@tcp(db)/freight":                "refused",
		"postgres:/db/freight":                         "refused",
	} {
		got := "refused"
		if db, postgres, err := connect(address); err == nil {
			db.Close()
			got = map[bool]string{false: "file", true: "postgres"}[postgres]
		}
		if got != want {
			t.Errorf("%s: %s, want %s", address, got, want)
		}
	}
}

func TestNoErrorHasThePassword(t *testing.T) {
	for address, want := range map[string]string{
		"host = db password = Tr0mso sslmode = verify-full sslrootcert = no-such.crt": "no-such.crt",
		"host=db password=my Tr0mso":                         "failed to parse",
		`host=db password='it\'s Tr0mso' sslmode=odd`:        "sslmode",
		"postgres://office@db/x?password=Tr0mso&sslmode=odd": "sslmode",
		"postgres://office:Tr0mso/harbour@db/x":              "",
	} {
		if _, _, err := connect(address); err == nil || strings.Contains(err.Error(), "Tr0mso") || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: %v", address, err)
		}
	}
}
