package view

import "github.com/tidewater-freight/tideline/internal/crdt"

// RulesKey is the document that holds the swarm's rules.
const RulesKey = crdt.SystemPrefix + "settings/rules"

// Rules returns that document, or "", and the entries that it comes from. It needs no verdicts.
func (v *View) Rules() (group string, from []crdt.Entry, err error) {
	if v.Told != nil {
		return v.Told.Rules, nil, nil
	}
	if from, err = v.Entries(RulesKey); err != nil || len(from) == 0 {
		return "", nil, err
	}
	if s := crdt.Resolve(from, v); s.Exists() {
		group = string(s.JSON())
	}
	return group, from, nil
}
