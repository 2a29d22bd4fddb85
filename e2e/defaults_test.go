package e2e

import (
	"path/filepath"
	"testing"

	"github.com/tidewater-freight/tideline/lab/nodetest"
)

// The package's own settings and script, with the stand-ins of the runbooks.
func TestAPackagedNodeServesOnlyThoseWithItsToken(t *testing.T) {
	ctx, binary := prepare(t)
	debian, err := filepath.Abs("../deploy/debian")
	if err != nil {
		t.Fatal(err)
	}
	runShell(ctx, t, binary, `
		HOST=oslo etc=$DEPOTS/oslo/etc/tideline
		mkdir -p "$etc" && rooted <"$DEBIAN/tideline.toml" >"$etc/tideline.toml"
		getent() { :; }; install() { mkdir -p "${*: -1}"; }; systemctl() { :; }
		export -f getent install systemctl
		configure() { bash -c "$(rooted <"$DEBIAN/postinst")" postinst configure; }
		configure && cp "$etc/tokens" first && configure && cmp first "$etc/tokens"
		[ "$(stat -c %a "$etc/admin.toml")" = 600 ]

		tideline swarm new ca && tideline swarm enroll ca oslo && cp ca/oslo.pem "$etc/depot.pem"
		tideline init --config "$etc/tideline.toml"
		tideline serve --config "$etc/tideline.toml" --listen "$PEER" --api "$API" &
		export TIDELINE_URL=$API
		tideline status --wait --config "$etc/admin.toml"
		exits 6 tideline backup stolen
		exits 6 tideline get dock/1

		umask 022
		tideline sink --once --database office.db --config "$etc/admin.toml"
		[ "$(stat -c %a office.db)" = 600 ]`,
		"DEBIAN="+debian, "PEER="+nodetest.FreeAddr(t), "API="+nodetest.FreeAddr(t))
}
