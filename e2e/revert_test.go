package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestRevertLeavesWhatADepotWroteForAPartialLeaf(t *testing.T) {
	f := newFleet(t, 1)
	depot, dir := f.Depots()[0], t.TempDir()
	ship, err := f.AddLeafWith(f.ctx, strings.Fields("--leaf --read port/ --write port/"))
	f.must(err)
	f.command(depot, "backup "+dir+"/backup", 0, "")
	since := time.Now().Add(-time.Millisecond)
	f.command(ship, "put port/crane {} --if-absent --retry-for 1m", 0, "")
	f.command(ship, "put port/ships-junk {}", 0, "")
	f.awaitKey(depot, "port/ships-junk")
	f.command(depot, "put port/junk {}", 0, "")
	f.command(depot, "put yard/junk {} --if-absent", 0, "")
	revert := fmt.Sprintf("revert --from %s/backup --save %[1]s/saved --node %s --since %s --until %s", dir, depot.Name, since.Format(time.RFC3339Nano), time.Now().Add(time.Minute).Format(time.RFC3339))
	f.command(depot, revert+" --node "+ship.Name, 0, "delete   port/ships-junk")
	f.command(depot, revert+" --node "+ship.Name, 0, "unsure   port/crane")
	f.command(depot, revert+" --leaves", 0, "3 to delete")
	f.command(depot, revert+" --yes", 0, "2 to delete")
	f.command(depot, "get port/crane", 0, "")
}
