package ocpp

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"sync"
	"time"

	"northmere.example/rebound/internal/hub/driver"
	"northmere.example/rebound/protocol"
)

const (
	// profileID tells the hub's profile from any other.
	profileID = 7403
	// idTag stands for a card in the sessions that the hub begins.
	idTag = "rebound-hub"
	// A schedule starts early, lest a charger whose clock is slow have no limit meanwhile.
	backdated = time.Minute
	// clockSlack is how far the hub's time may move before the charger is asked to take it afresh.
	clockSlack = 5 * time.Second
	// A charger that was cut off tells its status ahead of its queue. That has ended once nothing has come
	// of it for queueGap, or for stopGap if a session lacks its StopTransaction. Many retry only each minute.
	queueGap, stopGap = 10 * time.Second, 90 * time.Second
	// A charger that has booted may say that it is empty for findsCable, before it looks.
	findsCable = 15 * time.Second
)

// charger is a driver.Port.
type charger struct {
	server *Server
	target driver.Target

	mu      sync.Mutex
	session *session
	// refused is why it was last turned away.
	refused string
	// life counts its connections and boots. After each, it is asked what it can do, and given its profile again.
	life, prepared int
	// answered holds what it has said so far in the life that is being prepared.
	preparing int
	answered  map[string]json.RawMessage
	abilities abilities
	reading   driver.Reading
	ending    ending
	// upset says that it has booted or been out of order since it last showed a session.
	upset bool
	// seekingUntil is until when its last boot excuses an empty connector, and seeking says that it shows one on that excuse.
	seekingUntil time.Time
	seeking      bool
	last         transaction
	gate         gate
	// sampledAt is when its power last came, and countedAt when its count of energy was last known to be right.
	sampledAt, countedAt time.Time
	// taken is the order that it has stored, and renewAt when that runs out, if it had room for only a part.
	taken   uint32
	renewAt time.Time
	// ahead is how far its time should be ahead of the server's. Once it has been ordered, only an order moves that.
	ahead   time.Duration
	ordered bool
	// It has until answerBy to tell its status and its meter for the first time.
	toldStatus, toldMeter bool
	answerBy              time.Time
	queue                 queue
	// behindAt is when it connected, or last sent an old sample of a session. Unstopped says that the last session has had no StopTransaction.
	behindAt  time.Time
	unstopped bool
	// awaited says that it has connected since it last showed a session. Later connections go on with that wait, or a poor link would strand its car.
	// Only time in touch counts, so behindAt moves on by the time from heardAt to the next connection.
	awaited             bool
	attachedAt, heardAt time.Time
}

type abilities struct {
	inWatts bool
	// triggers says that it answers a TriggerMessage.
	triggers bool
	periods  int
	// level is the highest in its stack of profiles.
	level int
}

func (c *charger) attach(s *session) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.session != nil {
		c.session.conn.Close()
	}
	c.session, c.refused, c.attachedAt = s, "", c.server.now()
	if !c.awaited {
		c.behindAt, c.awaited = c.attachedAt, true
	} else if !c.heardAt.IsZero() {
		c.behindAt = c.behindAt.Add(c.attachedAt.Sub(c.heardAt))
	}
	c.heardAt = time.Time{}
	c.forget()
}

func (c *charger) heard() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.heardAt = c.server.now()
}

func (c *charger) forget() { c.life, c.taken = c.life+1, 0 }

func (c *charger) refuse(why string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.refused = why
}

// admit reports whether it may sign in with or without TLS. Its password has been sent either way, so a refusal guards
// nothing by itself. But it is noticed, where a charger that had quietly fallen back to ws would go on sending it.
func (c *charger) admit(secure bool) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.gate.learned.Secure = c.gate.learned.Secure || secure
	return secure || !c.gate.SecureOnly && !c.gate.learned.Secure
}

// connected returns its session and present life, or why it has none.
func (c *charger) connected() (*session, int, error) {
	if err := c.server.listen(); err != nil {
		return nil, 0, err
	}
	c.server.mu.Lock()
	stranger := c.server.stranger
	c.server.mu.Unlock()
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.session != nil && c.session.open():
		return c.session, c.life, nil
	case c.refused != "":
		return nil, 0, errors.New("the charger was turned away: " + c.refused)
	case stranger != "":
		return nil, 0, fmt.Errorf("charger %q has not connected, but one called %.64q has tried", c.target.Address, stranger)
	}
	return nil, 0, fmt.Errorf("the charger has not connected to %s", c.server.settings.URL())
}

func (c *charger) Read(ctx context.Context) (driver.Reading, error) {
	s, life, err := c.connected()
	if err == nil && life != c.prepared {
		if life != c.preparing {
			c.preparing, c.answered = life, map[string]json.RawMessage{}
		}
		if err = c.prepare(ctx, s); err == nil {
			c.prepared = life
		} else if ctx.Err() == nil {
			clear(c.answered) // a setting that made it unfit may be changed
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.renewAt.IsZero() && !c.server.now().Before(c.renewAt) {
		c.taken, c.renewAt = 0, time.Time{}
	}
	r := c.present()
	if err == nil && !r.Early {
		c.reading.Departure = driver.NoDeparture
	}
	return r, err
}

// prepare learns what the charger can do, and asks to be kept informed. It may refuse any of that.
func (c *charger) prepare(ctx context.Context, s *session) error {
	const units, periods, connectors, features = "ChargingScheduleAllowedChargingRateUnit", "ChargingScheduleMaxPeriods", "NumberOfConnectors", "SupportedFeatureProfiles"
	const levels = "ChargeProfileMaxStackLevel"
	values := map[string]string{}
	for _, key := range []string{units, periods, connectors, features, levels} { // a charger may take only one key at a time
		var answer struct{ ConfigurationKey []struct{ Key, Value string } }
		if err := c.callOnce(ctx, s, "GetConfiguration", object{"key": []string{key}}, &answer); err != nil {
			return err
		}
		for _, pair := range answer.ConfigurationKey {
			values[strings.ToLower(pair.Key)] = strings.ToLower(strings.TrimSpace(pair.Value))
		}
	}
	value := func(key string) string { return values[strings.ToLower(key)] }
	if n, _ := strconv.Atoi(value(connectors)); n > 1 {
		return fmt.Errorf("it has %d connectors, and the hub drives chargers that have one", n)
	}
	if value(features) != "" && !strings.Contains(value(features), "smartcharging") {
		return errors.New("it lacks OCPP's Smart Charging, so it takes no limit")
	}
	c.abilities = abilities{inWatts: value(units) == "power" || value(units) == "w", periods: protocol.MaxSteps}
	if n, _ := strconv.Atoi(value(periods)); n > 0 {
		c.abilities.periods = n
	}
	if n, _ := strconv.Atoi(value(levels)); n > 0 {
		c.abilities.level = n
	}
	var err error
	try := func(action string, request object) string {
		var answer struct{ Status string }
		if err == nil {
			err = c.callOnce(ctx, s, action, request, &answer)
		}
		if errors.Is(err, errSilent) && ctx.Err() == nil { // which is how some refuse
			err, c.answered[fmt.Sprint(action, request)] = nil, json.RawMessage("{}")
		}
		return answer.Status
	}
	for _, measurand := range []string{"Power.Active.Import", "Current.Import"} {
		if try("ChangeConfiguration", object{"key": "MeterValuesSampledData", "value": energyRegister + "," + measurand}) == "Accepted" {
			break
		}
	}
	try("ChangeConfiguration", object{"key": "MeterValueSampleInterval", "value": "10"})
	status := try("TriggerMessage", object{"requestedMessage": "StatusNotification", "connectorId": 1})
	if c.abilities.triggers = status != ""; c.abilities.triggers {
		try("TriggerMessage", object{"requestedMessage": "MeterValues", "connectorId": 1})
	}
	if err == nil && status == "Accepted" && c.answerBy.IsZero() {
		c.answerBy = c.server.now().Add(driver.Patience)
	}
	return err
}

// callOnce makes a call unless this life has had its answer, since a slow charger needs several readings to be prepared. A refusal leaves result as it is.
func (c *charger) callOnce(ctx context.Context, s *session, action string, request object, result any) error {
	key := fmt.Sprint(action, request)
	if c.answered[key] == nil {
		answer := json.RawMessage("{}")
		if err := s.call(ctx, action, request, &answer); err != nil && !errors.Is(err, errRefused) {
			return err
		}
		c.answered[key] = answer
	}
	return json.Unmarshal(c.answered[key], result)
}

func (c *charger) Write(ctx context.Context, order driver.Order) error {
	s, life, err := c.connected()
	if err == nil {
		err = c.store(ctx, s, life, order)
	}
	if err == nil && order.Start {
		c.mu.Lock()
		c.last.unwanted, c.last.byHand = false, c.ending == byHand // what was told of earlier sessions must not end this one
		c.gate.invited = true
		c.mu.Unlock()
		var status string
		if status, err = s.ask(ctx, "RemoteStartTransaction", object{"connectorId": 1, "idTag": idTag}); status == "Rejected" {
			c.mu.Lock()
			c.gate.invited = false
			c.mu.Unlock()
		}
	}
	if err == nil && order.Stop {
		c.mu.Lock()
		id := c.last.id
		c.mu.Unlock()
		_, err = s.ask(ctx, "RemoteStopTransaction", object{"transactionId": id})
	}
	return err
}

// store gives the charger an order's schedule, or takes the last one away.
func (c *charger) store(ctx context.Context, s *session, life int, order driver.Order) error {
	now := c.keepTime(ctx, s, order)
	action, request, lasts := "ClearChargingProfile", object{"id": profileID}, time.Duration(0)
	if len(order.Offers) > 0 {
		action = "SetChargingProfile"
		request, lasts = c.profile(order, now)
	}
	status, err := s.ask(ctx, action, request)
	if refused := status == "Rejected" || errors.Is(err, errRefused); refused && len(order.Offers) > 0 && c.abilities.level > 0 {
		c.abilities.level = 0 // some refuse the level that they declare
		return c.store(ctx, s, life, order)
	}
	if err == nil && status != "Accepted" && status != "Unknown" { // there was none to clear
		err = fmt.Errorf("%s: the charger answered %q", action, status)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if err == nil && life == c.life {
		if c.taken, c.renewAt = order.Serial, (time.Time{}); lasts > 0 {
			c.renewAt = c.server.now().Add(max(lasts-time.Minute, lasts/2))
		}
	}
	return err
}

// keepTime returns the time as the charger should have it. A small computer's own may be days behind.
func (c *charger) keepTime(ctx context.Context, s *session, order driver.Order) time.Time {
	now := c.server.now()
	c.mu.Lock()
	before, first := c.time().Sub(now), !c.ordered
	if c.ordered = true; order.Dated {
		c.ahead = order.Now.Time().Sub(now)
	}
	ahead := c.ahead
	moved := (ahead - before).Abs() > clockSlack
	if moved {
		c.queue = queue{}
	}
	c.mu.Unlock()
	if (moved || first) && c.abilities.triggers {
		_, _ = s.ask(ctx, "TriggerMessage", object{"requestedMessage": "Heartbeat"}) // or it learns at its next
	}
	return now.Add(ahead)
}

// profile returns the request that stores an order's schedule. If the charger lacks room for all of it, lasts is how long the rest does.
//
// It is a default for transactions. The charger's maximum profile may hold the limit of its wiring, which another would replace.
// It is for the connector and at the top of the stack, or a default left by an earlier central system would outrank it.
func (c *charger) profile(order driver.Order, now time.Time) (request object, lasts time.Duration) {
	steps := order.Offers
	if steps[0].From > order.Now.Minute() {
		steps = append(protocol.Schedule{{From: order.Now.Minute(), Watts: protocol.Free}}, steps...)
	}
	until := func(step protocol.Step) time.Duration { return step.From.Start().Sub(order.Now).Duration() }
	second := func(step protocol.Step) int { return int((backdated + until(step)).Round(time.Second).Seconds()) }
	kept := min(len(steps)-1, c.abilities.periods)
	if kept < len(steps)-1 {
		lasts = until(steps[kept])
	}
	periods := make([]object, kept)
	for i, step := range steps[:kept] {
		periods[i] = object{"startPeriod": min(i, 1) * second(step), "limit": c.limit(step.Watts), "numberPhases": c.target.Supply.Phases}
	}
	return object{"connectorId": 1, "csChargingProfiles": object{
		"chargingProfileId": profileID, "stackLevel": c.abilities.level, "chargingProfilePurpose": "TxDefaultProfile", "chargingProfileKind": "Absolute",
		"chargingSchedule": object{
			"startSchedule": stamp(now.Add(-backdated).Round(time.Second)), "duration": second(steps[kept]),
			"chargingRateUnit": map[bool]string{false: "A", true: "W"}[c.abilities.inWatts], "chargingSchedulePeriod": periods,
		},
	}}, lasts
}

// limit rounds down to the tenth that the standard allows. A period cannot be left without one, so a free one has the charger's rating.
func (c *charger) limit(watts protocol.Watts) float64 {
	perAmp := c.target.Supply.PerAmp()
	if watts == protocol.Free {
		watts = c.target.Supply.Amps * perAmp
	}
	if c.abilities.inWatts {
		return float64(watts)
	}
	return math.Floor(10*float64(watts)/float64(perAmp)) / 10
}
