package client_test

import (
	"encoding/json"
	"reflect"
	"testing"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/client"
	"github.com/tidewater-freight/tideline/lab/nodetest"
)

// Ada releases a hold and Bea claims it. Ada then writes "if it is as I left it".
func TestAnEmptyVersionIsStillACondition(t *testing.T) {
	node, ctx, ok := nodetest.Found(t).Client, t.Context(), check(t)
	ok(node.Put(ctx, "hold", json.RawMessage(`{"ship":"Ada"}`)))
	released, err := node.Delete(ctx, "hold")
	ok(nil, err)
	ok(node.Put(ctx, "hold", json.RawMessage(`{"ship":"Bea"}`), client.IfAbsent()))
	again := api.Edit{Op: api.Put, Key: "hold", Doc: json.RawMessage(`{"ship":"Ada"}`), IfMatch: api.Matching(released.Version)}
	// If a program can copy the version in as it is, that must be safe too.
	if condition, version := reflect.ValueOf(&again.IfMatch).Elem(), reflect.ValueOf(released.Version); version.Type().AssignableTo(condition.Type()) {
		condition.Set(version)
	}
	if _, err := node.Batch(ctx, []api.Edit{again}); err == nil {
		t.Error("the batch replaced Bea's hold")
	}
}
