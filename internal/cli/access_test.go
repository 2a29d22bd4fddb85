package cli

import (
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/server/token"
)

func TestACertificateThatIsEndingRaisesAnAlarm(t *testing.T) {
	const day = 24 * time.Hour
	for _, c := range []struct {
		life, left time.Duration
		want       string
	}{{825 * day, 70 * day, ""}, {825 * day, 50 * day, "expires"}, {90 * day, 30 * day, ""}, {5 * day, 5 * day, "expires"}, {825 * day, -day, "expired"}} {
		a, ends := access{certFile: "api.crt"}, time.Now().Add(c.left)
		a.cert.Store(&tls.Certificate{Leaf: &x509.Certificate{NotBefore: ends.Add(-c.life), NotAfter: ends}})
		got := a.alarms()
		if (len(got) == 0) != (c.want == "") || len(got) > 0 && (got[0].Code != api.AlarmAPICertificate || !strings.Contains(got[0].Text, c.want)) {
			t.Errorf("with %v left of %v: %q", c.left, c.life, got)
		}
	}
}

func TestTokensAreServedBeyondLoopbackOnlyUnderTLS(t *testing.T) {
	for _, c := range []struct {
		addr, cert           string
		cleartext, isRefused bool
	}{{"127.0.0.1:0", "", false, false}, {":0", "api.crt", false, false}, {":0", "", true, false}, {":0", "", false, true}} {
		a := access{tokens: token.NoFile(), certFile: c.cert, cleartext: c.cleartext}
		l, err := a.listen("api", c.addr, slog.New(slog.DiscardHandler))
		if err == nil {
			l.Close()
		}
		if (err != nil) != c.isRefused || err != nil && !strings.Contains(err.Error(), "--tls-cert") {
			t.Errorf("%+v: %v", c, err)
		}
	}
}
