package console_test

import (
	"os/exec"
	"testing"

	"github.com/chromedp/chromedp"

	"northmere.example/rebound/internal/operate/api/apitest"
	"northmere.example/rebound/schema"
)

func TestAnOperatorProtectsATransformerFromTonightsList(t *testing.T) {
	t.Parallel()
	chromium, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not installed")
	}
	town := apitest.Start(t)
	if err := town.Admin.Derate(t.Context(), "t4", schema.Derate{LimitKW: 42, Confirm: true}); err != nil {
		t.Fatal(err)
	}
	b := openBrowser(t, chromium)
	b.do(chromedp.Navigate(linkFor(t, town, town.Profile.Servers[0], "ana", schema.RoleOperator)))
	b.click("nav a", "Protection")
	b.await("td a", "t4")
	b.click("button", "Protect…")
	b.do(chromedp.SendKeys(chromedp.CSS("dialog [name=name]"), "<b>elm</b>"), chromedp.SendKeys(chromedp.CSS("dialog [name=scope]"), "t4"))
	b.await("dialog dd", "t4: 1 transformer")
	b.click("dialog button", "Protect")
	b.await("td", "1 · <b>elm</b>")
	b.await("td", "in force")
	b.click("td button", "End…")
	b.click("dialog button", "End protection")
	b.await("td", "ended by ana")
	b.click("a", "Ratings")
	b.click("td button", "Change…")
	b.do(chromedp.SendKeys(chromedp.CSS("dialog [name=limit]"), "95"))
	b.await("dialog p", "It will have 95 kW")
	b.click("dialog button", "Set rating")
	b.await("td", "95")
	b.click("td a", "oak")
	b.await("td", "feeder oak")
	b.click("a", "The season’s wear")
	b.await("td a", "t4")
	b.click("nav a", "Protection")
	b.click("a", "When power returns")
	b.await("h1", "When power returns")
	b.do(chromedp.SendKeys(chromedp.CSS("main [name=scope]"), "quarry"), chromedp.SendKeys(chromedp.CSS("main [name=out]"), "120"))
	b.click("button", "Show")
	b.await("td a", "t4")
}

func TestAnAgentIsToldWhyProtectionHoldsAHomeAndOnWhoseOrder(t *testing.T) {
	t.Parallel()
	town := apitest.Start(t)
	b := signedIn(t, town, "cal", schema.RoleAgent)
	if err := town.Admin.Derate(t.Context(), "t4", schema.Derate{LimitKW: 42, Confirm: true}); err != nil {
		t.Fatal(err)
	}
	good(town.Admin.Protect(t.Context(), schema.Protect{RequestID: "p", Name: "<b>elm</b>", Scope: schema.Scope{"t4"}}))(t)
	b.visit("/homes/h62")
	b.await(".now-of-home", "under their limits, for protection order 1 (<b>elm</b>).")
	b.await(".now-of-home", "Protection order 1 was given by admin.")
	b.click("main button", "Release this home")
	b.await("dialog", "Protection may hold it again")
}
