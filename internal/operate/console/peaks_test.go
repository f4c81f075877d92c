package console_test

import "testing"

func TestDaysOfPeaksAtTheConsole(t *testing.T) {
	t.Parallel()
	_, b := atTheConsole(t)
	b.step("a shape", func(_ *testing.T, b browser) {
		b.visit("/plan?scope=east&start=2027-01-18T23:00&shape=30")
		b.await("main .problem", "is not a step")
		b.visit("/plan?scope=east&start=2027-01-18T23:00&shape=30=0.003,60=0.009")
		b.await("main .step", "9.0 kW of 9.0 kW from 23:30")
		b.click("button", "Call this event")
		b.click("dialog button:enabled", "Call 7.0 kW")
		b.await("main .tile", "3.0 kW from 23:00")
	})
	b.step("an amendment", func(_ *testing.T, b browser) {
		b.visit("/events/2")
		b.click("main button", "Amend")
		b.fill("dialog [name=start]", "2027-01-18T22:00")
		b.click("dialog button:enabled", "Amend to 7.0 kW")
		b.await("main .tile", "9.0 kW from 22:30")
	})
	b.step("a series", func(_ *testing.T, b browser) {
		b.visit("/plan?scope=east")
		b.click("main button", "Call a series")
		for name, value := range map[string]string{"date": "2027-01-20", "days": "2", "minutes": "120", "mw": "0.008"} {
			b.fill("dialog [name="+name+"]", value)
		}
		b.click("dialog button:enabled", "Call 4 peaks")
		b.await("main", "Jan 21, 16:00")
	})
}
