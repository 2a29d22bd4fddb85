package overlay

import (
	"fmt"
	"strings"
	"testing"
)

func TestKeysAreFoundAcrossPagesAndShards(t *testing.T) {
	keys := make([]string, 3*pageChains)
	for i := range keys {
		keys[i] = fmt.Sprint(i, strings.Repeat("k", i%50))
	}
	keys[pageChains] = strings.Repeat("longer than a page", 1<<textPageBits/10)
	var k keyIndex
	for i, key := range keys {
		k.ensure(key, hashKey(key)).head = position(i + 1)
	}
	for i, key := range keys {
		if got := k.head(key); got != position(i+1) || k.ensure(key, hashKey(key)).head != got {
			t.Fatalf("key %d has the chain of key %d", i, got-1)
		}
	}
	if k.count != len(keys) || k.head("absent") != 0 {
		t.Errorf("%d keys gave %d chains", len(keys), k.count)
	}
}
