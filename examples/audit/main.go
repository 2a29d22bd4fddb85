// Audit has a ship correct a manifest, and then asks ashore who changed it and what it said before.
//
//	tideline dev
//	go run ./examples/audit http://127.0.0.1:7400 http://127.0.0.1:7401
package main

import (
	"context"
	"fmt"
	"io"
	"log"
	"os"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/client"
)

func main() {
	if len(os.Args) != 3 {
		log.Fatal("usage: audit SHIP_URL SHORE_URL")
	}
	if err := run(context.Background(), client.New(os.Args[1]), client.New(os.Args[2]), os.Stdout); err != nil {
		log.Fatal(err)
	}
}

// until asks again and again.
func until(holds func() (bool, error)) error {
	for ; ; time.Sleep(200 * time.Millisecond) {
		if ok, err := holds(); ok || err != nil {
			return err
		}
	}
}

func run(ctx context.Context, ship, shore *client.Client, out io.Writer) error {
	const key = "manifest/7"
	if _, err := shore.PutHistory(ctx, "manifests", api.HistorySpec{Prefix: "manifest/", Keep: "43800h"}); err != nil {
		return fmt.Errorf("declare the history: %w", err)
	}
	// A site records nothing until it has heard of that.
	if err := until(func() (bool, error) {
		all, err := shore.Histories(ctx)
		return !slices.ContainsFunc(all, func(h api.DeclaredHistory) bool { return len(h.WaitingFor) > 0 }), err
	}); err != nil {
		return err
	}
	made, err := shore.Put(ctx, key, map[string]int{"tons": 20}, client.Actor("the agent"))
	if err == nil {
		_, err = ship.After(made.Change).Patch(ctx, key, map[string]int{"tons": 25}, client.Actor("the mate"))
	}
	if err != nil {
		return fmt.Errorf("write the manifest: %w", err)
	}

	// An answer says how far it is complete, so an auditor can wait until that is far enough.
	var history api.RecordPage
	asked := time.Now()
	err = until(func() (_ bool, err error) {
		history, err = shore.History(ctx, key)
		_, complete, _ := history.Complete()
		return complete.After(asked), err
	})
	for _, r := range history.Records {
		fmt.Fprintf(out, "%s at %s: %s from %s to %s\n", r.Actor, r.Node, r.Op, r.Before, r.After)
	}
	return err
}
