package main

import (
	"errors"
	"fmt"
	"io/fs"
	"log"
	"os"
	"time"

	"northmere.example/rebound/device"
	"northmere.example/rebound/protocol"
)

const (
	outdoorC        = -10.0
	lossWattsPerC   = 180.0
	wattHoursPerC   = 5000.0
	heatPerWatt     = 2.3
	residentsChoice = protocol.CentiC(2100)
)

// house stands for the hardware: a sensor, a relay, and a meter whose total survives a power cut.
type house struct {
	indoorC   float64
	power     protocol.Watts
	drawn     float64 // watt-hours
	updated   time.Time
	meterFile string
}

// openHouse returns a house even with an error. Its meter then starts again from zero.
func openHouse(meterFile string) (*house, error) {
	h := &house{indoorC: 20.3, updated: time.Now(), meterFile: meterFile}
	saved, err := os.ReadFile(meterFile)
	if errors.Is(err, fs.ErrNotExist) {
		return h, nil
	}
	if err == nil {
		_, err = fmt.Sscan(string(saved), &h.drawn)
	}
	return h, err
}

func (h *house) room() device.Room {
	return device.Room{Indoor: protocol.CentiC(h.indoorC * 100), Setpoint: residentsChoice}
}

// drive accounts for the time since the last call, and sets the draw from now on.
func (h *house) drive(power protocol.Watts) {
	hours := time.Since(h.updated).Hours()
	h.indoorC += (heatPerWatt*float64(h.power) - lossWattsPerC*(h.indoorC-outdoorC)) * hours / wattHoursPerC
	h.drawn += float64(h.power) * hours
	h.power, h.updated = power, time.Now()
}

func (h *house) readMeter() protocol.WattHours {
	draft := h.meterFile + ".new"
	if err := errors.Join(os.WriteFile(draft, fmt.Appendln(nil, h.drawn), 0o600), os.Rename(draft, h.meterFile)); err != nil {
		log.Printf("saving the meter: %v", err)
	}
	return protocol.WattHours(h.drawn)
}
