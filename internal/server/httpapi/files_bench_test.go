package httpapi_test

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/client"
	"github.com/tidewater-freight/tideline/lab/nodetest"
)

// BenchmarkFiles times the Go client. All three nodes share the process and one disk.
func BenchmarkFiles(b *testing.B) {
	for _, size := range []int{20_000, 256_000_000} {
		content := make([]byte, size)
		rand.Read(content)
		run := func(name string, at *nodetest.Depot, work func(*client.Client) error) {
			b.Run(fmt.Sprint(name, "/", size), func(b *testing.B) {
				b.SetBytes(int64(size))
				for b.Loop() {
					if err := work(at.Client); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
		put := func(opts ...client.WriteOption) func(*client.Client) error {
			return func(c *client.Client) error {
				_, err := c.PutFile(b.Context(), "f", bytes.NewReader(content), opts...)
				return err
			}
		}
		lone := nodetest.Found(b)
		run("up", lone, put())
		run("down", lone, func(c *client.Client) error {
			_, err := c.GetFile(b.Context(), "f", io.Discard)
			return err
		})
		lone.Stop()
		alpha, _, _ := nodetest.Three(b)
		run("up and to a second keeper", alpha, put(client.Copies(2, time.Minute)))
	}
}
