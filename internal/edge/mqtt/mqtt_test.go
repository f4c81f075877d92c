package mqtt

import (
	"bytes"
	"errors"
	"reflect"
	"testing"
)

var sampleConnect = Connect{ClientID: "c", UserName: "device", Password: "secret", KeepAliveSeconds: 60, MaximumPacketSize: 900, Version: 5}

func whole(t *testing.T, b []byte) Packet {
	t.Helper()
	p, size, err := Split(b)
	if err != nil || size != len(b) {
		t.Fatalf("Split took %d of %d bytes: %v", size, len(b), err)
	}
	return p
}

// parse runs the parser for a packet's type.
func parse(p Packet) (value any, err error) {
	switch p.Type {
	case TypeConnect:
		return ParseConnect(p)
	case TypeConnack:
		return ParseConnack(p)
	case TypePublish:
		return ParsePublish(p)
	case TypeSubscribe, TypeUnsubscribe:
		return ParseSubscribe(p)
	case TypeSuback:
		return ParseSuback(p)
	case TypeDisconnect:
		return ParseDisconnect(p)
	}
	return nil, nil
}

var samples = []struct {
	encoded []byte
	value   any
}{
	{AppendConnect(nil, sampleConnect), sampleConnect},
	{V5.AppendConnack(nil, Connack{KeepAliveSeconds: 30, AssignedClientID: "x"}), Connack{KeepAliveSeconds: 30}},
	{V5.AppendConnack(nil, Connack{Reason: ServerBusy}), Connack{Reason: ServerBusy}},
	{V5.AppendPublish(nil, "a/b", 0, []byte("x")), Publish{[]byte("a/b"), 0, []byte("x")}},
	{V5.AppendPublish(nil, "a/b", 7, make([]byte, 300)), Publish{[]byte("a/b"), 7, make([]byte, 300)}},
	{[]byte{0x30, 12, 0, 1, 'a', 7, userProperty, 0, 1, 'k', 0, 1, 'v', 'x'}, Publish{[]byte("a"), 0, []byte("x")}},
	{AppendSubscribe(nil, 3, "a/#"), Subscribe{3, [][]byte{[]byte("a/#")}}},
	{[]byte{0xa2, 6, 0, 3, 0, 0, 1, 'a'}, Subscribe{3, [][]byte{[]byte("a")}}},
	{V5.AppendSuback(nil, TypeSubscribe, 3, []Reason{NotAuthorized}), NotAuthorized},
	{V5.AppendDisconnect(nil, SessionTakenOver), SessionTakenOver},
	{AppendEmpty(nil, TypeDisconnect), Success},
}

func TestPacketsReadBack(t *testing.T) {
	for _, sample := range samples {
		if got, err := parse(whole(t, sample.encoded)); err != nil || !reflect.DeepEqual(got, sample.value) {
			t.Errorf("% x gave %+v, %v; want %+v", sample.encoded, got, err, sample.value)
		}
		for end := range sample.encoded {
			if _, size, err := Split(sample.encoded[:end]); size != 0 || err != nil {
				t.Errorf("% x is incomplete, but gave size %d, %v", sample.encoded[:end], size, err)
			}
		}
	}
}

func TestWhatTheStandardForbidsIsRefused(t *testing.T) {
	connect := func(rest ...byte) []byte {
		return appendPacket(nil, TypeConnect, append(appendString(nil, "MQTT"), rest...))
	}
	for name, test := range map[string]struct {
		input []byte
		want  Reason
	}{
		"a length of five bytes":   {[]byte{0x30, 0x80, 0x80, 0x80, 0x80, 1}, MalformedPacket},
		"a padded length":          {[]byte{0xc0, 0x80, 0}, MalformedPacket},
		"a length past the limit":  {[]byte{0x30, 0xff, 0x7f}, PacketTooLarge},
		"reserved flags":           {[]byte{0x80, 0}, MalformedPacket},
		"MQTT 6":                   {connect(6, 2, 0, 0, 0, 0), UnsupportedVersion},
		"the reserved connect bit": {connect(5, 3, 0, 0, 0, 0, 0), MalformedPacket},
		"will QoS with no will":    {connect(5, 0x0a, 0, 0, 0, 0, 0), MalformedPacket},
		"bytes left over":          {connect(5, 2, 0, 0, 0, 0, 0, 0), MalformedPacket},
		"a repeated property":      {connect(5, 2, 0, 0, 4, requestProblemInfo, 1, requestProblemInfo, 1, 0, 0), ProtocolError},
		"a receive maximum of 0":   {connect(5, 2, 0, 0, 3, receiveMaximum, 0, 0, 0, 0), ProtocolError},
		"a misplaced property":     {connect(5, 2, 0, 0, 2, maximumQoS, 1, 0, 0), MalformedPacket},
		"extended authentication":  {connect(5, 2, 0, 0, 3, authenticationMethod, 0, 0, 0, 0), BadAuthenticationMethod},
		"QoS 3":                    {[]byte{0x36, 6, 0, 1, 'a', 0, 1, 0}, MalformedPacket},
		"packet id 0":              {[]byte{0x32, 6, 0, 1, 'a', 0, 0, 0}, ProtocolError},
		"a duplicate at QoS 0":     {[]byte{0x38, 4, 0, 1, 'a', 0}, MalformedPacket},
		"a wildcard in a topic":    {V5.AppendPublish(nil, "a/#", 0, nil), TopicNameInvalid},
		"a null in a topic":        {V5.AppendPublish(nil, "a\x00", 0, nil), MalformedPacket},
		"bad UTF-8":                {V5.AppendPublish(nil, "\xff", 0, nil), MalformedPacket},
		"a topic alias":            {[]byte{0x30, 7, 0, 1, 'a', 3, topicAlias, 0, 1}, TopicAliasInvalid},
		"no filters":               {[]byte{0x82, 3, 0, 1, 0}, ProtocolError},
		"reserved options":         {[]byte{0x82, 7, 0, 1, 0, 0, 1, 'a', 0x40}, MalformedPacket},
	} {
		_, err := Each(test.input, func(p Packet) error { _, err := parse(p); return err })
		if !errors.Is(err, test.want) {
			t.Errorf("%s gave %v, want %v", name, err, test.want)
		}
	}
}

func TestAnUnknownLevelIsRefusedInTheFormThatEveryClientReads(t *testing.T) {
	const bridge = 0x80
	for _, level := range []byte{0, 6, bridge | 3, bridge | 4} {
		c, err := ParseConnect(whole(t, appendPacket(nil, TypeConnect, append(appendString(nil, "MQTT"), level, 2, 0, 0, 0, 0))))
		reason, _ := errors.AsType[Reason](err)
		if answer := c.Version.AppendConnack(nil, Connack{Reason: reason}); string(answer) != "\x20\x02\x00\x01" {
			t.Errorf("level %#x gets % x", level, answer)
		}
	}
}

func TestParsingAPublishDoesNotAllocate(t *testing.T) {
	p := whole(t, V5.AppendPublish(nil, "v1/device/up", 1, make([]byte, 60)))
	if allocations := testing.AllocsPerRun(100, func() { _, _ = ParsePublish(p) }); allocations != 0 {
		t.Errorf("%v allocations", allocations)
	}
}

// FuzzParse checks that no input panics or is held without bound, that both
// ways of framing agree, and that an accepted PUBLISH survives a round trip.
func FuzzParse(f *testing.F) {
	for _, sample := range samples {
		f.Add(sample.encoded)
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		stream := bytes.NewReader(input)
		used, err := Each(input, func(p Packet) error {
			if read, err := Read(stream); err != nil || !reflect.DeepEqual(read, p) {
				t.Fatalf("Read gave %+v, %v; Split gave %+v", read, err, p)
			}
			value, err := parse(p)
			if publish, ok := value.(Publish); ok && err == nil {
				again, err := ParsePublish(whole(t, V5.AppendPublish(nil, string(publish.Topic), publish.PacketID, publish.Payload)))
				if err != nil || !reflect.DeepEqual(again, publish) {
					t.Fatalf("%+v came back as %+v, %v", publish, again, err)
				}
			}
			return err
		})
		if reason, _ := errors.AsType[Reason](err); err != nil && !reason.Failed() {
			t.Fatalf("%v cannot be sent to a peer", err)
		}
		if err == nil && len(input)-used >= MaxPacketBytes {
			t.Fatalf("%d bytes are left waiting", len(input)-used)
		}
	})
}
