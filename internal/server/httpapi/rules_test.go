package httpapi_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/server/httpapi"
	"github.com/tidewater-freight/tideline/internal/server/token"
	"github.com/tidewater-freight/tideline/lab/nodetest"
)

const weighed = `{"prefix":"m/","require":{"kg":{"$type":"number","$gte":0},"tons":{"$exists":false}}}`

func (a answer) breaks(rule, key, field string) {
	a.Helper()
	a.refused(422, "rule_broken").is(422, fmt.Sprintf(`"rule":%q,"key":%q`, rule, key))
	if field != "" {
		a.is(422, fmt.Sprintf(`"field":%q`, field))
	}
}

func TestARuleJudgesWhatAWriteWouldLeave(t *testing.T) {
	t.Parallel()
	for _, zone := range []string{"", "@home/alpha/"} {
		c := caller{t, nodetest.Found(t)}
		c.do("POST /v1/homes/alpha", "").is(200)
		key := zone + "m/1"
		batch := func(edits ...string) answer {
			return c.do("POST /v1/batch", strings.ReplaceAll(`{"edits":[`+strings.Join(edits, ",")+`]}`, "m/", zone+"m/"))
		}
		c.do("PUT /v1/rules/weighed", strings.ReplaceAll(weighed, "m/", zone+"m/")).is(200, `"waiting_for":[],"settled":true`)
		c.do("PUT /v1/docs/"+key, `{"kg":"heavy"}`).breaks("weighed", key, "kg")
		c.do("PATCH /v1/docs/"+key, `{"ship":"Ada"}`).breaks("weighed", key, "kg")
		c.do("GET /v1/docs/"+key, "").is(404)
		c.do("PUT /v1/docs/"+zone+"other", `{"kg":"heavy"}`).is(200)

		c.do("PUT /v1/docs/"+key+"?ttl=1h", `{"kg":5}`).is(200)
		c.do("PATCH /v1/docs/"+key, `{"ship":"Ada"}`).is(200)
		c.do("PATCH /v1/docs/"+key, `{"tons":1}`, "If-Match: *").breaks("weighed", key, "tons")
		c.do("PATCH /v1/docs/"+key, `{"kg":null}`).breaks("weighed", key, "kg")
		for range 2 {
			c.do("POST /v1/increment/"+key+"?ttl=2h", `{"kg":-6}`, "Idempotency-Key: once").breaks("weighed", key, "kg")
		}
		batch(`{"op":"put","key":"m/2","doc":{"kg":1}}`, `{"op":"put","key":"m/3","doc":{}}`).breaks("weighed", zone+"m/3", "kg")
		c.do("GET /v1/docs/"+zone+"m/2", "").is(404)
		batch(`{"op":"increment","key":"m/1","doc":{"kg":-6}}`, `{"op":"increment","key":"m/1","doc":{"kg":3}}`).is(200)
		c.do("GET /v1/docs/"+key, "").is(200, `"doc":{"kg":2,"ship":"Ada"}`)

		c.do("PUT /v1/rules/fixed", `{"prefix":"`+zone+`m/","require":null,"create_only":true}`).is(200)
		c.do("PATCH /v1/docs/"+key, `{"kg":3}`).breaks("fixed", key, "")
		c.do("DELETE /v1/docs/"+key, "").breaks("fixed", key, "")
		batch(`{"op":"delete","key":"m/1"}`, `{"op":"put","key":"m/1","doc":{"kg":1}}`).breaks("fixed", key, "")
		for range 2 {
			c.do("POST /v1/increment/"+zone+"m/4?ttl=1h", `{"kg":1}`, "Idempotency-Key: new").is(200)
		}
		c.do("DELETE /v1/rules/fixed", "").is(200)
		c.do("DELETE /v1/docs/"+key, "").is(200)
	}
}

func TestViolationsAreCountedListedAndRepaired(t *testing.T) {
	t.Parallel()
	c := caller{t, nodetest.Found(t)}
	c.do("GET /v1/rules", "").is(200, `"rules":[]`)
	for page := range 7 {
		edits := make([]api.Edit, 1000)
		for i := range edits {
			edits[i] = api.Edit{Op: api.Put, Key: fmt.Sprintf("m/%d/%03d", page, i), Doc: []byte([]string{`{"tons":1}`, `{"kg":1}`}[min(i%4, 1)])}
		}
		if _, err := c.Client.Batch(t.Context(), edits); err != nil {
			t.Fatal(err)
		}
	}
	c.do("PUT /v1/rules/weighed", weighed).is(200)
	c.do("GET /v1/rules/weighed", "").is(200, `"violations":1750`)
	if body := c.do("GET /v1/rules/weighed?count=false", "").is(200).body + c.do("GET /v1/rules", "").is(200).body; strings.Contains(body, "violations") {
		t.Errorf("an answer with no count has one: %s", body)
	}
	c.do("GET /v1/rules/weighed/violations?limit=1&after=m/0/000", "").is(200, `"key":"m/0/004"`, `"next":"m/0/004"`)
	c.do("GET /v1/rules/weighed/violations?prefix=m/6/99", "").is(200, `"key":"m/6/992"`, `"key":"m/6/996"`, `"next":null`)
	c.do("GET /v1/rules/weighed/violations?prefix=x", "").refused(400, "bad_request")

	c.do("PATCH /v1/docs/m/0/000", `{"kg":1000}`).breaks("weighed", "m/0/000", "tons")
	c.do("PATCH /v1/docs/m/0/000", `{"kg":1000,"tons":null}`).is(200)
	c.do("DELETE /v1/docs/m/0/004", "").is(200)
	c.Stop()
	c.Start()
	c.do("PUT /v1/docs/m/0/004", `{}`).breaks("weighed", "m/0/004", "kg")
	c.do("GET /v1/rules/weighed", "").is(200, `"settled":true,"violations":1748`)
}

func TestARuleHoldsForRetries(t *testing.T) {
	t.Parallel()
	alpha, _ := nodetest.Raced(t)
	c := caller{t, alpha}
	c.do("PUT /v1/rules/status", `{"prefix":"","require":{"status":{"$in":["down","idle"]}}}`).is(200)
	held, err := alpha.Node.Quarantine(t.Context(), api.Query{Limit: 2})
	if err != nil {
		t.Fatal(err)
	}
	c.do("POST /v1/quarantine/"+held.Entries[0].ID+"/retry", "").breaks("status", "dock/1", "status")
	c.do("POST /v1/quarantine/retry?prefix=dock/", "").is(200, `"settled":0`, `"code":"rule_broken"`)
	c.do("PUT /v1/docs/dock/1", `{"status":"idle"}`).is(200)
	c.do("POST /v1/quarantine/"+held.Entries[0].ID+"/retry", "").is(200)
	c.do("PUT /v1/rules/fixed", `{"prefix":"dock/","create_only":true}`).is(200)
	c.do("DELETE /v1/quarantine/"+held.Entries[1].ID, "").is(200)

	beaten := c.do("GET /v1/members/alpha/writes?outcome=lost&prefix=crane/", "").is(200).body
	retry := "POST /v1/quarantine/" + gjson.Get(beaten, "values.0.id").Str + "/retry"
	c.do(retry, "").breaks("status", "crane/1", "status")
	c.do("DELETE /v1/rules/status", "").is(200)
	c.do(retry, "").is(200)
}

func TestBadRulesAreRefused(t *testing.T) {
	t.Parallel()
	c := caller{t, nodetest.Found(t)}
	for body, want := range map[string]string{
		`{"require":{"a":1}}`:                          `needs a \"prefix\"`,
		`{"prefix":"m/"}`:                              "needs a selector",
		`{"prefix":"m/","requires":{"a":1}}`:           "unknown field",
		`{"prefix":"m/","require":"a"}`:                "is a JSON object",
		`{"prefix":"m/","require":{"a":{"$typ":"x"}}}`: "a: $typ: there is no such operator",
	} {
		c.do("PUT /v1/rules/r", body).is(400, want)
	}
	c.do("PUT /v1/rules/a%20b", weighed).is(400, "a rule's name")
	for _, line := range []string{"GET /v1/rules/r", "GET /v1/rules/r/violations", "DELETE /v1/rules/r"} {
		c.do(line, "").refused(404, "not_found")
	}
	largest := `{"prefix":"m/","require":{"a":{"$ne":"` + strings.Repeat("x", api.MaxRuleBytes-100) + `"}}}`
	for i := range api.MaxRules {
		c.do(fmt.Sprint("PUT /v1/rules/r", i), largest).is(200)
	}
	c.do("PUT /v1/rules/more", weighed).refused(409, "conflict")
	c.do("PUT /v1/rules/r0", weighed).is(200)
	c.do("PUT /v1/rules/r0", strings.Replace(largest, "xx", strings.Repeat("x", 100), 1)).refused(413, "too_large")
}

func TestATokenSeesOnlyTheRulesAndViolationsOfItsKeys(t *testing.T) {
	t.Parallel()
	c := caller{t, nodetest.Found(t)}
	for _, key := range []string{"m/ada/1", "m/brage/1", "pay/1"} {
		c.do("PUT /v1/docs/"+key, `{}`).is(200)
	}
	for name, prefix := range map[string]string{"wider": "m/", "own": "m/ada/", "other": "pay/"} {
		c.do("PUT /v1/rules/"+name, strings.Replace(weighed, "m/", prefix, 1)).is(200)
	}
	issue := func(token string) string {
		return "Authorization: Bearer " + c.do("POST /v1/tokens", token).is(200).field("secret")
	}
	ada, writer := issue(`{"name":"ada","role":"write","prefixes":["m/ada/"]}`), issue(`{"name":"all","role":"write"}`)
	c.restartWith(httpapi.Options{Tokens: token.NoFile()})

	shown := c.do("GET /v1/rules", "", ada).is(200, `"own"`, `"wider"`).body
	shown += c.do("GET /v1/rules/wider/violations?prefix=m/ada/", "", ada).is(200, "m/ada/1").body
	shown += c.do("GET /v1/rules/wider", "", ada).is(200).body
	if strings.Contains(shown, "pay/") || strings.Contains(shown, "brage") || strings.Contains(shown, "violations") {
		t.Errorf("the token is shown %s", shown)
	}
	c.do("GET /v1/rules/own", "", ada).is(200, `"violations":1`)
	c.do("GET /v1/rules/own/violations", "", ada).is(200, "m/ada/1")
	for _, query := range []string{"", "?prefix=m", "?prefix=m/brage/"} {
		c.do("GET /v1/rules/wider/violations"+query, "", ada).refused(403, "forbidden")
	}
	c.do("GET /v1/rules/other", "", ada).refused(404, "not_found")
	c.do("GET /v1/rules/other/violations", "", ada).refused(404, "not_found")
	c.do("PUT /v1/rules/own", weighed, writer).refused(403, "forbidden")
	c.do("DELETE /v1/rules/own", "", writer).refused(403, "forbidden")
}
