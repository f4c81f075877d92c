package console_test

import "testing"

func TestATargetMovesAtTheConsole(t *testing.T) {
	t.Parallel()
	_, b := atTheSlowConsole(t, 10)
	b.visit("/events/1")
	b.click("main button", "Move target")
	b.fill("dialog [name=least_mw]", "0.4")
	b.fill("dialog [name=mw]", "0.5")
	b.await("dialog .decision", "below the minimum")
	b.fill("dialog [name=least_mw]", "0.001")
	b.fill("dialog [name=mw]", "0.004")
	b.click("dialog button:enabled", "Move the target to 0.004 MW")
	b.find("td", "Target moved to", "/4.0 kW|0.004 MW/.test(found.textContent)") // the event's unit changes with its smallest promise
}
