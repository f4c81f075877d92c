package console_test

import (
	"encoding/csv"
	"slices"
	"strings"
	"testing"
	"time"

	"northmere.example/rebound/internal/operate/api/apitest"
	"northmere.example/rebound/schema"
)

// skipMinutes puts the page's clock six minutes forward.
func (b browser) skipMinutes() {
	b.t.Helper()
	b.alter("^/v1/status$", "answer.now = new Date(Date.parse(answer.now) + 6 * 60_000).toISOString()")
}

func TestProtectionsScreensAreCurrentAndTrue(t *testing.T) {
	t.Parallel()
	town, b := atTheSlowConsole(t, 20)

	b.step("orders follow what colleagues do", func(t *testing.T, b browser) {
		b.visit("/protection")
		b.await("main", "No transformer is protected")
		order := good(town.Admin.Protect(t.Context(), schema.Protect{Scope: schema.Scope{"t4"}}))(t)
		b.await("td", "in force")
		good(town.Admin.EndProtection(t.Context(), order.ID))(t)
		b.await("td", "ended by admin")
		mend := b.cutOff("/protections$")
		b.await("main .problem", "This is from ")
		mend()
	})
	b.step("an order from a time that has passed shows its true start and end", func(_ *testing.T, b browser) {
		b.click("main button", "Protect…")
		b.fillIn("scope", "quarry", "start", "2027-01-18T09:00", "hours", "10")
		b.await("dialog", "BeginsNow, since Jan 18, 09:00 EST has passedLastsUntil Jan 18, 19:00 EST")
		b.click("dialog button", "Protect")
		b.await("tr:has(.active) td", "Jan 18, 19:00 EST")
	})
	b.step("a derate allows for protection", func(_ *testing.T, b browser) {
		b.visit("/transformers/t4")
		b.click("button", "Change limit")
		b.fillIn("limit", "2")
		b.await("dialog .problem", "Homes take turns under it if a protection order covers it")
	})
	b.step("a freeze gives no turns", func(t *testing.T, b browser) {
		freeze(t, town, true)
		b.visit("/protection")
		b.click("main button", "Protect…")
		b.await("dialog", "Taking turnsNone is given turns in the freeze")
	})
	b.step("figures that are still to come are not zero", func(_ *testing.T, b browser) {
		b.alter("/overloads$", "Object.assign(answer, {pending: 6, likely: 0, saved: 0, over_min: 0, held_homes: 0})")
		b.visitAfresh("/protection")
		b.await(".tile", "Likely to pass a limitunknown")
		b.alter("^/v1/status$", "answer.awaited = answer.devices - (answer.reporting = 40)")
		b.visit("/")
		b.await(".tile", "Devices reportingnot yet known")
	})
	b.step("with no majority the freeze is unknown", func(_ *testing.T, b browser) {
		town.Servers()[1].Kill()
		town.Servers()[2].Kill()
		b.await(".banner", "It is not known whether new plans are frozen.")
	})
}

func TestSilenceIsNotTakenForAnAnswer(t *testing.T) {
	t.Parallel()
	town := apitest.StartAfter(t, 20*time.Minute, 40, "- {at: d1 16:41, do: cut_links, scope: east, pct_of_devices: 100, for_min: 1400}")
	b := signedIn(t, town, "ana", schema.RoleOperator)

	b.step("silent homes are told from too small a transformer", func(t *testing.T, b browser) {
		for _, id := range []string{"t1", "t4"} {
			must(t, town.Admin.Derate(t.Context(), id, schema.Derate{LimitKW: 10, Confirm: true}))
		}
		b.visit("/protection?scope=t1,t4")
		b.await("tr:has([href$=t4])", "Not known")
		b.await("tr:has([href$=t1])", "Needs a larger unit")
	})
	b.step("a device that was never heard", func(t *testing.T, b browser) {
		good(town.Admin.ImportFleet(t.Context(), map[string][]byte{schema.TableDevices: []byte("device_id,home_id,kind,rated_kw\nnew,h1,resistance,4.5\n")}, schema.ImportOptions{Confirm: true}))(t)
		b.visit("/homes/h1")
		b.find(".now-of-home p", "What it is doing is not known", "!found.textContent.includes('runs normally')")
	})
}

func TestWhenPowerReturnsKeepsCurrent(t *testing.T) {
	t.Parallel()
	town, b := atTheSlowConsole(t, 20)
	b.visit("/protection/pickup?scope=quarry&out=120")
	b.await("main:has(.tile) .age", " ago")
	rate(t, town, "quarry", 95)
	b.skipMinutes()
	b.await("main .problem", "The peak would pass the rating of quarry, which is 95.0 kW")
	b.alter("/pickups$", "delete answer.out_since")
	b.skipMinutes()
	b.await("main", "none seems to be without power")
}

func TestTheSeasonsExportHasNoReboundDuringACut(t *testing.T) {
	t.Parallel()
	town := apitest.StartAfter(t, 20*time.Minute, 10)
	b := signedIn(t, town, "bea", schema.RoleBilling)
	says(t, town, winter, "pays 0.55")
	apitest.Eventually(t, "the cut is measured", func() bool {
		return good(town.Admin.SeasonReport(t.Context(), "winter", schema.Period{}))(t).Events[0].Measured
	})
	b.visit("/season")
	b.script(`HTMLAnchorElement.prototype.click = () => {}; URL.createObjectURL = file => void file.text().then(text => { window.saved = text; })`)
	b.click(".panel:last-child .panel-title button", "CSV")
	b.find("body", "", "Boolean(window.saved)")
	rows := good(csv.NewReader(strings.NewReader(b.text("saved"))).ReadAll())(t)
	if rows[1][slices.Index(rows[0], "rebound_kwh")] != "" || rows[1][slices.Index(rows[0], "delivered_kwh")] == "" {
		t.Errorf("it has %v", rows)
	}
}
