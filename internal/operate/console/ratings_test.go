package console_test

import (
	"testing"
	"time"

	"northmere.example/rebound/internal/operate/api/apitest"
	"northmere.example/rebound/schema"
)

func TestTheRatingsPage(t *testing.T) {
	t.Parallel()
	const feeder = `1st, "north"`
	town := apitest.StartAfter(t, 20*time.Minute, 1)
	file := "transformer_id,feeder,region,weather_zone,kva\nnew," + `"1st, ""north""",east,hill,50` + "\n"
	good(town.Admin.ImportFleet(t.Context(), map[string][]byte{
		schema.TableTransformers: []byte(file),
		schema.TableHomes:        []byte("home_id,transformer_id,medical\nnew,new,no\n"),
		schema.TableDevices:      []byte("device_id,home_id,kind,rated_kw\nnew,new,resistance,4.5\n"),
	}, schema.ImportOptions{Confirm: true}))(t)
	rate(t, town, feeder, 60)
	b := signedIn(t, town, "ada", schema.RoleAdmin)
	b.step("a new substation keeps a colleague's lower rating", func(t *testing.T, b browser) {
		b.visitAfresh("/protection/ratings")
		b.await("td", "60")
		rate(t, town, feeder, 40)
		b.find("tr", "1st", "(found.querySelector('button').click(), true)")
		b.fillIn("substation", "mill")
		b.await("dialog p", "mill")
		b.click("dialog button", "Set rating")
		b.await("td", "mill")
		for _, f := range good(town.Admin.Ratings(t.Context()))(t).Feeders {
			if f.Name == feeder && *f.LimitKW != 40 {
				t.Errorf("it is rated %v kW", *f.LimitKW)
			}
		}
	})
	b.step("a lower rating names the cuts that it puts at stake", func(t *testing.T, b browser) {
		good(town.Admin.Call(t.Context(), schema.Call{Name: "Monday", Start: january(19, 16), DurationMin: 120, AskKW: 12}))(t)
		b.visitAfresh("/protection/ratings")
		b.find("tr", "1st", "(found.querySelector('button').click(), true)")
		b.fillIn("limit", "30")
		b.await("dialog .at-stake", "Monday has 0.012 MW admitted from Jan 19, 16:00")
		b.fillIn("limit", "50")
		b.await("dialog:not(:has(.at-stake)) p", "50 kW")
		b.click("dialog button", "Go back")
	})
	b.step("a name with a comma leads to its protection", func(_ *testing.T, b browser) {
		b.visitAfresh("/protection/ratings")
		b.click("td a", "1st")
		b.click("button", "Protect…")
		b.await("dialog dd", "1 transformer")
	})
}
