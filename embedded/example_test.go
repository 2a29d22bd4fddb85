package embedded_test

import (
	"context"
	"fmt"
	"log"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/client"
	"github.com/tidewater-freight/tideline/embedded"
)

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

// depot enrolls a depot in the swarm whose authority is in dir, and describes its node.
func depot(dir, name string, peers ...string) embedded.Config {
	return embedded.Config{
		DataDir:        filepath.Join(dir, name),
		CredentialFile: must(embedded.Enroll(dir, name)),
		Listen:         "127.0.0.1:0",
		Peers:          peers,
		Log:            slog.New(slog.DiscardHandler),
	}
}

// One node, whose data outlasts it.
func Example() {
	ctx := context.Background()
	dir := must(os.MkdirTemp("", "tideline"))
	defer os.RemoveAll(dir)
	check(embedded.NewSwarm(dir))
	oslo := depot(dir, "oslo")
	check(embedded.Init(ctx, oslo.DataDir, oslo.CredentialFile))

	node := must(embedded.Start(oslo))
	must(node.Client().Put(ctx, "crane/7", map[string]string{"status": "idle"}))
	check(node.Close())

	node = must(embedded.Start(oslo))
	defer node.Close()
	doc, _, err := node.Client().Get(ctx, "crane/7")
	check(err)
	fmt.Println(string(doc.Doc))
	// Output: {"status":"idle"}
}

// A second depot joins the first with an empty folder, and watches what is written there.
func Example_twoDepots() {
	ctx := context.Background()
	dir := must(os.MkdirTemp("", "tideline"))
	defer os.RemoveAll(dir)
	check(embedded.NewSwarm(dir))
	first := depot(dir, "oslo")
	check(embedded.Init(ctx, first.DataDir, first.CredentialFile))
	oslo := must(embedded.Start(first))
	defer oslo.Close()
	bergen := must(embedded.Start(depot(dir, "bergen", oslo.PeerAddr())))
	defer bergen.Close()

	receipt := must(oslo.Client().Put(ctx, "crane/7", map[string]string{"status": "held"}, client.Copies(2, time.Minute)))
	fmt.Println("copies:", receipt.Copies)
	for event, err := range bergen.Client().Watch(ctx, client.WatchOptions{Where: []byte(`{"status": "held"}`)}) {
		check(err)
		if event.Type == api.EventChange {
			fmt.Println("held:", event.Keys)
			break
		}
	}
	// Output:
	// copies: 2
	// held: [crane/7]
}
