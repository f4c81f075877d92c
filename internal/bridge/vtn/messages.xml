{{/* The messages that the server sends. Whatever comes from the client is escaped. */}}

{{define "begin"}}<?xml version="1.0" encoding="UTF-8"?>
<oadr:oadrPayload xmlns:oadr="http://openadr.org/oadr-2.0b/2012/07"
 xmlns:ei="http://docs.oasis-open.org/ns/energyinterop/201110" xmlns:pyld="http://docs.oasis-open.org/ns/energyinterop/201110/payloads"
 xmlns:emix="http://docs.oasis-open.org/ns/emix/2011/06" xmlns:scale="http://docs.oasis-open.org/ns/emix/2011/06/siscale"
 xmlns:xcal="urn:ietf:params:xml:ns:icalendar-2.0" xmlns:strm="urn:ietf:params:xml:ns:icalendar-2.0:stream">
<oadr:oadrSignedObject><oadr:{{.}} ei:schemaVersion="2.0b">{{end}}

{{define "end"}}</oadr:{{.}}></oadr:oadrSignedObject></oadr:oadrPayload>
{{end}}

{{define "response"}}<ei:eiResponse><ei:responseCode>{{.Code}}</ei:responseCode><pyld:requestID>{{html .Request}}</pyld:requestID></ei:eiResponse>{{end}}

{{define "ven"}}<ei:venID>maker</ei:venID>{{end}}

{{define "vtn"}}<ei:vtnID>rebound</ei:vtnID>{{end}}

{{define "oadrResponse"}}{{template "begin" "oadrResponse"}}
{{template "response" .}}{{template "ven"}}
{{template "end" "oadrResponse"}}{{end}}

{{define "oadrCreatedPartyRegistration"}}{{template "begin" "oadrCreatedPartyRegistration"}}
{{template "response" .}}
{{with .Registration}}<ei:registrationID>{{.}}</ei:registrationID>{{template "ven"}}{{end}}{{template "vtn"}}
<oadr:oadrProfiles><oadr:oadrProfile><oadr:oadrProfileName>2.0b</oadr:oadrProfileName>
<oadr:oadrTransports><oadr:oadrTransport><oadr:oadrTransportName>simpleHttp</oadr:oadrTransportName></oadr:oadrTransport></oadr:oadrTransports>
</oadr:oadrProfile></oadr:oadrProfiles>
<oadr:oadrRequestedOadrPollFreq><xcal:duration>PT{{poll}}S</xcal:duration></oadr:oadrRequestedOadrPollFreq>
{{template "end" "oadrCreatedPartyRegistration"}}{{end}}

{{define "oadrCanceledPartyRegistration"}}{{template "begin" "oadrCanceledPartyRegistration"}}
{{template "response" .}}<ei:registrationID>{{.Registration}}</ei:registrationID>{{template "ven"}}
{{template "end" "oadrCanceledPartyRegistration"}}{{end}}

{{define "oadrRequestReregistration"}}{{template "begin" "oadrRequestReregistration"}}
{{template "ven"}}
{{template "end" "oadrRequestReregistration"}}{{end}}

{{define "oadrRegisteredReport"}}{{template "begin" "oadrRegisteredReport"}}
{{template "response" .}}{{template "ven"}}
{{template "end" "oadrRegisteredReport"}}{{end}}

{{define "oadrUpdatedReport"}}{{template "begin" "oadrUpdatedReport"}}
{{template "response" .}}{{template "ven"}}
{{template "end" "oadrUpdatedReport"}}{{end}}

{{define "oadrCreatedOpt"}}{{template "begin" "oadrCreatedOpt"}}
{{template "response" .}}<ei:optID>{{html .OptID}}</ei:optID>
{{template "end" "oadrCreatedOpt"}}{{end}}

{{define "oadrCanceledOpt"}}{{template "begin" "oadrCanceledOpt"}}
{{template "response" .}}<ei:optID>{{html .OptID}}</ei:optID>
{{template "end" "oadrCanceledOpt"}}{{end}}

{{define "oadrCreateReport"}}{{template "begin" "oadrCreateReport"}}
<pyld:requestID>{{.OwnRequest}}</pyld:requestID>
{{range .Reports}}<oadr:oadrReportRequest><ei:reportRequestID>readings-{{html .Specifier}}</ei:reportRequestID><ei:reportSpecifier>
<ei:reportSpecifierID>{{html .Specifier}}</ei:reportSpecifierID>
<xcal:granularity><xcal:duration>PT5M</xcal:duration></xcal:granularity>
<ei:reportBackDuration><xcal:duration>PT5M</xcal:duration></ei:reportBackDuration>
<ei:reportInterval><xcal:properties><xcal:dtstart><xcal:date-time>{{stamp $.Now}}</xcal:date-time></xcal:dtstart>
<xcal:duration><xcal:duration>PT0M</xcal:duration></xcal:duration></xcal:properties></ei:reportInterval>
{{range .Points}}<ei:specifierPayload><ei:rID>{{html .RID}}</ei:rID><ei:readingType>{{html .ReadingType}}</ei:readingType></ei:specifierPayload>
{{end}}</ei:reportSpecifier></oadr:oadrReportRequest>
{{end}}{{template "ven"}}
{{template "end" "oadrCreateReport"}}{{end}}

{{define "oadrDistributeEvent"}}{{template "begin" "oadrDistributeEvent"}}
{{if .Solicited}}{{template "response" .}}{{end}}<pyld:requestID>{{.OwnRequest}}</pyld:requestID>{{template "vtn"}}
{{range .Events}}<oadr:oadrEvent><ei:eiEvent>
<ei:eventDescriptor><ei:eventID>{{.ID}}</ei:eventID><ei:modificationNumber>{{.Number}}</ei:modificationNumber>
<ei:eiMarketContext><emix:marketContext>urn:rebound:timed-hold</emix:marketContext></ei:eiMarketContext>
<ei:createdDateTime>{{stamp .At}}</ei:createdDateTime><ei:eventStatus>{{.Status}}</ei:eventStatus></ei:eventDescriptor>
<ei:eiActivePeriod><xcal:properties><xcal:dtstart><xcal:date-time>{{stamp .Hold.From.Start}}</xcal:date-time></xcal:dtstart>
<xcal:duration><xcal:duration>PT{{minutes .Hold}}M</xcal:duration></xcal:duration></xcal:properties><xcal:components/></ei:eiActivePeriod>
<ei:eiEventSignals><ei:eiEventSignal><strm:intervals><ei:interval>
<xcal:duration><xcal:duration>PT{{minutes .Hold}}M</xcal:duration></xcal:duration><xcal:uid><xcal:text>0</xcal:text></xcal:uid>
<ei:signalPayload><ei:payloadFloat><ei:value>{{.Hold.Offset.C}}</ei:value></ei:payloadFloat></ei:signalPayload>
</ei:interval></strm:intervals>
<ei:signalName>LOAD_CONTROL</ei:signalName><ei:signalType>x-loadControlLevelOffset</ei:signalType><ei:signalID>offset</ei:signalID>
<oadr:temperature><oadr:itemDescription>temperature</oadr:itemDescription><oadr:itemUnits>celsius</oadr:itemUnits><scale:siScaleCode>none</scale:siScaleCode></oadr:temperature>
</ei:eiEventSignal></ei:eiEventSignals>
<ei:eiTarget><ei:resourceID>{{.Resource}}</ei:resourceID></ei:eiTarget>
</ei:eiEvent><oadr:oadrResponseRequired>always</oadr:oadrResponseRequired></oadr:oadrEvent>
{{end}}{{template "end" "oadrDistributeEvent"}}{{end}}
