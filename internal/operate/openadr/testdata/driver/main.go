// Command driver is a utility's business logic. The test builds it beside a client that it has
// generated from the published document, and every answer is also validated against that document.
package main

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"time"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"
	"github.com/getkin/kin-openapi/routers/legacy"
)

// validating sends requests with a token, and checks each answer against the document.
type validating struct {
	client *http.Client
	router routers.Router
	token  string
}

func (v *validating) Do(request *http.Request) (*http.Response, error) {
	if v.token != "" {
		request.Header.Set("Authorization", "Bearer "+v.token)
	}
	response := must(v.client.Do(request))
	body := must(io.ReadAll(response.Body))
	response.Body = io.NopCloser(bytes.NewReader(body))
	log.Printf("%s %s: %d %.300s", request.Method, request.URL.Path, response.StatusCode, body)
	route, parameters, err := v.router.FindRoute(request)
	if err != nil {
		return nil, err
	}
	return response, openapi3filter.ValidateResponse(request.Context(), &openapi3filter.ResponseValidationInput{
		RequestValidationInput: &openapi3filter.RequestValidationInput{Request: request, PathParams: parameters, Route: route},
		Status:                 response.StatusCode, Header: response.Header, Body: io.NopCloser(bytes.NewReader(body)),
		Options: &openapi3filter.Options{IncludeResponseStatus: true},
	})
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func expect(holds bool, what string) {
	if !holds {
		log.Fatal("expected ", what)
	}
}

// eventOf builds a request through the generated types.
func eventOf(program, payload string, level float64, start time.Time, duration string) (event EventRequest) {
	text := fmt.Sprintf(`{"programID": %q, "eventName": "from the DERMS", "targets": ["east"],
		"payloadDescriptors": [{"objectType": "EVENT_PAYLOAD_DESCRIPTOR", "payloadType": %q, "units": "KW"}],
		"reportDescriptors": [{"payloadType": "DELTA_USAGE", "aggregate": true}],
		"intervalPeriod": {"start": %q, "duration": %q},
		"intervals": [{"id": 0, "payloads": [{"type": %[2]q, "values": [%[5]g]}]}]}`, program, payload, start.Format(time.RFC3339), duration, level)
	must(0, json.Unmarshal([]byte(text), &event))
	return event
}

func main() {
	ctx, root := context.Background(), os.Getenv("ROOT")
	trusted := x509.NewCertPool()
	trusted.AppendCertsFromPEM([]byte(os.Getenv("CA")))
	document := must(openapi3.NewLoader().LoadFromFile("openadr3.yaml"))
	document.Servers = openapi3.Servers{{URL: root}}
	transport := &validating{
		client: &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: trusted}}},
		router: must(legacy.NewRouter(document, openapi3.DisableExamplesValidation(), openapi3.DisableSchemaDefaultsValidation())),
	}
	vtn := must(NewClientWithResponses(root, WithHTTPClient(transport)))

	expect(must(vtn.GetAuthServerInfoWithResponse(ctx)).JSON200.TokenURL == root+"/auth/token", "the token's URL")
	expect(must(vtn.SearchAllEventsWithResponse(ctx, nil)).JSON401 != nil, "401 with no token")
	grant := ClientCredentialRequest{GrantType: "client_credentials", ClientId: "derms", ClientSecret: os.Getenv("SECRET")}
	transport.token = must(vtn.FetchTokenWithFormdataBodyWithResponse(ctx, grant)).JSON200.AccessToken

	program := must(vtn.CreateProgramWithResponse(ctx, ProgramRequest{ProgramName: "cold snap"})).JSON201.Id
	expect(must(vtn.CreateProgramWithResponse(ctx, ProgramRequest{ProgramName: "cold snap"})).JSON409 != nil, "409 for a second program of one name")
	expect(must(vtn.UpdateProgramWithResponse(ctx, program, ProgramRequest{ProgramName: "winter"})).JSON200.ProgramName == "winter", "a new name")
	expect(len(*must(vtn.SearchAllProgramsWithResponse(ctx, nil)).JSON200) == 1, "one program")

	later := must(time.Parse(time.RFC3339, os.Getenv("LATER")))
	expect(must(vtn.CreateEventWithResponse(ctx, eventOf(program, "PRICE", 0.4, later, "PT1H"))).JSON400 != nil, "400 for a price")
	expect(must(vtn.CreateEventWithResponse(ctx, eventOf(program, "DISPATCH_SETPOINT_RELATIVE", 900, later, "PT1H"))).JSON409 != nil, "409 for 20 kW a home")

	setpoint := eventOf(program, "DISPATCH_SETPOINT_RELATIVE", 15, later, "PT1H")
	first := must(vtn.CreateEventWithResponse(ctx, setpoint)).JSON201.Id
	expect(must(vtn.CreateEventWithResponse(ctx, setpoint)).JSON201.Id == first, "a retry to make no second event")
	extended := must(vtn.UpdateEventWithResponse(ctx, first, eventOf(program, "DISPATCH_SETPOINT_RELATIVE", 15, later, "PT1H30M")))
	expect(*extended.JSON200.IntervalPeriod.Duration == "PT1H30M", "an extension")
	expect(must(vtn.UpdateEventWithResponse(ctx, first, eventOf(program, "DISPATCH_SETPOINT_RELATIVE", 15, later, "PT0S"))).JSON200 != nil, "zeroing")

	second := must(vtn.CreateEventWithResponse(ctx, eventOf(program, "SIMPLE", 1, time.Time{}, "PT2H"))).JSON201
	expect(second.IntervalPeriod.Start.Year() > 1, "the real start of an event that starts now")
	active := true
	expect(len(*must(vtn.SearchAllEventsWithResponse(ctx, &SearchAllEventsParams{Active: &active})).JSON200) == 1, "one active event")
	for len((*must(vtn.SearchAllReportsWithResponse(ctx, &SearchAllReportsParams{EventID: &second.Id})).JSON200)[0].Resources[0].Intervals) == 0 {
		time.Sleep(time.Second)
	}
	expect(must(vtn.SearchReportsByReportIDWithResponse(ctx, second.Id)).JSON200.EventID == second.Id, "the event's report")

	for _, id := range []string{first, second.Id} {
		expect(must(vtn.DeleteEventWithResponse(ctx, id)).JSON200.Id == id, "the deleted event")
		expect(must(vtn.SearchEventsByIDWithResponse(ctx, id)).JSON404 != nil, "404 after deleting")
	}
	expect(must(vtn.DeleteProgramWithResponse(ctx, program)).JSON200 != nil, "the deleted program")
}
