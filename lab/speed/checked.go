package speed

import (
	"cmp"
	"fmt"
	"sync/atomic"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/lab/workload"
)

// These parts time writes that the node checks. They have no peer, and are to be compared with plain patches.

func (r *run) floor() error {
	const stock = 1_000_000_000
	key := "@home/" + r.node.name + "/stock"
	if _, err := r.node.client.OpenHome(r.ctx, r.node.name); err != nil {
		return err
	}
	if _, err := r.node.client.Put(r.ctx, key, map[string]int{"left": stock}); err != nil {
		return err
	}
	var sold atomic.Int64
	rate, _, err := r.loadNode(func(c *conn) error {
		sold.Add(1)
		_, err := c.do("POST /v1/increment/"+key+"?min=0", []byte(`{"left":-1}`))
		return err
	})
	if err != nil {
		return err
	}
	r.Report(Row{What: "Sales from one counter with a floor, by 16 clients", Ours: rate})
	left, _, err := r.node.client.Get(r.ctx, key)
	return cmp.Or(err, expect("the stock", string(left.Doc), fmt.Sprintf(`{"left":%d}`, stock-sold.Load())))
}

func (r *run) rule() error {
	const name, require = "weighed", `{"weight":{"$type":"number","$gte":0},"status":{"$type":"string"},"tons":{"$exists":false}}`
	if _, err := r.node.client.Put(r.ctx, workload.DocumentsPrefix+"unweighed", map[string]int{"tons": 20}); err != nil {
		return err
	}
	if _, err := r.node.client.PutRule(r.ctx, name, api.RuleSpec{Prefix: workload.DocumentsPrefix, Require: []byte(require)}); err != nil {
		return err
	}
	counting, err := r.node.time(func() error {
		rule, err := r.node.client.Rule(r.ctx, name)
		if err != nil {
			return err
		}
		return expect("the count of violations", *rule.Violations, 1)
	})
	if err != nil {
		return err
	}
	r.Report(Row{What: "Counting a rule's violations", Ours: counting})
	rate, _, err := r.loadNode(r.patch)
	if err != nil {
		return err
	}
	r.Report(Row{What: "Durable patches under a rule, by 16 clients", Ours: rate})
	_, err = r.node.client.Delete(r.ctx, workload.DocumentsPrefix+"unweighed")
	return cmp.Or(err, r.node.client.DeleteRule(r.ctx, name))
}
