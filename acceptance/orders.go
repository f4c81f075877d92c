package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"northmere.example/rebound/acceptance/audit"
	"northmere.example/rebound/client"
	"northmere.example/rebound/schema"
)

// The evening's peak is 2.65 kW a home on average. Keeping to these costs a home a third of a degree at most.
const tightKWPerHome, looseKWPerHome = 2.45, 2.55

// giveOrders protects two regions, and limits three. It ends two of those limits in the night.
func (o *operator) giveOrders(ctx context.Context) {
	evening := audit.Span{From: hour(16), Until: hour(22)}
	o.protect(ctx, audit.Order{Region: protectedRegion}, schema.Protect{})
	o.protect(ctx, audit.Order{Region: darkRegion}, schema.Protect{})

	o.run.await(ctx, hour(11))
	limit := o.limit(limitedRegion, audit.Span{From: evening.From, Until: hour(27)}, tightKWPerHome)
	byAPI := o.protect(ctx, audit.Order{Region: limitedRegion, Limits: []audit.Limit{limit}}, schema.Protect{Start: limit.From, LimitKW: limit.KW})
	byOpenADR, object := o.limitByOpenADR(ctx,
		o.limit(openADRRegion, audit.Span{From: evening.From, Until: hour(18)}, looseKWPerHome),
		o.limit(openADRRegion, audit.Span{From: hour(18), Until: hour(27)}, tightKWPerHome),
		o.limit(openADRRegion, audit.Span{From: hour(27), Until: hour(48)}, 2.2)) // it would bind in the morning, if it were not deleted
	rating := o.limit(ratedRegion, evening, tightKWPerHome)
	o.rateSubstation(ctx, ratedRegion, rating.KW)
	o.protect(ctx, audit.Order{Region: ratedRegion, Limits: []audit.Limit{rating}}, schema.Protect{})

	o.run.await(ctx, hour(27))
	o.end(ctx, byAPI, func(server *client.Client) error {
		_, err := server.EndProtection(ctx, byAPI.ID)
		return err
	})
	o.end(ctx, byOpenADR, func(server *client.Client) error {
		if _, err := o.run.openADR(ctx, server, http.MethodDelete, "/events/"+object, ""); schema.CodeOf(err) != schema.NotFound {
			return err
		}
		return nil // a repeat
	})
}

func (o *operator) limit(region string, span audit.Span, kwPerHome float64) audit.Limit {
	return audit.Limit{Span: span, KW: float64(int(kwPerHome * homesPerTransformer * float64(len(o.run.history.In(o.run.prefix+region)))))}
}

// give sends an order, and keeps it for the audit.
func (o *operator) give(ctx context.Context, order *audit.Order, x *audit.Exchange, attempt func(*client.Client) error) {
	o.order(ctx, x, attempt)
	order.Region, order.Given = o.run.prefix+order.Region, o.run.clock.now()
	o.run.note(func(h *audit.History) { h.Winter.Orders = append(h.Winter.Orders, order) })
}

func (o *operator) protect(ctx context.Context, order audit.Order, request schema.Protect) *audit.Order {
	x := o.begin(schema.VerbProtect)
	request.RequestID, request.Scope = x.RequestID, schema.Scope{o.run.prefix + order.Region}
	o.give(ctx, &order, x, func(server *client.Client) error {
		given, err := server.Protect(ctx, request)
		o.run.note(func(*audit.History) { order.ID = max(order.ID, given.ID) })
		return err
	})
	return &order
}

func (o *operator) end(ctx context.Context, order *audit.Order, attempt func(*client.Client) error) {
	order.EndAsked = o.run.clock.now()
	o.order(ctx, &audit.Exchange{Operator: o.name, Verb: schema.VerbUnprotect}, attempt)
	order.Ended = o.run.clock.now()
}

func (o *operator) rateSubstation(ctx context.Context, region string, kw float64) {
	name := o.run.prefix + "mill"
	ratings := schema.Ratings{Substations: []schema.SubstationRating{{Name: name, LimitKW: &kw}}}
	for _, t := range o.run.history.In(o.run.prefix + region) {
		ratings.Feeders = append(ratings.Feeders, schema.FeederRating{Name: t.Feeder, Substation: &name})
	}
	ratings.Feeders = slices.Compact(ratings.Feeders)
	o.order(ctx, &audit.Exchange{Operator: o.name, Verb: "rate"}, func(*client.Client) error {
		_, err := o.run.admin.Rate(ctx, ratings, schema.ImportOptions{})
		return err
	})
}

// limitByOpenADR also returns the id of the event that it made.
func (o *operator) limitByOpenADR(ctx context.Context, limits ...audit.Limit) (_ *audit.Order, id string) {
	var intervals []string
	for i, limit := range limits {
		intervals = append(intervals, fmt.Sprintf(`{"id":%d,"intervalPeriod":{"start":%q,"duration":"PT%.0fM"},"payloads":[{"type":"IMPORT_CAPACITY_LIMIT","values":[%g]}]}`,
			i, limit.From.Format(time.RFC3339), limit.Until.Sub(limit.From).Minutes(), limit.KW))
	}
	order := &audit.Order{Region: openADRRegion, Limits: limits}
	body := fmt.Sprintf(`{"programID":%q,"targets":[%q],"payloadDescriptors":[{"objectType":"EVENT_PAYLOAD_DESCRIPTOR","payloadType":"IMPORT_CAPACITY_LIMIT","units":"KW"}],"intervals":[%s]}`,
		o.run.openADRProgram, o.run.prefix+openADRRegion, strings.Join(intervals, ","))
	o.give(ctx, order, &audit.Exchange{Operator: o.name, Verb: "openadr-limit"}, func(server *client.Client) error {
		made, err := o.run.openADR(ctx, server, http.MethodPost, "/events", body)
		o.run.note(func(*audit.History) { id = max(id, made) })
		return err
	})
	return order, id
}

// openADR sends one request to one server, and returns the id in its answer.
func (r *run) openADR(ctx context.Context, server *client.Client, method, path, body string) (string, error) {
	web := r.web()
	defer web.CloseIdleConnections()
	response, err := sendJSON(ctx, web, method, server.Server()+"/openadr3/3.1.0"+path, r.config.Token, body)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	if err != nil {
		return "", err
	}
	if response.StatusCode >= http.StatusBadRequest {
		code, known := map[int]schema.Code{
			http.StatusNotFound: schema.NotFound, http.StatusServiceUnavailable: schema.Unavailable, http.StatusInternalServerError: schema.Internal,
		}[response.StatusCode]
		if !known {
			code = schema.Invalid
		}
		return "", &schema.Error{Code: code, Message: string(answer)}
	}
	var object struct{ ID string }
	err = json.Unmarshal(answer, &object)
	return object.ID, err
}

// watchOrdersAndAlarms asks each server in turn how limits are shared out, and what is alarming.
func (r *run) watchOrdersAndAlarms(ctx context.Context) {
	var asking sync.WaitGroup
	defer asking.Wait()
	for i := 0; sleep(ctx, time.Second); i++ {
		server := r.each[i%len(r.each)]
		asking.Go(func() {
			orders, _ := server.Protections(ctx) // a server may decline to answer
			alarms, _ := server.Alarms(ctx)
			view, _ := server.Cluster(ctx)
			r.note(func(h *audit.History) {
				w := h.Winter
				w.Shared = append(w.Shared, slices.DeleteFunc(orders, func(p schema.Protection) bool { return len(p.Shares) == 0 })...)
				for _, alarm := range alarms {
					if !slices.ContainsFunc(w.Alarms, func(a schema.Alarm) bool { return a.ID == alarm.ID && a.Message == alarm.Message }) {
						w.Alarms = append(w.Alarms, alarm)
					}
				}
				if len(w.Shards) == 0 && view.Health.State == schema.Healthy {
					w.Shards = view.Shards
				}
			})
		})
	}
}
