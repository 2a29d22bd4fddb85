package e2e

import (
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/internal/dev/swarm"
)

func TestSortsAndTotalsAtADepotThatIsCutOffAndReturns(t *testing.T) {
	f := newFleet(t, 3)
	depots := f.Depots()
	away := depots[2]
	f.command(depots[0], `put box/1 {"customer":"acme","arrived":5,"tons":0.1}`, 0, "ok")
	f.command(depots[0], `put box/2 {"customer":"bolt","arrived":3,"tons":7}`, 0, "ok")
	f.command(depots[0], "query box/ --sort arrived", 2, "box-by-arrived")
	f.command(depots[0], "index create box-by-arrived box/ arrived", 0, "declared")
	f.must(swarm.Converge(f.ctx, depots))

	f.isolate(away)
	f.command(away, `put box/3 {"customer":"acme","arrived":1,"tons":0.2}`, 0, "ok")
	f.command(away, "query box/ --sort arrived --limit 1", 0, "box/3")
	f.command(away, "totals box/ --group-by customer --sum tons", 0, `"acme"    2      0.3`)
	f.command(depots[0], "delete box/2", 0, "ok")
	f.command(depots[0], `put box/4 {"customer":"acme","arrived":9}`, 0, "ok")
	f.compact(depots[:2]...)
	f.compact(depots[:2]...)
	f.Heal(away)
	f.must(swarm.Converge(f.ctx, depots))
	for _, n := range depots {
		f.command(n, "query box/ --sort arrived --descending --limit 1", 0, "box/4")
		f.command(n, "totals box/ --sum tons", 0, "all    3      0.3 (1 with no number)")
	}
}

func TestSortsAndTotalsAtLeaves(t *testing.T) {
	f := newFleet(t, 1)
	hub := f.Depots()[0]
	f.expect(hub, "200", "", `PUT /v1/docs/box/ada/1 {"tons":1}`)
	f.expect(hub, "200", "", `PUT /v1/docs/box/bo/1 {"tons":2}`)
	f.expect(hub, "200", "", `PUT /v1/indexes/by-tons {"fields":["tons"]}`)
	f.compact(hub)

	partial, err := f.AddLeafWith(f.ctx, strings.Fields("--leaf --read box/ada/ --write box/ada/"))
	f.must(err)
	f.expect(partial, "200", `"sum":{"tons":1}}],"partial":true`, `POST /v1/totals {"prefix":"box/","sum":["tons"]}`)
	f.expect(partial, "200", `"sum":{"tons":1}}],"epoch"`, `POST /v1/totals {"prefix":"box/ada/","sum":["tons"]}`)
	f.expect(partial, "200", `"partial":true`, `POST /v1/query {"sort":["tons"]}`)
	f.expect(partial, "403", "outside_share", `POST /v1/totals {"prefix":"box/bo/"}`)

	ship, err := f.AddLeaf(f.ctx, "--pace", "30m", "--urgent", "box/ada/")
	f.must(err)
	f.command(ship, "status --wait", 0, "box/ada/")
	f.expect(ship, "200", "", `PUT /v1/docs/box/ada/2 {"tons":4}`)
	f.expect(ship, "200", `"sum":{"tons":7}}],"epoch"`, `POST /v1/totals {"prefix":"box/","sum":["tons"]}`)
	f.Cut(ship)
	f.expect(ship, "200", "", `PUT /v1/docs/box/ada/3 {"tons":8}`)
	f.expect(ship, "200", "box/ada/3", `POST /v1/query {"prefix":"box/ada/","sort":["tons"],"descending":true,"limit":1}`)
	f.expect(ship, "200", `"sum":{"tons":2}`, `POST /v1/totals {"prefix":"box/bo/","sum":["tons"]}`)
	f.expect(ship, "503", "a prefix of one kind", `POST /v1/totals {"prefix":"box/"}`)
}
