// This program stands for an application that lives in a module of its own.
package main

import (
	"context"
	"fmt"
	"log"
	"os"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/client"
)

func main() {
	ctx, depot := context.Background(), client.New(os.Args[1])
	booking := api.Edit{Op: api.Put, Key: "another-module/berth", Doc: []byte(`{"ship":"Ada"}`)}
	if _, err := depot.Batch(ctx, []api.Edit{booking}); err != nil {
		log.Fatal(err)
	}
	doc, _, err := depot.Get(ctx, booking.Key)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("%s\n", doc.Doc)
}
