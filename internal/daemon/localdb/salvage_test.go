package localdb

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/syndtr/goleveldb/leveldb"
)

func TestSalvageLosesOnlyWhatLayInTheDamagedBlock(t *testing.T) {
	const keys = 3000
	for pattern, mayLose := range map[string]int{"CURRENT": 0, "MANIFEST-*": 0, "*.ldb": 200, "*.log": 500} {
		t.Run(pattern, func(t *testing.T) {
			must := func(err error) {
				t.Helper()
				if err != nil {
					t.Fatal(err)
				}
			}
			cfg := Config{Dir: filepath.Join(t.TempDir(), "db"), Version: "1"}
			want := map[string]string{}
			// Opening it again turns the first round's log into a table.
			for round := range 2 {
				db, err := Open(cfg)
				must(err)
				var b leveldb.Batch
				for i := round * keys / 2; i < keys; i++ {
					key := fmt.Sprint("k", i)
					want[key] = rand.Text() + rand.Text()
					b.Put([]byte(key), []byte(want[key]))
					if round == 1 && i%7 == 0 {
						want[key] = ""
						b.Delete([]byte(key))
					}
					if i%100 == 99 {
						must(db.Commit(&b))
					}
				}
				must(db.Close())
			}

			files, _ := filepath.Glob(filepath.Join(cfg.Dir, pattern))
			content, err := os.ReadFile(files[0])
			must(err)
			content[len(content)/4] ^= 1
			must(os.WriteFile(files[0], content, 0o600))
			db, err := Salvage(cfg, func(*DB, *leveldb.Batch) error { return nil })
			must(err)
			defer db.Close()
			lost := 0
			for key, value := range want {
				got, err := db.Find(key)
				must(err)
				if string(got) != value {
					lost++
				}
			}
			if lost > mayLose {
				t.Errorf("%d of %d keys lack their last value", lost, keys)
			}
		})
	}
}

func TestASalvageThatIsCutShortLeavesNoEmptyDatabase(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "db")
	db, err := Open(Config{Dir: dir + ".new", Version: "1"})
	if err != nil {
		t.Fatal(err)
	}
	var b leveldb.Batch
	b.Put([]byte("k"), []byte("v"))
	if err := errors.Join(db.Commit(&b), db.Close(), os.Mkdir(dir+".damaged", 0o700)); err != nil {
		t.Fatal(err)
	}
	if db, err = Open(Config{Dir: dir, Version: "1"}); err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	if value, err := db.Find("k"); string(value) != "v" {
		t.Errorf("it has %q: %v", value, err)
	}
}
