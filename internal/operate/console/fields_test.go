package console_test

import (
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
)

// press types into a field from its first part, key by key.
func (b browser) press(selector, keys string) {
	b.t.Helper()
	b.find(selector, "", "(found.blur(), found.focus(), true)")
	b.do(chromedp.KeyEvent(keys))
}

// A browser gives a partly typed field as blank, and blank means now, everything or no minimum.
func TestAPartlyTypedFieldIsNeverTakenForABlankOne(t *testing.T) {
	t.Parallel()
	town, b := atTheConsole(t)
	const noAMOrPM = "01192027" + kb.ArrowRight + "0700"

	for field, keys := range map[string]string{"start": noAMOrPM, "mw": "1e", "least_mw": "-", "ceiling": "9e", "minutes": kb.End + "e"} {
		b.step("a call's "+field, func(_ *testing.T, b browser) {
			b.visit("/plan?scope=east&name=" + field)
			b.await("main:has([value="+field+"]) #call", "Call this event")
			b.press("[name="+field+"]", keys)
			b.await("#call:not(:has(button)) .problem", "is only partly filled in")
			b.fill("[name=name]", "edited")
			b.await("#call:not(:has(button)) .problem", "is only partly filled in")
		})
	}
	b.step("once it is whole, it is the start", func(_ *testing.T, b browser) {
		b.visit("/plan?scope=east&name=whole")
		b.await("main:has([value=whole]) #call", "Call this event")
		b.press("[name=start]", noAMOrPM)
		b.await("#call", "partly")
		b.do(chromedp.KeyEvent("A"))
		b.click("button", "Update the preview")
		b.click("button", "Call this event")
		b.await("dialog", "Jan 19, 07:00 EST")
	})
	b.step("an opt-out's start and times", func(_ *testing.T, b browser) {
		b.visit("/homes/h1")
		b.click("button", "Add an opt-out")
		b.fill("[name=until]", "2027-01-31")
		b.await("dialog .confirm:enabled", "Add an opt-out")
		for _, field := range []string{"dialog [name=from]", "[name=from_time]", "[name=until_time]"} {
			b.press(field, "01")
			b.await("dialog:has(.confirm:disabled) .problem", "is only partly filled in")
			b.press(field, kb.Backspace)
			b.await("dialog .confirm:enabled", "Add an opt-out")
		}
	})
	b.step("a limit", func(_ *testing.T, b browser) {
		b.visit("/transformers/t1")
		b.click("button", "Change limit")
		b.press("[name=limit]", kb.End+"e")
		b.await("dialog:has(.confirm:disabled) .problem", "“New limit, kW” is only partly filled in")
	})
	b.step("a ledger's span", func(t *testing.T, b browser) {
		b.press("main [name=from]", noAMOrPM)
		b.click("button", "Show")
		if !b.evaluate("location.hash === '#/transformers/t1'") {
			t.Error("the form was taken without its start")
		}
	})
	if id := newestEvent(t, town).ID; id != 1 {
		t.Errorf("event %d has been called", id)
	}
}
