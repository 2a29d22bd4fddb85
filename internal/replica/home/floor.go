package home

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/selector"
)

// A floor is a condition on what an increment leaves. The home judges it inside its commit, and then makes a plain increment.

// checkFloorsFit refuses a floor that no home could judge.
func checkFloorsFit(edits []api.Edit) error {
	for i := range edits {
		switch e := &edits[i]; {
		case e.Min == nil:
		case e.Op != api.Increment:
			return api.Errorf(api.CodeBadRequest, "only an increment takes a min, and the edit of %.200q is a %s", e.Key, e.Op)
		case api.ZoneOf(e.Key) == "":
			return api.Errorf(api.CodeBadRequest, "only a zone's home can judge a min, and %.200q is in no zone. "+
				"Keep the counter under %sNAME/", e.Key, api.HomePrefix)
		}
	}
	return nil
}

// checkFloor is given the document as the edit leaves it.
func (e *edit) checkFloor(left []byte) error {
	floor := e.condition.Min
	if floor == nil {
		return nil
	}
	path, count := firstBelow(*floor, gjson.ParseBytes(e.Doc), gjson.ParseBytes(left))
	if path == nil {
		return nil
	}
	problem := api.Errorf(api.CodePreconditionFailed, "%.200q in %q would be %d, which is below the floor of %d", path, e.Key, count, *floor)
	problem.Key, problem.Field = e.Key, path.String()
	return problem
}

// firstBelow returns nil if every counter that the amounts name is at or above the floor.
func firstBelow(floor int64, amounts, counters gjson.Result) (path selector.Path, count int64) {
	members := counters.Map()
	for name, amount := range amounts.ForEach {
		counter := members[name.Str]
		if amount.IsObject() {
			if rest, count := firstBelow(floor, amount, counter); rest != nil {
				return append(selector.Path{name.Str}, rest...), count
			}
		} else if counter.Int() < floor {
			return selector.Path{name.Str}, counter.Int()
		}
	}
	return nil, 0
}

// floorMark starts the op of a request's edit that has a floor. A release that knows none then refuses the write, and does not sell what it lacks.
const floorMark = "min="

func opWithFloor(e api.Edit) string {
	if e.Min == nil {
		return string(e.Op)
	}
	return fmt.Sprintf("%s%d %s", floorMark, *e.Min, e.Op)
}

// cutFloor is the inverse of [opWithFloor].
func cutFloor(text string) (op api.Op, floor *int64) {
	rest, marked := strings.CutPrefix(text, floorMark)
	if !marked {
		return api.Op(text), nil
	}
	number, plain, _ := strings.Cut(rest, " ")
	n, err := strconv.ParseInt(number, 10, 64)
	if err != nil {
		return api.Op(text), nil // which is no op
	}
	return api.Op(plain), &n
}

// knowsNoFloors recognises the refusal of release 0.4.0.
func knowsNoFloors(problem *api.Error) bool {
	return problem != nil && problem.Code == api.CodeBadRequest && strings.HasPrefix(problem.Detail, `unknown op "`+floorMark)
}

// refuseFloor ends a call that has reached such a depot. An earlier home may have granted it.
func (c *call) refuseFloor(depot string) {
	problem := api.Errorf(api.CodeBadRequest, "%s, the home of the zone %s, runs a release that knows no floors. Upgrade it, or move the zone", depot, c.zone)
	if c.inDoubt && c.hops > 0 {
		problem = api.Errorf(api.CodeOutcomeUnknown, "the write may have been granted before the zone moved. %s", problem.Detail)
	}
	c.done(Answer{Problem: problem})
}
