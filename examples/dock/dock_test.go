package main

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	_ "modernc.org/sqlite"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/client"
	"github.com/tidewater-freight/tideline/internal/dev/swarm"
)

func TestBookingsThroughAnOutage(t *testing.T) {
	if testing.Short() {
		t.Skip("starts real processes")
	}
	const sinkWaits = 45 * time.Second // for deletes that could be undone, as three of the office's checks have
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Minute+3*sinkWaits)
	defer cancel()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	want := func(err, wanted error) {
		t.Helper()
		if !errors.Is(err, wanted) {
			t.Fatalf("got %v, want %v", err, wanted)
		}
	}
	dir := t.TempDir()
	binary, office := filepath.Join(dir, "tideline"), filepath.Join(dir, "office.db")
	must(exec.Command("go", "build", "-o", binary, "../../cmd/tideline").Run())
	s, err := swarm.Start(ctx, swarm.Config{Binary: binary, Dir: dir, Nodes: 3})
	must(err)
	defer s.Close()
	all := s.Nodes()
	mainland, island := all[:2], all[2:]
	one, err := open(ctx, client.New(mainland[0].URL), time.Hour)
	must(err)
	three, err := open(ctx, client.New(island[0].URL), time.Hour)
	must(err)

	// wantOffice waits until the head office's table, fed by the island's node, lists these bookings.
	db, err := sql.Open("sqlite", office)
	must(err)
	defer db.Close()
	wantOffice := func(wanted string) {
		t.Helper()
		ctx, cancel := context.WithTimeout(ctx, sinkWaits+time.Minute)
		defer cancel()
		must(swarm.Until(ctx, all, func(ctx context.Context) error {
			must(exec.CommandContext(ctx, binary, "sink", "booking/", "--once", "--url", island[0].URL, "--database", office, "--table", "bookings").Run())
			var got string
			must(db.QueryRow(`SELECT coalesce(group_concat(key || ' ' || (doc ->> 'state'), ', ' ORDER BY key), '') FROM bookings`).Scan(&got))
			if got != wanted {
				return fmt.Errorf("the office has %q, want %q", got, wanted)
			}
			return nil
		}))
	}

	// A hold that nobody confirms lets its slot and crane go.
	brief := three
	brief.holdFor = 3 * time.Second
	must(brief.Hold(ctx, Booking{Ship: "Alta", Slot: "1", Crane: "7"}))
	wantOffice("")
	want(three.Confirm(ctx, "Alta"), errGone)
	must(swarm.Converge(ctx, all))

	// Apart, both depots give away crane 7.
	s.Cut(island...)
	must(swarm.Await(ctx, island, func(s api.Status) bool { return s.Stale }))
	must(three.Hold(ctx, Booking{Ship: "Bergen", Slot: "2", Crane: "7", Tons: 300}))
	must(three.Hold(ctx, Booking{Ship: "Brage", Slot: "3", Crane: "8", Tons: 200}))
	must(one.Hold(ctx, Booking{Ship: "Ada", Slot: "1", Crane: "7", Tons: 50}))
	want(one.Hold(ctx, Booking{Ship: "Astrid", Slot: "4", Crane: "7"}), errTaken)
	must(errors.Join(three.Confirm(ctx, "Bergen"), three.Confirm(ctx, "Brage"), one.Confirm(ctx, "Ada")))
	wantOffice("booking/Bergen confirmed, booking/Brage confirmed")
	_, err = swarm.Compact(ctx, mainland)
	must(err)

	s.Heal(island...)
	must(swarm.Converge(ctx, all))
	wantOffice("booking/Ada confirmed, booking/Brage confirmed")
	if lost, err := three.Lost(ctx); err != nil || !slices.Equal(lost, []string{"Bergen"}) {
		t.Errorf("the island lost %v, %v", lost, err)
	}
	if heavy, err := one.Heavy(ctx, 100); err != nil || len(heavy) != 1 || heavy[0].Ship != "Brage" {
		t.Errorf("the heavy ships are %v, %v", heavy, err)
	}
	must(one.Hold(ctx, Booking{Ship: "Astrid", Slot: "2", Crane: "9"})) // the slot fell with the crane
	must(one.Release(ctx, "Brage"))
	wantOffice("booking/Ada confirmed, booking/Astrid held")
}
