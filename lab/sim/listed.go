package sim

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/lab/model"
)

// supersededList is some listed values by key, in the form that the rules judge.
type supersededList map[string][]model.Entry

// add lists a JSON value, which lay at a JSON pointer in a key's document.
func (l supersededList) add(key, pointer, value string) {
	for _, name := range slices.Backward(strings.Split(pointer, "/")[1:]) {
		value = fmt.Sprintf(`{%q:%s}`, name, value)
	}
	l[key] = append(slices.Clip(l[key]), model.Entry{Reason: model.Superseded, Doc: value})
}

// showIn adds the values to a view's answers.
func (l supersededList) showIn(v model.View) model.View {
	for key, answer := range v.Keys {
		answer.Entries = append(answer.Entries, l[key]...)
		v.Keys[key] = answer
	}
	return v
}
