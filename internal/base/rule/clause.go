package rule

import (
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/tidewater-freight/tideline/internal/base/selector"
)

// clause is one of the tests that a selector joins with "and". Testing each apart tells which field is at fault.
type clause struct {
	text, field string
	test        *selector.Selector
}

// clausesOf splits a selector that stands under some names of fields.
func clausesOf(object gjson.Result, above []gjson.Result) (clauses []clause, err error) {
	for name, argument := range object.ForEach {
		var parts []gjson.Result
		under := above
		switch {
		case name.Str == "$and" && len(argument.Array()) > 0:
			parts = argument.Array()
		case isField(name) && hasFields(argument):
			parts, under = []gjson.Result{argument}, append(slices.Clip(above), name)
		default:
			c, err := newClause(above, name, argument)
			if err != nil {
				return nil, err
			}
			clauses = append(clauses, c)
		}
		for _, part := range parts {
			more, err := clausesOf(part, under)
			if err != nil {
				return nil, err
			}
			clauses = append(clauses, more...)
		}
	}
	return clauses, nil
}

func newClause(above []gjson.Result, name, argument gjson.Result) (c clause, err error) {
	c.text = "{" + name.Raw + ":" + argument.Raw + "}"
	path := firstField(gjson.Parse(c.text))
	for _, outer := range slices.Backward(above) {
		c.text, path = "{"+outer.Raw+":"+c.text+"}", slices.Insert(path, 0, outer.Str)
	}
	c.field = strings.Join(path, ".")
	c.test, err = selector.Parse([]byte(c.text))
	return c, err
}

func isField(name gjson.Result) bool { return !strings.HasPrefix(name.Str, "$") }

// hasFields reports whether a field's selector goes on to fields within it.
func hasFields(argument gjson.Result) bool {
	return argument.IsObject() && firstField(argument) != nil
}

// firstField names the first that a selector tests, even inside $or, $nor or $not. It is nil if there is none.
func firstField(object gjson.Result) []string {
	for name, argument := range object.ForEach {
		if isField(name) {
			return []string{name.Str}
		}
		if !slices.Contains([]string{"$and", "$or", "$nor", "$not"}, name.Str) {
			continue
		}
		for _, part := range argument.Array() { // which gives an object as a list of one
			if path := firstField(part); path != nil {
				return path
			}
		}
	}
	return nil
}
