package replica

import "testing"

// The list of ancestors is full after 256 epochs, and the documents and writers stay the same.
func TestBugAManifestStopsGrowing(t *testing.T) {
	d := newSwarm(t, "a")[0]
	bytesAfter := func(epochs int) int {
		for range epochs {
			d.increment("gate")
			d.compactNow()
		}
		return len(d.manifest.Encode())
	}
	if early, late := bytesAfter(300), bytesAfter(300); late > early+100 {
		t.Errorf("the manifest has grown from %d bytes to %d", early, late)
	}
}
