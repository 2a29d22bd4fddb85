// Photos attaches a photo to a ship's visit, and reads it back at another site.
//
//	tideline dev
//	go run ./examples/photos http://127.0.0.1:7400 http://127.0.0.1:7401 dent.jpg > copy.jpg
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"os"

	"github.com/tidewater-freight/tideline/client"
)

// visit is small, so it reaches every site at once. The photo goes only where it is wanted.
type visit struct {
	Remark string `json:"remark"`
	Photo  string `json:"photo"`
	Upload string `json:"upload"`
}

func main() {
	if len(os.Args) != 4 {
		log.Fatal("usage: photos SHIP_URL SHORE_URL PHOTO")
	}
	photo, err := os.Open(os.Args[3])
	if err == nil {
		err = run(context.Background(), client.New(os.Args[1]), client.New(os.Args[2]), photo, os.Stdout)
	}
	if err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context, ship, shore *client.Client, photo io.Reader, out io.Writer) error {
	// The file goes first. A node's writes arrive in order, so whoever sees the visit can find its photo.
	const key = "visit/7/photo"
	file, err := ship.PutFile(ctx, key, photo)
	if err != nil {
		return fmt.Errorf("upload the photo: %w", err)
	}
	receipt, err := ship.Put(ctx, "visit/7", visit{Remark: "a dent in the door", Photo: key, Upload: file.Upload})
	if err != nil {
		return fmt.Errorf("record the visit: %w", err)
	}

	var v visit
	doc, _, err := shore.After(receipt.Change).Get(ctx, "visit/7")
	if err == nil {
		err = json.Unmarshal(doc.Doc, &v)
	}
	if err != nil {
		return fmt.Errorf("read the visit: %w", err)
	}
	_, err = shore.GetUpload(ctx, v.Photo, v.Upload, out)
	return err
}
