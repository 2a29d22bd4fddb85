package importer

import (
	"strings"
	"testing"
)

func readAll(form Form, file string) (docs string) {
	for d, err := range form.Read(strings.NewReader(file)) {
		if err != nil {
			return err.Error()
		}
		docs += d.Key + string(d.Doc)
	}
	return docs
}

func TestRecordsReadTheSameHoweverTheyWereSaved(t *testing.T) {
	const want = `m/1{"cold":true,"id":1,"ship":"Åse & Co, Bergen","tons":1234.5}m/2{"id":2,"tons":7}`
	for file, decimal := range map[string]string{
		"id,ship,tons,cold\n1,\"Åse & Co, Bergen\",1234.5,true\n2,,7,":                                                   "",
		"\ufeffsep=;\r\nManifests;;;;\r\n\r\nid;ship;tons;cold;\r\n1;Åse & Co, Bergen;1.234,5;TRUE;\r\n;;;;\r\n2;;7\r\n": ",",
		"id\tship\ttons\tcold\n1\tÅse & Co, Bergen\t1,234.5\tTrue\nid\tship\ttons\tcold\n2\t\t7\t\n":                     ".",
		`[{"cold":true,"id":1,"ship":"Åse & Co, Bergen","tons":1234.5}, {"id":2,"tons":7}]`:                              "",
	} {
		if got := readAll(Form{Key: "m/{id}", Decimal: decimal}, file); got != want {
			t.Errorf("%q: got %s", file, got)
		}
	}
	if got := readAll(Form{Key: "{id}", Text: []string{"id"}}, "id\n007\n12\n"); got != `007{"id":"007"}12{"id":"12"}` {
		t.Errorf("a column of text gave %s", got)
	}
}

func TestARecordThatIsInDoubtIsNamed(t *testing.T) {
	for file, want := range map[string]string{
		"title\nid;tons\n1;2\n2;1,5":                        `line 4: "1,5" may be a number`,
		"id;tons\n1;1.234":                                  `line 2: "1.234" may be a number`,
		"id,zip\n1,0150\n2,5003":                            `line 3: "5003" would be a number, and "0150"`,
		"id,ship\n1,Ada,Bea":                                `line 2: "Bea" is in a column that has no name`,
		"id,ship\n,Total":                                   "line 2: it has no text or number for the key's {id}",
		"id,ship\n1,\"Ada\n2,Bea":                           "line 2: extraneous or missing",
		"id,ship\n1,\xc5se":                                 "line 2: it must be UTF-8",
		"id,ship\r1,Ada\r":                                  "carriage return",
		"id,tons\n1,2\nTotal,2":                             `line 3: "1" would be a number, and "Total"`,
		"id,id\n1,2":                                        "two columns",
		"name,ship\n1,Ada":                                  `nor CSV with the columns ["id"]`,
		`{"id":1}` + "\n" + `{"id":null}`:                   "line 2: it has no text",
		"id,note\n1," + strings.Repeat("x", 2*maxLineBytes): "line 2: it is over",
	} {
		if got := readAll(Form{Key: "m/{id}"}, file); !strings.Contains(got, want) {
			t.Errorf("%.40q: got %.200s", file, got)
		}
	}
}

func TestNoFileIsMisreadInSilence(t *testing.T) {
	const both = `M1{"id":"M1","port":"Oslo","ship":"Ada"}M2{"id":"M2","port":"Bergen","ship":"Bea"}`
	for file, want := range map[string]string{
		"id\tkg\nM1\t12.500":        `line 2: "12.500" may be a number`,
		"id|kg\nM1|12.500":          `line 2: "12.500" may be a number`,
		"id\tkg\nM1\t12.5":          `M1{"id":"M1","kg":12.5}`,
		"id,kg\nM1,\u22124":         `M1{"id":"M1","kg":-4}`,
		"id,name\nM1,Berg\nM2,True": `line 3: "True" would be true or false`,

		"id\tnote\tkg\nM2\t\"urgent\t12\nM3\ttimber\t13\nM4\tpipes, 5\"\t14": "line 2: a quoted cell",
		"id\tnote\nM2\t\"\nM3\t\"":             "line 2: a quoted cell",
		"id\tnote\tkg\nM2\t\"two\nlines\"\t12": `M2{"id":"M2","kg":12,"note":"two\nlines"}`,

		"\ufeffid,ship,port\nM1,Ada,Oslo\n\ufeffid,ship,port\nM2,Bea,Bergen": both,
		"id,ship,port\nM1,Ada,Oslo\nport,id,ship\nBergen,M2,Bea":             both,
		"id,ship,port\nM1,Ada,Oslo\nid,vessel,harbour\nM2,Bea,Bergen":        "line 3: it looks like a second header",
		"id,ship,port\nM1,Ada,Oslo\nID,Ship,Port\nM2,Bea,Bergen":             "line 3: it looks like a second header",

		"id,ship,tons\nM1,Ada,12\nM2,Bea,7\nTotal,,19":           "line 4: it looks like a row of totals",
		"id,tons\nM1,1.24\nM2,7.01\nSubtotal A,8.3\nM3,4":        "line 4: it looks like a row of totals",
		"id,ship,tons\nM1,Ada,12\nM2,Bea,7\nAll ships,,19\n,,\n": "line 4: it looks like a row of totals",
		"id,tons\nShell,12\nEsso,7\nTotal,3":                     `Total{"id":"Total","tons":3}`,
		"id,tons\nM1,1\nM2,2\nM3,3":                              `M3{"id":"M3","tons":3}`,

		"id,ship,fee\nM1,Ada,$12.00\nM2,Bea,$7.00\nTotal,,$19.00": "line 4: it looks like a row of totals",
		"id,ship,tons\nTotal,,19\nM1,Ada,12\nM2,Bea,7":            "line 2: it looks like a row of totals",
		"id,name\nen,English\nid,Indonesian":                      `id{"id":"id","name":"Indonesian"}`,
		"id,owner\nAda,Maersk\n\nid,flag\nCid,Malta":              "line 4: it looks like a second header",
		"id,owner\nAda,Maersk\nId,Flag\nCid,Malta":                "line 3: it looks like a second header",
		"id,owner\nAda,Maersk\nflag,id\nMalta,Cid":                "line 3: it looks like a second header",
		"id,name\nen,English\nid,script\nno,Latin":                "line 3: it looks like a second header",
		"id,from,to\nAda,Oslo,Riga\nship,to,from\nCid,Kiel,Hull":  "line 3: it looks like a second header",
		"id,paper\nAda,visa\nBea,id":                              `Bea{"id":"Bea","paper":"id"}`,
		"id,remark\nen,default\nid,":                              `id{"id":"id"}`,

		"id,ship,port\nM1,Ada,Oslo\nM2,Bea,Bergen\n(2 rows)\n": both,
		"id,ship,port,\nM1,Ada,Oslo\nM2,Bea,Bergen":            both,
		"id,ship,port\nM1,Ada,Oslo\nM2,Be":                     `line 3: it ends before the column "port"`,
		"id,ship,port\nM1,Ada,Oslo\nPrinted on Monday\n":       `line 3: it ends before the column "ship"`,

		"A \"title\nid,\"Gross weight\r\n(kg)\"\nM1,5": `M1{"Gross weight (kg)":5,"id":"M1"}`,
		"id,\"Gross weight\n(kg)\"\nM1,5\n,6":          "line 4: it has no text",
		"id,pipes 5\"\nM1,5":                           `line 1: bare "`,
	} {
		if got := readAll(Form{Key: "{id}"}, file); !strings.Contains(got, want) {
			t.Errorf("%q: got %s", file, got)
		}
	}
}

func TestOnlyAllRowsTakesADoubtfulRowForARecord(t *testing.T) {
	for _, file := range []string{"id,tons\n1,12\n2A,7\nTotal,19", "id,owner\nAda,Maersk\nBea,Hapag\nid,flag"} {
		form := Form{Key: "{id}", Text: []string{"id"}}
		if got := readAll(form, file); !strings.Contains(got, "line 4: it looks like") || !strings.Contains(got, "--all-rows") {
			t.Errorf("%q: got %s", file, got)
		}
		form.AllRows = true
		if got := readAll(form, file); strings.Count(got, "{") != 3 {
			t.Errorf("%q with all rows: got %s", file, got)
		}
	}
}

func TestEscapedControlsDoNotMakeADocumentTooLarge(t *testing.T) {
	const count = 200_000
	got := readAll(Form{}, `{"key":"k","doc":{"a":"\\u009b\u001b`+strings.Repeat(`\u009b\u007f`, count)+`"}}`)
	if got != `k{"a":"\\u009b\u001b`+strings.Repeat("\u009b\u007f", count)+`"}` {
		t.Errorf("got %d bytes: %.60q", len(got), got)
	}
}

func TestALastCellThatMayBeCutShortIsNamed(t *testing.T) {
	for file, want := range map[string]string{"id,tons\nM1,1250\nM2,8": "M2", "id,tons\nM1,1250\nM2,88\r\n": ""} {
		got := ""
		if readAll(Form{Key: "{id}", Unended: func(d Document) { got += d.Key }}, file); got != want {
			t.Errorf("%q: it named %q, want %q", file, got, want)
		}
	}
}
