package console_test

import (
	"bytes"
	"strings"
	"testing"

	"northmere.example/rebound/internal/operate/api/apitest"
	"northmere.example/rebound/internal/operate/cli"
	"northmere.example/rebound/schema"
)

// says runs a command, declines whatever it asks, and demands each of some texts.
func says(t *testing.T, town apitest.Town, command string, texts ...string) {
	t.Helper()
	var out bytes.Buffer
	cli.Run(t.Context(), append(strings.Fields(command), "--profile", town.ProfilePath()), strings.NewReader("n\n"), &out, &out)
	for _, text := range texts {
		if !strings.Contains(out.String(), text) {
			t.Errorf("rebound %s does not say %q:\n%s", command, text, &out)
		}
	}
}

func freeze(t *testing.T, town apitest.Town, frozen bool) {
	t.Helper()
	if err := town.Admin.SetFreeze(t.Context(), schema.Freeze{Frozen: frozen}); err != nil {
		t.Fatal(err)
	}
}

func TestACallIsWhatItsFormAndDialogSay(t *testing.T) {
	t.Parallel()
	town, b := atTheConsole(t)
	const tonight = "/plan?scope=east&start=2027-01-18T23:00"
	refused := func(b browser, route, reason string) {
		b.t.Helper()
		b.visit(route)
		b.await("main .decision", reason)
		b.click("button", "Call this event")
		b.await("dialog:has(.confirm:disabled) .decision", "This would be refused. ")
		b.await("dialog .decision", reason)
	}

	b.step("below its minimum", func(t *testing.T, b browser) {
		refused(b, tonight+"&mw=2&least_mw=1", "below the minimum of 1 MW")
		says(t, town, "event call --scope east --for 1h --mw 2 --min-mw 1", "would be refused", "below the minimum of 1 MW")
	})
	b.step("a blank ask with a high minimum", func(_ *testing.T, b browser) {
		refused(b, tonight+"&least_mw=15", "below the minimum of 15 MW")
	})
	b.step("an ask of nothing is not a blank one", func(_ *testing.T, b browser) {
		b.visit(tonight + "&mw=0")
		b.await("main .decision", "Ask for more than 0 MW")
	})
	b.step("too far ahead", func(t *testing.T, b browser) {
		b.visit("/plan?scope=east&start=2027-01-26T06:00")
		b.await("main .problem", "over 7 days ahead")
		says(t, town, "event call --scope east --for 1h --mw 0.01 --start 2027-01-26T06:00", "over 7 days ahead")
	})
	b.step("frozen after the dialog opened", func(t *testing.T, b browser) {
		b.visit(tonight + "&mw=0.005")
		b.click("button", "Call this event")
		b.await("dialog button:enabled", "Call 5.0 kW")
		freeze(t, town, true)
		defer freeze(t, town, false)
		b.await(".banner", "frozen")
		b.click("dialog button", "Call 5.0 kW")
		b.await("dialog:has(.confirm:disabled) .decision", "New plans are frozen")
		b.await("dialog .problem", "nothing was done")
	})
	b.step("two operators freeze", func(t *testing.T, b browser) {
		b.visit("/")
		b.click("main button", "Freeze new plans")
		b.await("dialog button:enabled", "Freeze")
		freeze(t, town, true)
		defer freeze(t, town, false)
		b.click("dialog button", "Freeze")
		b.await("dialog:has(.confirm:disabled)", "Someone has done that meanwhile")
	})
	b.step("a preview names the event that it comes on top of", func(t *testing.T, b browser) {
		b.visit("/plan?scope=west")
		b.await(".beside", "Event 1 · Evening peak")
		says(t, town, "preview --scope west --for 1h", "on top of event 1 (Evening peak)")
	})

	b.step("the form outlasts a bar and a slow preview, and 15 MW is scaled down", func(t *testing.T, b browser) {
		b.visit(tonight + "&name=first")
		b.find("svg a:has(rect)", "3 h", "(found.dispatchEvent(new MouseEvent('click', {cancelable: true})), true)")
		b.await("main:has([value=east]:checked) .tile", "Firm for 3 h")

		resume := b.delay("/previews")
		b.click("button", "Update the preview")
		b.await("#call", "Working out")
		b.fill("[name=name]", "edited")
		b.fill("[name=mw]", "15")
		resume()
		b.script("dispatchEvent(new Event('refresh'))")
		b.await("main .decision", "This would be scaled down")
		b.click("button", "Call this event")
		b.await("dialog .decision", "of the 15 MW can be promised")
		b.await("dialog", "Homes given a plan")
		b.confirmCall("of 45 homes", "h1", "editedscheduledscaled down")
		if e := newestEvent(t, town); e.AskedKW != 15_000 || e.Homes != 45 || e.Call.DurationMin != 180 || !strings.Contains(e.Reason, "15 MW") {
			t.Errorf("the cluster has %+v", e)
		}
	})
}
