package cli

import (
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/lab/nodetest"
)

// loopbackCertificate borrows the one that httptest has for 127.0.0.1.
func loopbackCertificate(t *testing.T) (certFile, keyFile string) {
	server := httptest.NewTLSServer(nil)
	server.Close()
	key, err := x509.MarshalPKCS8PrivateKey(server.TLS.Certificates[0].PrivateKey)
	if err != nil {
		t.Fatal(err)
	}
	file := func(kind string, der []byte) string {
		return writeFile(t, string(pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der})))
	}
	return file("CERTIFICATE", server.Certificate().Raw), file("PRIVATE KEY", key)
}

// TestSetUpWithTokensAndTLS follows docs/cli.md from an empty folder.
func TestSetUpWithTokensAndTLS(t *testing.T) {
	t.Chdir(t.TempDir())
	sh := shell{T: t}
	sh.run(`swarm new ca`, exitOK)
	sh.run(`swarm new ca`, exitFailed)
	sh.run(`swarm enroll ca oslo`, exitOK, "ca/oslo.pem")
	secret := strings.TrimSpace(sh.run(`token new gate --role write --tokens tokens`, exitOK))

	addr := nodetest.FreeAddr(t)
	cert, key := loopbackCertificate(t)
	sh.flags = "--config " + writeFile(t, fmt.Sprintf(`
		data = "data"
		credential = "ca/oslo.pem"
		listen = %q
		api = %q
		url = "https://%[2]s"
		uplink = "15Mbit"
		tokens = "tokens"
		tls-cert = %q
		tls-key = %q`, nodetest.FreeAddr(t), addr, cert, key))
	sh.fed(`{"key":"crane/7","doc":{"moves":1}}`).run(`init --import -`, exitOK, "epoch 1 ")
	sh.run(`init`, exitFailed)

	trusting := shell{T: t, flags: sh.flags + " --ca " + cert}
	user := shell{T: t, flags: trusting.flags + " --token " + secret}
	stop := sh.background(`serve`, io.Discard)
	user.run(`status --wait --timeout 1m`, exitOK, "oslo")
	sh.run(`status`, exitFailed, "--ca")
	trusting.run(`status`, exitDenied, "TIDELINE_TOKEN")
	user.run(`compact`, exitDenied, "admin")
	user.run(`increment crane/7 {"moves":1}`, exitOK)
	stop()

	sh.background(`serve`, io.Discard)
	user.run(`get crane/7 --retry-for 1m`, exitOK, `"moves": 2`)
}

func TestSettingUpPrintsJSON(t *testing.T) {
	t.Chdir(t.TempDir())
	sh := shell{T: t, flags: "--json"}
	sh.run(`swarm new ca`, exitOK, `{"dir":"ca"}`)
	sh.run(`swarm enroll ca oslo`, exitOK, `{"name":"oslo","file":"ca/oslo.pem"}`)
	sh.run(`swarm enroll ca oslo bergen`, exitOK, `"file":"ca/oslo.pem","old_serial":"`, `{"name":"bergen","file":"ca/bergen.pem"}`)
	sh.run(`token new gate --role write --tokens tokens`, exitOK, `{"name":"gate","role":"write","secret":"tl_`)
	sh.run(`init --data data --credential ca/oslo.pem`, exitOK, `{"epoch":{"number":1,"hash":"`)
	sh.run(`refound --data data --credential ca/oslo.pem`, exitOK, `{"ticket":"2-`)
}
