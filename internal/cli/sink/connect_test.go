package sink

import "testing"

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
