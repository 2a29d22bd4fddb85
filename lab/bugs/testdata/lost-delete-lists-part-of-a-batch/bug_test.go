package sim

import (
	"testing"

	"github.com/tidewater-freight/tideline/api"
)

func TestBugALostDeleteListsNoPartOfABatch(t *testing.T) {
	script(t, func(s *swarm) {
		a, _, _ := s.settled()
		send := func(edits ...api.Edit) *storedWrite {
			r := &request{edits: edits}
			s.clients.requests = append(s.clients.requests, r)
			a.mustSend(r)
			return a.disk.writes[len(a.disk.writes)-1]
		}
		put := func(key string, claim bool) api.Edit {
			return api.Edit{Op: api.Put, Key: key, Doc: []byte(`{"a":` + s.token() + `}`), IfAbsent: claim}
		}
		send(put("contested/00", false), put("contested/01", true))
		s.mustCompact(a)
		mend := s.partitionFor(forGood, a)
		deletion := send(api.Edit{Op: api.Delete, Key: "contested/00"})
		send(put("contested/00", true))
		a.stop(true, forGood)
		s.erase(a, deletion, true)
		a.start()
		mend()
	})
}
