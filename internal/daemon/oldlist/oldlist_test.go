package oldlist_test

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/syndtr/goleveldb/leveldb"
	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/daemon/localdb"
	"github.com/tidewater-freight/tideline/internal/daemon/oldlist"
	"github.com/tidewater-freight/tideline/internal/protocol/aside"
	"github.com/tidewater-freight/tideline/internal/storage/segment"
	"github.com/tidewater-freight/tideline/lab/nodetest"
)

// Package e2e opens folders and a backup that the real release wrote. These tests stage what those lack.

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// record returns a value's place and its record, or with left the record of its leaving.
func record(serial uint64, key string, left bool) (place string, stored []byte) {
	place = string((&segment.Value{Key: key, Field: "/f", Value: "1"}).Place())
	texts := []string{key, "/f", "bergen", "7-" + key[1:], "1", ""}
	if left {
		texts[1], texts[4], texts[5] = "", "", place
	}
	stored = wire.AppendVarint(wire.AppendUvarint(nil, serial), 0)
	for _, text := range texts {
		stored = wire.AppendString(stored, text)
	}
	return place, wire.AppendVarint(stored, 1000)
}

// writeOldFiles lists k1 and k2 and has settled k3. Only the spool has k4. It has a copy of bergen's k5, and has discarded k6 from that.
func writeOldFiles(t *testing.T, dir string) {
	db, err := localdb.Open(localdb.Config{Dir: filepath.Join(dir, "superseded"), Version: "3"})
	must(t, err)
	var b leveldb.Batch
	var spool []byte
	for i := range uint64(4) {
		place, stored := record(i+1, fmt.Sprint("k", i+1), false)
		spool = append(base64.RawStdEncoding.AppendEncode(spool, binary.BigEndian.AppendUint64(slices.Clone(stored), xxh3.Hash(stored))), '\n')
		if i == 2 {
			place, stored = record(5, "k3", true)
		}
		if i < 3 {
			b.Put([]byte("o"+place), stored)
		}
	}
	for prefix, keys := range map[string][]string{"k": {"k5", "k6"}, "d": {"k6"}} {
		for _, key := range keys {
			place, stored := record(0, key, prefix == "d")
			b.Put([]byte(prefix+"COPYOFBERGEN"+place), stored)
		}
	}
	b.Put([]byte("pCOPYOFBERGEN"), []byte(`{"owner":"bergen","kept":2,"until":700}`))
	b.Put([]byte("a"), []byte(`{"owner":"alpha","age":5,"serial":5,"spooled":4,"id":"LISTOFOSLO12"}`))
	must(t, db.Commit(&b))
	must(t, db.Close())
	must(t, os.WriteFile(filepath.Join(dir, "superseded.spool"), spool, 0o600))
}

func wantListed(t *testing.T, d *nodetest.Depot, owner string, want ...string) {
	t.Helper()
	page, err := d.Node.Lists().Aside.Read(aside.List{Reason: api.ReasonSuperseded, Owner: owner}, aside.Query{})
	var got []string
	for _, v := range page.Values {
		got = append(got, v.Key)
	}
	if err != nil || !slices.Equal(got, want) {
		t.Errorf("%s's list has %v, want %v: %v", owner, got, want, err)
	}
}

func stopped(t *testing.T) *nodetest.Depot {
	d := nodetest.Found(t)
	d.Stop()
	writeOldFiles(t, d.DataDir())
	return d
}

func TestAListAndItsCopiesAreCarriedOverHoweverOftenThatIsCutShort(t *testing.T) {
	d := stopped(t)
	for _, gone := range []string{"nothing", "nothing again", "superseded.spool"} {
		_ = os.Remove(filepath.Join(d.DataDir(), gone))
		d.Start()
		wantListed(t, d, "alpha", "k1", "k2", "k4")
		wantListed(t, d, "bergen", "k5")
		if oldlist.Exists(d.DataDir()) || !d.Node.Lists().Aside.Whole() {
			t.Fatal("it has not finished")
		}
		d.Stop()
		writeOldFiles(t, d.DataDir()) // as if it had stopped before it deleted them
	}
}

func TestTheOldFilesStayUntilTheSegmentsCanBeWritten(t *testing.T) {
	d := stopped(t)
	obstacle := filepath.Join(d.DataDir(), segment.Dir, "owner.tmp")
	must(t, os.MkdirAll(filepath.Join(obstacle, "full"), 0o700))
	d.Start()
	status, err := d.Client.Status(t.Context())
	if err != nil || !strings.Contains(fmt.Sprint(status.Alarms), "carry over") || d.Node.Lists().Aside.Whole() || !oldlist.Exists(d.DataDir()) {
		t.Fatalf("the alarms are %q: %v", status.Alarms, err)
	}
	must(t, os.RemoveAll(obstacle))
	nodetest.Eventually(t, "the list is whole", d.Node.Lists().Aside.Whole)
	wantListed(t, d, "alpha", "k1", "k2", "k4")
}

func TestTheSpoolMakesUpForADamagedDatabase(t *testing.T) {
	d := stopped(t)
	logs, _ := filepath.Glob(filepath.Join(d.DataDir(), "superseded", "*.log"))
	must(t, os.Truncate(logs[0], 40))
	if oldlist.Inspect(t.Context(), d.DataDir()) == nil {
		t.Error("the old files pass for sound")
	}
	d.Start()
	wantListed(t, d, "alpha", "k1", "k2", "k3", "k4") // what is in doubt stays listed
	if status, _ := d.Client.Status(t.Context()); !strings.Contains(fmt.Sprint(status.Alarms), "damaged") {
		t.Errorf("the alarms are %q", status.Alarms)
	}
}

func TestASpooledRecordOfALeavingIsNoValue(t *testing.T) {
	d := stopped(t)
	spool, err := os.OpenFile(filepath.Join(d.DataDir(), "superseded.spool"), os.O_APPEND|os.O_WRONLY, 0)
	must(t, err)
	_, stored := record(6, "k4", true)
	_, err = fmt.Fprintln(spool, base64.RawStdEncoding.EncodeToString(binary.BigEndian.AppendUint64(stored, xxh3.Hash(stored))))
	must(t, err)
	must(t, spool.Close())
	d.Start()
	wantListed(t, d, "alpha", "k1", "k2")

	lists := d.Node.Lists().Aside
	must(t, lists.Add(lists.Superseded(), []segment.Value{{Key: "k3", Keep: aside.DefaultKeepFor}})) // as f4a07a2b carried it
	wantListed(t, d, "alpha", "k1", "k2")
}
