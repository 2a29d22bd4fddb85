package resp

import (
	"encoding/json"
	"io"
	"net"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/lab/nodetest"
)

func TestBugARedisReplyNamesItsView(t *testing.T) {
	d := nodetest.Found(t)
	address := serve(t, d.Node, Options{})
	_, err := d.Client.Put(t.Context(), "a", json.RawMessage(`{"by":"Ada"}`))
	must(t, err)
	nodetest.Converge(t, d, d)
	_, view, err := d.Client.Get(t.Context(), "a")
	must(t, err)

	conn, err := net.Dial("tcp", address)
	must(t, err)
	defer conn.Close()
	_, err = io.WriteString(conn, "*2\r\n$7\r\nHGETALL\r\n$1\r\na\r\n*1\r\n$4\r\nQUIT\r\n")
	must(t, err)
	reply, err := io.ReadAll(conn)
	must(t, err)
	if !strings.Contains(string(reply), "Ada") {
		t.Fatalf("the reply is %q", reply)
	}
	if !strings.Contains(string(reply), view.Epoch.Hash) {
		t.Errorf("the reply does not name its epoch: %q", reply)
	}
}
