// Dock is a small application on Tideline: it books a slot and a crane for each ship.
//
// dock.go has the bookings, and board.html the live board. This file only joins them
// with a web server. README.md says how to run it, and how to try an outage.
package main

import (
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"net"
	"net/http"
	"strconv"
	"time"

	"github.com/tidewater-freight/tideline/client"
)

//go:embed board.html
var board []byte

func main() {
	node := flag.String("url", "http://127.0.0.1:7400", "this depot's node")
	listen := flag.String("listen", "127.0.0.1:8080", "the `address` of the board")
	holdFor := flag.Duration("hold-for", time.Minute, "how long a hold lasts unless it is confirmed")
	flag.Parse()

	dock, err := open(context.Background(), client.New(*node), *holdFor)
	if err != nil {
		log.Fatal(err)
	}
	listener, err := net.Listen("tcp", *listen)
	if err != nil {
		log.Fatal(err)
	}
	log.Printf("%s's board is at http://%s", dock.depot, listener.Addr())
	log.Fatal(http.Serve(listener, http.NewCrossOriginProtection().Handler(routes(dock))))
}

func open(ctx context.Context, node *client.Client, holdFor time.Duration) (Dock, error) {
	status, err := node.Status(ctx)
	if err != nil {
		return Dock{}, err
	}
	dock := Dock{node: node, depot: status.Node, holdFor: holdFor}
	return dock, dock.DeclareIndex(ctx)
}

func routes(dock Dock) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /{$}", func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(board) })
	mux.HandleFunc("GET /events", func(w http.ResponseWriter, r *http.Request) { relayBookings(w, r, dock) })
	handle := func(pattern string, act func(*http.Request) (any, error)) {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
			answer, err := act(r)
			switch {
			case errors.Is(err, errTaken), errors.Is(err, errGone):
				http.Error(w, err.Error(), http.StatusConflict)
			case err != nil:
				http.Error(w, err.Error(), http.StatusInternalServerError)
			default:
				_ = json.NewEncoder(w).Encode(answer)
			}
		})
	}
	handle("POST /hold", func(r *http.Request) (any, error) {
		return nil, dock.Hold(r.Context(), Booking{Ship: r.FormValue("ship"), Slot: r.FormValue("slot"), Crane: r.FormValue("crane"), Tons: tons(r)})
	})
	handle("POST /confirm", func(r *http.Request) (any, error) { return nil, dock.Confirm(r.Context(), r.FormValue("ship")) })
	handle("POST /release", func(r *http.Request) (any, error) { return nil, dock.Release(r.Context(), r.FormValue("ship")) })
	handle("GET /heavy", func(r *http.Request) (any, error) { return dock.Heavy(r.Context(), tons(r)) })
	handle("GET /lost", func(r *http.Request) (any, error) { return dock.Lost(r.Context()) })
	return mux
}

func tons(r *http.Request) int {
	n, _ := strconv.Atoi(r.FormValue("tons")) // nothing means none
	return n
}

// relayBookings passes a live query of all the bookings on to a browser, as server-sent events.
func relayBookings(w http.ResponseWriter, r *http.Request, dock Dock) {
	w.Header().Set("Content-Type", "text/event-stream")
	for event, err := range dock.node.Watch(r.Context(), client.WatchOptions{Prefix: "booking/", Where: []byte(`{}`)}) {
		if err != nil {
			return // the browser connects again
		}
		data, _ := json.Marshal(event)
		fmt.Fprintf(w, "data: %s\n\n", data)
		_ = http.NewResponseController(w).Flush()
	}
}
