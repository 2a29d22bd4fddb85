package clock

import "testing"

func TestAMemoKeepsEachWritersValueAsItGrows(t *testing.T) {
	var m Memo[WriterID]
	for w := range WriterID(1000) {
		if m.Get(w<<50) != nil {
			t.Fatalf("writer %d has a value before it is added", w)
		}
		m.Add(w<<50, w)
	}
	for w := range WriterID(1000) {
		if got := m.Get(w << 50); got == nil || *got != w {
			t.Fatalf("writer %d has %v", w, got)
		}
	}
}
