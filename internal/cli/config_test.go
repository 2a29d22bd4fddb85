package cli

import (
	"testing"

	"github.com/tidewater-freight/tideline/lab/nodetest"
)

func TestAnEmptyListOfPrefixesMakesNoToken(t *testing.T) {
	sh := shell{T: t, flags: "--url " + nodetest.Found(t).URL}
	for _, setting := range []string{"prefix", "write-prefix"} {
		sh.run("token new app --role write --config "+writeFile(t, setting+" = []"), exitUsage, setting+" is empty")
	}
	sh.run("quarantine count --config "+writeFile(t, "prefix = []"), exitUsage, "takes one value")
	t.Setenv("TIDELINE_PREFIX", "")
	sh.run("token new app --role write", exitUsage, "prefix is empty")
}

func TestAListInAVariableIsSplitAtCommas(t *testing.T) {
	t.Setenv("TIDELINE_PREFIX", "hold/,order/")
	shell{T: t, flags: "--url " + nodetest.Found(t).URL}.run("token new app --role write --json", exitOK, `["hold/","order/"]`)
}
