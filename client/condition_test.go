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
func TestABatchWithTheVersionOfAnAbsentDocumentIsRefused(t *testing.T) {
	node, ctx, ok := nodetest.Found(t).Client, t.Context(), check(t)
	ok(node.Put(ctx, "hold", json.RawMessage(`{"ship":"Ada"}`)))
	released, err := node.Delete(ctx, "hold")
	ok(nil, err)
	ok(node.Put(ctx, "hold", json.RawMessage(`{"ship":"Bea"}`), client.IfAbsent()))
	again := api.Edit{Op: api.Put, Key: "hold", Doc: json.RawMessage(`{"ship":"Ada"}`), IfMatch: api.Matching(released.Version)}
	if _, err := node.Batch(ctx, []api.Edit{again}); api.CodeOf(err) != api.CodeBadRequest {
		t.Errorf("the batch got %v", err)
	}
	if again.Allows(true, "1") || again.Allows(false, "") {
		t.Error("an embedded node would make the edit")
	}
	if reflect.TypeOf(released.Version).AssignableTo(reflect.TypeOf(again.IfMatch)) {
		t.Error("a program that copies a version into an edit compiles, and loses its condition")
	}
}
