package inventorycsv_test

import (
	"bytes"
	"reflect"
	"strings"
	"testing"

	"example.com/tidegate/internal/directory"
	"example.com/tidegate/internal/inventory/inventorycsv"
)

func cameras(t *testing.T, text string) []directory.CameraRow {
	t.Helper()
	rows, _, err := inventorycsv.ReadCameras("cameras.csv", strings.NewReader(text))
	if err != nil {
		t.Fatal(err)
	}
	for i := range rows {
		rows[i].Source = ""
	}
	return rows
}

func TestSpreadsheetsOwnFormsReadLikeTheCleanFile(t *testing.T) {
	want := []directory.CameraRow{{Station: "harbour", Name: "p1", Group: new("platform"), Weight: new(2.5), MinMbps: new(0.3), MaxMbps: new(6.0)}}
	for name, text := range map[string]string{
		"clean":         "station,name,group,weight,min_mbps,max_mbps\nharbour,p1,platform,2.5,0.3,6\n",
		"European":      "\ufeffsep=;\r\nStation;Camera;Group;Weight;Min (Mbps);Max (Mbps)\r\nharbour;p1;platform;2,5;0,3;6\r\n;;;;;\r\n",
		"extra columns": "Camera list\n\nnote,Maximum,Minimum,weight,group,camera name,station\nnew,6,,2.5, platform ,p1,harbour",
	} {
		if got := cameras(t, text); !reflect.DeepEqual(got, want) {
			t.Errorf("%s: got %+v", name, got)
		}
	}
}

func TestAMissingColumnIsLeftAloneAndAMisspeltOneIsNamed(t *testing.T) {
	rows, ignored, err := inventorycsv.ReadCameras("c.csv", strings.NewReader("station,name,wieght\nharbour,p1,4\n"))
	if err != nil || rows[0].Weight != nil || rows[0].Group != nil || !reflect.DeepEqual(ignored, []string{"wieght"}) {
		t.Errorf("got %+v, ignoring %q, %v", rows, ignored, err)
	}
}

func TestEveryBadRowIsNamed(t *testing.T) {
	_, _, err := inventorycsv.ReadStations("s.csv", strings.NewReader("name,max_mbps,pause\na,fast,yes\nb,100,maybe\nc,,no\nTotal,100,\nd,-1,\n"))
	for _, want := range []string{`s.csv:2: max_mbps: "fast"`, `s.csv:3: allow_pause: "maybe"`, "s.csv:4: max_mbps: is empty", "s.csv:5: name", "s.csv:6: max_mbps is -1"} {
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%v lacks %s", err, want)
		}
	}
}

func TestExportReadsBackAndHoldsNoFormula(t *testing.T) {
	want := []directory.CameraRow{{Station: `King's "Cross", east`, Name: "=cmd()", Group: new("-1"), Weight: new(1.125), MinMbps: new(0.3), MaxMbps: new(8.0)}}
	var file bytes.Buffer
	if err := inventorycsv.WriteCameras(&file, want); err != nil {
		t.Fatal(err)
	}
	if strings.Contains(file.String(), ",=") {
		t.Errorf("a spreadsheet would run %s", &file)
	}
	if got := cameras(t, file.String()); !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v", got)
	}
}
