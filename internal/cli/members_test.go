package cli

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/lab/nodetest"
)

func TestADepotMayBeStoppedAsSoonAsItHasRemovedItself(t *testing.T) {
	t.Parallel()
	alpha, beta, _ := nodetest.Three(t)
	shell{T: t, flags: "--url " + alpha.URL}.run(`members remove alpha`, exitOK, "removed alpha")
	alpha.Stop()
	nodetest.Eventually(t, "the others have the removal", func() bool {
		return strings.Contains(shell{T: t, flags: "--url " + beta.URL}.run(`members`, exitOK), "removed")
	})
}

func TestWhatIsShutOutAtOneDepotAloneIsNotReportedAsDone(t *testing.T) {
	t.Parallel()
	alpha, beta, gamma := nodetest.Three(t)
	beta.Stop()
	gamma.Stop()
	flags := "--url " + alpha.URL
	shell{T: t, flags: flags}.run(`token new gate --role read`, exitOK)
	for _, line := range []string{`members remove gamma --force`, `members remove delta --unlisted`, `members revoke gamma 1f`, `token revoke gate`} {
		t.Run(line, func(t *testing.T) {
			t.Parallel()
			shell{T: t, flags: flags}.run(line, exitUnavailable, "no other is known to have heard of it")
		})
	}
}

func TestOneCommandEndsAStallThatARestartBegan(t *testing.T) {
	t.Parallel()
	alpha, beta, gamma := nodetest.Three(t)
	sh := shell{T: t, flags: "--url " + alpha.URL}
	sh.run(`members can-restart beta gamma --timeout 1m`, exitOK)
	sh.run(`members can-restart bta`, exitNotFound)
	gamma.Stop()
	nodetest.Eventually(t, "gamma is missed", func() bool { return strings.Contains(sh.run(`members`, exitOK), api.StateOffline) })
	sh.run(`members can-restart beta`, exitFailed, "can spare only 0")

	beta.Stop()
	beta.Start()
	nodetest.Eventually(t, "beta is current and unsure", func() bool {
		list := sh.run(`members`, exitOK)
		return strings.Contains(list, string(api.SeatUnsure)) && strings.Count(list, api.StateCurrent) == 2
	})
	atBeta := shell{T: t, flags: "--url " + beta.URL}
	atBeta.run(`status --wait --timeout 2s`, exitUnavailable)
	sh.run(`members vouch --all --except bta`, exitNotFound)
	sh.run(`members vouch --all --except beta`, exitOK, "no voter")
	sh.run(`members vouch --all`, exitOK, "vouched for beta")
	atBeta.run(`status --wait`, exitOK)
	sh.run(`compact`, exitOK)
}

func TestAVouchForAllPassesOverCopiedDisks(t *testing.T) {
	t.Parallel()
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(api.Members{Members: []api.Member{
			{Name: "away", Voter: true, Seat: api.SeatUnsure},
			{Name: "copied", Voter: true, InTouch: true, Seat: api.SeatUnsure, Restored: true, NewestFormat: 9},
			{Name: "old", Voter: true, InTouch: true, Seat: api.SeatUnsure, NewestFormat: 8},
			{Name: "told-of-by-an-old-node", Voter: true, InTouch: true, NewestFormat: 9},
			{Name: "restarted", Voter: true, InTouch: true, Seat: api.SeatUnsure, NewestFormat: 9},
			{Name: "running", Voter: true, InTouch: true, Seat: api.SeatSure},
		}})
	}))
	defer node.Close()
	if got := (shell{T: t}).run("members vouch --all --url "+node.URL, exitOK, "passed over copied"); got != "vouched for restarted\n" {
		t.Errorf("it prints %q", got)
	}
}

func TestARemovalMustLeaveAMajorityThatAnswers(t *testing.T) {
	t.Parallel()
	alpha, _, gamma := nodetest.Three(t)
	gamma.Stop()
	sh := shell{T: t, flags: "--url " + alpha.URL}
	sh.run(`members remove beta`, exitUsage, "would be no majority", "--force")
	sh.run(`compact`, exitOK)
	sh.run(`members remove gamma`, exitOK)
}

func TestAVoterIsNotSparedOnTheStrengthOfOneThatCannotVote(t *testing.T) {
	voter := func(name string, alarms ...api.AlarmCode) api.Member {
		return api.Member{Name: name, Voter: true, InTouch: true, Seat: api.SeatSure, AlarmCodes: alarms}
	}
	for _, c := range []struct {
		others []api.Member
		may    bool
	}{
		{[]api.Member{voter("b"), voter("c")}, true},
		{[]api.Member{voter("b"), voter("c", api.AlarmDiskNearlyFull)}, false},
		{[]api.Member{{Name: "no-vote", InTouch: true}}, true},
		{[]api.Member{{Name: "no-vote"}}, false},
	} {
		if restarting, spare := spareVoters(append(c.others, voter("a")), []string{"a"}); (restarting <= spare) != c.may {
			t.Errorf("beside %+v, %d restart and %d are spare", c.others, restarting, spare)
		}
	}
}
