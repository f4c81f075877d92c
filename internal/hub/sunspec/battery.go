package sunspec

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/simonvetter/modbus"

	"northmere.example/rebound/internal/hub/driver"
	"northmere.example/rebound/protocol"
)

// The points of model 124, by their offsets.
const (
	storageModel = 124

	wChaMax, storCtlMod, minRsvPct, chaState, outWRte, inWRte, winTms, rvrtTms = 0, 3, 5, 6, 10, 11, 12, 13
	wChaMaxSF, minRsvPctSF, chaStateSF, inOutWRteSF                            = 16, 19, 20, 23

	chaSt = 9
	// The states of ChaSt run from off to holding. Only in one does the battery supply anything.
	off, discharging, charging, holding = 1, 3, 4, 6

	// The bits of StorCtl_Mod.
	limitsCharge, limitsDischarge = 1, 2
)

var meters = []uint16{201, 202, 203, 204, 211, 212, 213, 214}

// battery is a driver.Port.
type battery struct {
	place
	now     func() time.Time
	client  *modbus.ModbusClient // nil while it is not connected
	models  []model
	lease   uint16 // the seconds that its revert timer is given
	storage block  // as last read
	claim
}

// find returns the first model that has one of the ids, or a zero one, which reads as empty.
func (b *battery) find(ids ...uint16) model {
	if i := slices.IndexFunc(b.models, func(m model) bool { return slices.Contains(ids, m.id) }); i >= 0 {
		return b.models[i]
	}
	return model{}
}

func (b *battery) Read(context.Context) (r driver.Reading, err error) {
	if err = b.connect(); err == nil {
		r, err = b.read()
	}
	if err != nil {
		b.shown = controls{} // it may be rebooting, which lifts no limit of its owner's
		b.hangUp()
	}
	return r, err
}

func (b *battery) read() (r driver.Reading, err error) {
	began := b.now()
	if b.storage, err = b.find(storageModel).read(b.client); err != nil {
		return r, err
	}
	charged := b.storage.unsigned(chaState, chaStateSF)
	switch revert, _ := b.storage.at(rvrtTms); {
	case b.storage.unsigned(wChaMax, wChaMaxSF).Value == 0:
		return r, errors.New("it shows no battery in SunSpec's storage model, 124")
	case !charged.Known || !b.storage.factor(inOutWRteSF).Known:
		return r, errors.New("it does not give its charge, or takes no limit on its power")
	case revert == math.MaxUint16:
		return r, errors.New("it has no revert timer, so a dead hub would leave it limited")
	}
	power, output, err := b.power()
	if err != nil {
		return r, err
	}
	grid, err := b.watts(b.find(meters...))
	if err != nil {
		return r, err
	}
	if !power.Known {
		return r, errors.New("it does not give its battery's power")
	} else if !grid.Known {
		return r, fmt.Errorf("there is no grid meter at unit %d or %d; give its unit in --sunspec", b.unit, b.meter)
	}
	r.Power, r.HomeLoad = driver.Scaled[protocol.Watts](power, 1), driver.Scaled[protocol.Watts](driver.Just(grid.Value-power.Value), 1).Value
	if r.Power.Value < 0 {
		r.Output, r.Forced = driver.Scaled[protocol.Watts](output, 1).Value, protocol.Watts(b.leastSupplied())
	}
	r.Charged, r.Reserved = min(charged.Value/100, 1), min(b.storage.unsigned(minRsvPct, minRsvPctSF).Value/100, 1)
	r.Renewed = b.limiting && b.written(controlsOf(b.storage))
	b.see(controlsOf(b.storage), b.now())
	if b.readsRenew {
		b.renewedAt = began // the timer may have run out since the controls were read
	}
	if rate, limited := b.ownDischarge(); limited && rate > 0 {
		watts := float64(rate) * b.storage.factor(inOutWRteSF).Value / 100 * b.storage.unsigned(wChaMax, wChaMaxSF).Value
		r.SupplyLimit = max(driver.Scaled[protocol.Watts](driver.Just(watts), 1).Value, 1)
	} else {
		r.Barred = limited
	}
	if r.Limits = b.shown.limits(); b.revised {
		r.Own = b.own.limits()
	}
	if b.stands() {
		r.Taken = b.serial
	}
	return r, nil
}

// watts reads the point W of a meter, an inverter or a battery.
func (b *battery) watts(m model) (driver.Maybe[float64], error) {
	points, err := m.read(b.client)
	switch m.id / 10 {
	case 10:
		return points.signed(12, 13), err
	case 11:
		return points.float(20), err
	case 20:
		return points.signed(16, 20), err
	case 21:
		return points.float(26), err
	}
	return points.signed(45, 61), err
}

// power returns what the battery draws, which model 124 does not say. If only the inverter's output is given, which includes its panels, it returns that too.
func (b *battery) power() (drawn, output driver.Maybe[float64], _ error) {
	const bankModel, inputsModel = 802, 160
	source := b.find(bankModel)
	if source.id == 0 && b.find(inputsModel).id != 0 {
		inputs, err := b.find(inputsModel).read(b.client)
		return storageInputs(inputs), output, err
	} else if source.id == 0 {
		source = b.find(101, 102, 103, 111, 112, 113)
	}
	supplied, err := b.watts(source)
	if source.id == bankModel {
		supplied.Value = bankSupplies(supplied.Value, b.storage[chaSt])
	} else {
		output = supplied
		supplied.Value = min(supplied.Value, b.mostSupplied()) // the rest comes from the panels
	}
	if state, _ := b.storage.at(chaSt); state == off || state == holding {
		supplied.Known = true // some give no figure while they sleep
	}
	supplied.Value = -supplied.Value
	return supplied, output, err
}

// bankSupplies takes the direction of a bank's power from its state where that tells, so as not to rest on its maker's choice of sign.
func bankSupplies(watts float64, state uint16) float64 {
	switch state {
	case charging:
		return -math.Abs(watts)
	case discharging:
		return math.Abs(watts)
	}
	return watts
}

// mostSupplied returns what the battery can be supplying, by its state and its limit.
func (b *battery) mostSupplied() float64 {
	switch state := b.storage[chaSt]; {
	case off <= state && state <= holding && state != discharging:
		return 0
	case b.storage[storCtlMod]&limitsDischarge != 0:
		return max(b.storage.signed(outWRte, inOutWRteSF).Value, 0) / 100 * b.storage.unsigned(wChaMax, wChaMaxSF).Value
	}
	return math.Inf(1)
}

// leastSupplied returns what a negative rate of charge makes the battery supply.
func (b *battery) leastSupplied() float64 {
	if b.storage[storCtlMod]&limitsCharge == 0 {
		return 0
	}
	return max(-b.storage.signed(inWRte, inOutWRteSF).Value, 0) / 100 * b.storage.unsigned(wChaMax, wChaMaxSF).Value
}

// storageInputs finds the battery among an inverter's inputs, where it is one that charges and one that discharges.
func storageInputs(inputs block) (drawn driver.Maybe[float64]) {
	const first, size, label, dcw, dcwSF = 8, 20, 1, 11, 2
	for at := first; at+size <= len(inputs); at += size {
		name := strings.ToUpper(strings.ReplaceAll(inputs.text(at+label, 8), " ", ""))
		for prefix, sign := range map[string]float64{"STCHA": 1, "STDISCHA": -1} {
			if strings.HasPrefix(name, prefix) {
				drawn = driver.Just(drawn.Value + sign*inputs.unsigned(at+dcw, dcwSF).Value) // an idle one may give no figure
			}
		}
	}
	return drawn
}

// Write gives a range as two rates, in percent of WChaMax. A negative rate of charge makes it discharge, and the other way about.
func (b *battery) Write(_ context.Context, order driver.Order) error {
	if b.client == nil {
		return errors.New("the inverter is not connected")
	}
	full, unit := b.storage.unsigned(wChaMax, wChaMaxSF).Value, b.storage.factor(inOutWRteSF).Value
	c := controls{revert: b.lease}
	rate := func(limit driver.Maybe[protocol.Watts], sign float64, bit uint16) uint16 {
		percent := 100.0
		if limit.Known {
			percent, c.mode = min(max(100*sign*float64(limit.Value)/full, -100), 100), c.mode|bit
		}
		return uint16(int16(max(min(percent/unit, math.MaxInt16), -math.MaxInt16))) // towards zero
	}
	c.out, c.in = rate(order.Range.Least, -1, limitsDischarge), rate(order.Range.Most, 1, limitsCharge)
	if was := order.Own.Value; !order.Own.Known && !b.limiting {
		none := rate(driver.Maybe[protocol.Watts]{}, 1, 0)
		b.own = controls{0, none, none, b.lease}
	} else if !b.limiting {
		b.own, b.ownAt = controls{was[0], was[1], was[2], was[3]}, b.now().Add(-order.OwnAge.Duration())
		b.endForcing(b.now())
	}
	m := b.find(storageModel)
	if b.serial, b.earlier, b.limiting = order.Serial, b.given, c.mode != 0; !b.limiting {
		b.given, b.revised = b.own, false
		return b.explain(b.restore(m, b.own))
	}
	c = c.within(b.own)
	b.given = c
	began := b.now()
	// No limit goes in before its timer. The rates go together, since an inverter refuses a range whose ends have crossed.
	err := m.write(b.client, rvrtTms, c.revert)
	if err == nil {
		err = b.checkTimer(m, c.revert)
	}
	if window, _ := b.storage.at(winTms); err == nil && window != 0 && window != math.MaxUint16 {
		_ = m.write(b.client, winTms, 0) // another program left it, and it delays each change. If it is fixed, a late limit beats none
	}
	if err == nil {
		err = m.write(b.client, outWRte, c.out, c.in)
	}
	if err == nil {
		err = m.write(b.client, storCtlMod, c.mode)
	}
	if err == nil {
		b.renewedAt = began
		// Only from an order that was seen to stand can the owner's next change be told. If this fails, so will the next reading.
		if storage, failed := m.read(b.client); failed == nil && controlsOf(storage) == c {
			b.shown = c
		}
	}
	return b.explain(err)
}

// restore gives the owner's limits back. The timer goes last, lest a limit of the hub's be left without one.
func (b *battery) restore(m model, own controls) error {
	err := errors.Join(m.write(b.client, storCtlMod, own.mode), m.write(b.client, outWRte, own.out, own.in))
	if err == nil {
		err = m.write(b.client, rvrtTms, own.revert)
	}
	return err
}

// checkTimer reads the timer back, since some inverters accept any write.
func (b *battery) checkTimer(m model, seconds uint16) error {
	m.start, m.size = m.start+rvrtTms, 1
	shown, err := m.read(b.client)
	if err == nil && shown[0] != seconds {
		err = errors.New("its revert timer cannot be set")
	}
	return err
}

func (b *battery) explain(err error) error {
	if err != nil {
		err = fmt.Errorf("the inverter at %s took no limit: %w; check that it allows control by Modbus", b.host, err)
	}
	return err
}
