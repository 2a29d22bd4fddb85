package derived_test

import (
	"fmt"
	"sync"
	"testing"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/lab/nodetest"
)

// It is not parallel, since it holds up the feeds of the whole process.
func TestFeedsAreRefusedAndTheDigestIsGivenWhileTheDiskHangs(t *testing.T) {
	d := newDepot(t, nodetest.Found(t))
	node := d.Node
	prefix := func(i int) string { return fmt.Sprint(i, "/") }
	follow := func(i int, since string) (next string, changes int) {
		for page := (api.Changes{More: true, Next: since}); page.More; next = page.Next {
			var err error
			page, err = d.Client.Changes(t.Context(), prefix(i), page.Next, 0)
			d.must(nil, err)
			changes += len(page.Changes)
		}
		return next, changes
	}
	cursors := make([]string, 6) // more than may run at once
	for i := range cursors {
		cursors[i], _ = follow(i, "")
		d.put(prefix(i)+"a", `{}`)
	}
	thaw, err := node.Tables.Hang()
	d.must(nil, err)
	thaw = sync.OnceFunc(thaw)
	defer thaw()
	var clients sync.WaitGroup
	for i := range cursors {
		clients.Go(func() {
			var err error
			for page := (api.Changes{Next: cursors[i]}); err == nil; {
				page, err = node.Tables.Changes(t.Context(), api.Query{Prefix: prefix(i), After: page.Next, Limit: 10})
			}
			if api.CodeOf(err) != api.CodeUnavailable {
				t.Errorf("feed %d got %v", i, err)
			}
		})
	}
	answered := make(chan error, 1)
	go func() {
		clients.Wait()
		_, err := node.Digest(t.Context())
		answered <- err
	}()
	nodetest.Eventually(t, "the feeds and the digest are answered", func() bool { return len(answered) > 0 })
	d.must(nil, <-answered)

	thaw()
	for i, cursor := range cursors {
		nodetest.Eventually(t, "the feed goes on", func() bool {
			_, err := d.Client.Changes(t.Context(), prefix(i), cursor, 0)
			return err == nil
		})
		if _, changes := follow(i, cursor); changes != 1 {
			t.Errorf("feed %d then had %d changes", i, changes)
		}
	}
}
