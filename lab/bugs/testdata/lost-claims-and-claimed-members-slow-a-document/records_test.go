package store_test

import (
	"fmt"
	"testing"

	"github.com/tidewater-freight/tideline/api"
)

func TestAKeyThatComesAndGoesSendsNoMoreEachTime(t *testing.T) {
	for name, round := range map[string]func(i int, here claimant){
		"claims on new fields": func(i int, here claimant) {
			here.make(putIfFree("k", `{}`))
			here.make(ifPresent(api.Patch, "k", fieldOf(fmt.Sprint(i), i)))
			here.make(ifPresent(api.Delete, "k", ""))
		},
		"creations in batches": func(i int, here claimant) {
			here.make(putIfFree(fmt.Sprint("ticket/", i), `{}`), plainEdit(api.Put, "k", `{}`))
			here.make(plainEdit(api.Delete, "k", ""))
		},
		"deletes of both kinds": func(i int, here claimant) {
			if here.make(putIfFree("k", `{}`)); i%5 == 0 {
				here.make(plainEdit(api.Delete, "k", ""))
			} else {
				here.make(ifPresent(api.Delete, "k", ""))
			}
		},
	} {
		all, sent := newClaimants(t, 2), make([]int, 200)
		for i := range sent {
			round(i, all[i%2])
			spans := all[i%2].TakeOwn()
			for _, span := range spans {
				sent[i] += len(span.Rows)
			}
			all[1-i%2].take(spans)
		}
		if few, many := sent[49], sent[199]; many > 2*few {
			t.Errorf("with %s, the 50th round sends %d bytes, and the 200th %d", name, few, many)
		}
	}
}
