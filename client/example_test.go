package client_test

import (
	"context"
	"fmt"
	"log"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/client"
)

func Example() {
	ctx := context.Background()
	c := client.New(nodeURL)

	if _, err := c.Put(ctx, "crane/7", map[string]any{"status": "idle"}); err != nil {
		log.Fatal(err)
	}
	if _, err := c.Increment(ctx, "crane/7", map[string]int{"moves": 1}); err != nil {
		log.Fatal(err)
	}
	for doc, err := range c.Scan(ctx, "crane/") {
		if err != nil {
			log.Fatal(err)
		}
		fmt.Printf("%s %s\n", doc.Key, doc.Doc)
	}
	// Output: crane/7 {"moves":1,"status":"idle"}
}

// A conditional write is a claim. This node refuses a rival at once; a rival at
// a depot that is cut off is settled later, so check Final before relying on it.
func ExampleIfAbsent() {
	ctx := context.Background()
	c := client.New(nodeURL)

	for _, ship := range []string{"Ada", "Grace"} {
		_, err := c.Put(ctx, "hold/berth-2", map[string]string{"ship": ship}, client.IfAbsent())
		switch {
		case err == nil:
			fmt.Println(ship, "holds the berth")
		case api.CodeOf(err) == api.CodePreconditionFailed:
			fmt.Println(ship, "must wait")
		default:
			log.Fatal(err)
		}
	}
	// Output:
	// Ada holds the berth
	// Grace must wait
}

func ExampleClient_Watch() {
	ctx := context.Background()
	c := client.New(nodeURL)

	for event, err := range c.Watch(ctx, client.WatchOptions{Prefix: "dock/", Docs: true}) {
		if err != nil {
			log.Fatal(err)
		}
		switch event.Type {
		case api.EventReady, api.EventReset:
			// No change is missed from here on, so this is the moment to scan.
			// The example makes a change instead.
			if _, err := c.Put(ctx, "dock/3", map[string]bool{"free": true}); err != nil {
				log.Fatal(err)
			}
		case api.EventChange:
			fmt.Printf("%s %s\n", event.Docs[0].Key, event.Docs[0].Doc.Doc)
			return
		}
	}
	// Output: dock/3 {"free":true}
}
