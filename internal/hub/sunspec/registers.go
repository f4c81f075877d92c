package sunspec

import (
	"errors"
	"fmt"
	"math"
	"strings"

	"github.com/simonvetter/modbus"

	"northmere.example/rebound/internal/hub/driver"
)

// block is a model's registers, after its id and length.
type block []uint16

// at returns what a register holds, unless the model is too short to have it.
func (b block) at(i int) (uint16, bool) {
	if i >= len(b) {
		return 0, false
	}
	return b[i], true
}

// factor returns the power of ten that a scale factor names.
func (b block) factor(i int) driver.Maybe[float64] {
	raw, ok := b.at(i)
	return driver.Maybe[float64]{Value: math.Pow10(int(int16(raw))), Known: ok && -10 <= int16(raw) && int16(raw) <= 10}
}

func scaled(value float64, implemented bool, factor driver.Maybe[float64]) driver.Maybe[float64] {
	if !implemented || !factor.Known {
		return driver.Maybe[float64]{}
	}
	return driver.Just(value * factor.Value)
}

func (b block) unsigned(i, factor int) driver.Maybe[float64] {
	raw, ok := b.at(i)
	return scaled(float64(raw), ok && raw != math.MaxUint16, b.factor(factor))
}

func (b block) signed(i, factor int) driver.Maybe[float64] {
	raw, ok := b.at(i)
	return scaled(float64(int16(raw)), ok && int16(raw) != math.MinInt16, b.factor(factor))
}

func (b block) float(i int) driver.Maybe[float64] {
	high, _ := b.at(i)
	low, ok := b.at(i + 1)
	value := float64(math.Float32frombits(uint32(high)<<16 | uint32(low)))
	return scaled(value, ok && !math.IsNaN(value), driver.Just(1.0))
}

func (b block) text(i, size int) string {
	var text []byte
	for _, raw := range b[min(i, len(b)):min(i+size, len(b))] {
		text = append(text, byte(raw>>8), byte(raw))
	}
	before, _, _ := strings.Cut(string(text), "\x00")
	return strings.TrimSpace(strings.ToValidUTF8(before, "?"))
}

// model is where one of a device's models lies.
type model struct {
	unit            uint8
	id, start, size uint16
}

// mostAtOnce is how many registers one request can read.
const mostAtOnce = 125

func (m model) read(client *modbus.ModbusClient) (all block, err error) {
	if err := client.SetUnitId(m.unit); err != nil {
		return nil, err
	}
	for done := 0; done < int(m.size); done += mostAtOnce {
		some, err := client.ReadRegisters(m.start+uint16(done), uint16(min(int(m.size)-done, mostAtOnce)), modbus.HOLDING_REGISTER)
		if err != nil {
			return nil, fmt.Errorf("reading model %d: %w", m.id, err)
		}
		all = append(all, some...)
	}
	return all, nil
}

func (m model) write(client *modbus.ModbusClient, offset uint16, values ...uint16) error {
	return errors.Join(client.SetUnitId(m.unit), client.WriteRegisters(m.start+offset, values))
}

// walk lists the models of one unit.
func walk(client *modbus.ModbusClient, unit uint8) (models []model, err error) {
	const endMark, mostModels = math.MaxUint16, 200
	for _, base := range []int{40000, 0, 50000} {
		var mark block
		if mark, err = (model{unit: unit, start: uint16(base), size: 2}).read(client); errors.Is(err, modbus.ErrRequestTimedOut) {
			break
		} else if mark.text(0, 2) != "SunS" {
			continue
		}
		for at := base + 2; at < math.MaxUint16-2 && len(models) < mostModels; {
			head, err := model{unit: unit, start: uint16(at), size: 2}.read(client)
			// Some devices have no end mark, or none with a length.
			if errors.Is(err, modbus.ErrIllegalDataAddress) || err == nil && (head[0] == endMark || head[0] == 0) {
				break
			} else if err != nil {
				return nil, err
			}
			models, at = append(models, model{unit, head[0], uint16(at + 2), head[1]}), at+2+int(head[1])
		}
		return models, nil
	}
	return nil, fmt.Errorf("unit %d has no SunSpec map", unit)
}
