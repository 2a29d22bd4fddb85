package resp

import (
	"context"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// cutOff is a node that no other depot answers.
type cutOff struct{ Backend }

func (cutOff) AwaitCopies(ctx context.Context, _ string, _ int, wait time.Duration) (int, error) {
	select {
	case <-ctx.Done():
	case <-time.After(wait):
	}
	return 1, ctx.Err()
}

func dialCutOff(t *testing.T) (client net.Conn, ended chan struct{}) {
	client, server := net.Pipe()
	ended = make(chan struct{})
	go func() {
		defer close(ended)
		New(cutOff{}, Options{}).newSession(t.Context(), server).run()
	}()
	return client, ended
}

func TestAWaitEndsWhenItsClientHangsUp(t *testing.T) {
	for _, pipelined := range []int{0, 10_000} {
		synctest.Test(t, func(t *testing.T) {
			client, ended := dialCutOff(t)
			began := time.Now() // in the bubble
			go client.Write(encode(slices.Repeat([][]string{{"WAIT", "1", "0"}}, 1+pipelined)...))
			synctest.Wait()
			client.Close()
			if <-ended; time.Since(began) > 0 {
				t.Errorf("with %d more commands, the connection kept its place for %v", pipelined, time.Since(began))
			}
		})
	}
}

func TestCommandsThatComeDuringAWaitFollowIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, ended := dialCutOff(t)
		began, long, wait := time.Now(), strings.Repeat("x", 1_000_000), []string{"WAIT", "1", "1000"}
		ping := []string{"PING", long}
		go client.Write(encode(wait, wait, ping, ping, wait, ping, ping, []string{"QUIT"}))
		got, err := io.ReadAll(client)
		must(t, err)
		<-ended
		pongs := strings.Repeat("$1000000\r\n"+long+"\r\n", 2)
		if string(got) != ":0\r\n:0\r\n"+pongs+":0\r\n"+pongs+"+OK\r\n" || time.Since(began) != 3*time.Second {
			t.Errorf("after %v, %d bytes: %.50q", time.Since(began), len(got), got)
		}
	})
}
