package cli

import (
	"crypto/tls"
	"crypto/x509"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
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
