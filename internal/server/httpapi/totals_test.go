package httpapi_test

import "testing"

func TestSortingAndTotals(t *testing.T) {
	c := alone(t)
	c.do("PUT /v1/docs/box/1", `{"customer":"acme","state":"waiting","arrived":9,"tons":0.1}`).is(200)
	c.do("PUT /v1/docs/box/2", `{"customer":"acme","state":"waiting","arrived":3,"tons":0.2}`).is(200)
	c.do("PUT /v1/docs/box/3", `{"state":"gone","arrived":1,"tons":"heavy"}`).is(200)
	const query = `{"prefix":"box/","where":{"state":"waiting"},"sort":["arrived"],"fields":["arrived"],"limit":1`
	c.do("POST /v1/query", query+`}`).is(400, `PUT /v1/indexes/box-by-state-arrived {\"prefix\":\"box/\",\"fields\":[\"state\",\"arrived\"]}`)
	c.do("PUT /v1/indexes/box-by-state-arrived", `{"prefix":"box/","fields":["state","arrived"]}`).is(200)
	next := c.do("POST /v1/query", query+`}`).is(200, `"key":"box/2","doc":{"arrived":3}`).field("next")
	c.do("POST /v1/query", query+`,"after":"`+next+`"}`).is(200, `"key":"box/1"`, `"next":null`)
	c.do("POST /v1/query", query+`,"descending":true}`).is(200, `"key":"box/1"`)
	for _, bad := range []string{
		query + `,"after":"box/1"}`, query + `,"descending":true,"after":"` + next + `"}`, `{"descending":true}`, `{"sort":[""]}`, `{"sort":"arrived"}`,
		`{"prefix":"box/","sort":["arrived"]}`, `{"sort":["state"]}`,
	} {
		c.do("POST /v1/query", bad).refused(400, "bad_request")
	}

	c.do("POST /v1/totals", `{"prefix":"box/","group_by":"customer","sum":["tons"]}`).has("Tideline-Epoch", "1").is(200,
		`{"groups":[{"value":null,"count":1,"sum":{"tons":0},"not_numbers":{"tons":1}},{"value":"acme","count":2,"sum":{"tons":0.3}}],`)
	c.do("POST /v1/totals", `{"where":{"state":"lost"}}`).is(200, `"groups":[{"value":null,"count":0,"sum":{}}]`)
	c.do("POST /v1/totals", `{"prefix":"none/","group_by":"customer"}`).is(200, `"groups":[]`)
	for _, bad := range []string{``, `{"limit":1}`, `{"where":[]}`, `{"sum":"tons"}`, `{"sum":[""]}`, `{"group_by":"a..b"}`} {
		c.do("POST /v1/totals", bad).refused(400, "bad_request")
	}
}
