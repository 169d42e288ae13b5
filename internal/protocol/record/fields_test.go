package record

import (
	"encoding/hex"
	"strings"
	"testing"
)

const sampleTime = 1_800_000_000_123

var sampleHeaders = strings.Repeat("é", 2000)

func plainSample() Parts {
	origin := Origin{Producer: 7, Sequence: 300, Floor: 290, Tenant: 3}
	return Parts{Kind: CursorSaved, Name: "orders", Origin: origin, Key: &Key{1, 2, 3}, More: true, Data: []byte("data")}
}

// extendedSample begins with a field that this release doesn't know.
func extendedSample() Parts {
	p := plainSample()
	p.Fields = Fields{}.With(200, []byte("from a later release")).WithTime(sampleTime).With(TagHeaders, []byte(sampleHeaders))
	return p
}

func TestARecordWithoutFieldsKeepsItsFormat2Bytes(t *testing.T) {
	const want = "f5066f7264657273" + "0102030000000000000000000000000000000000" + "0700000000000000ac020a03" + "64617461"
	p := plainSample()
	if got := hex.EncodeToString(p.Encode()); got != want {
		t.Errorf("got  %s\nwant %s", got, want)
	}
	if fields := p.Encode().Fields(); fields != nil {
		t.Errorf("it has the fields %x", fields)
	}
}

func TestFieldsChangeNoOtherPart(t *testing.T) {
	p := extendedSample()
	r := p.Encode()
	if err := r.Check(); err != nil {
		t.Fatal(err)
	}
	if r.Kind() != p.Kind || string(r.Name()) != p.Name || r.Origin() != p.Origin || r.Key() != *p.Key || !r.More() || string(r.Data()) != "data" {
		t.Errorf("%+v came back as %x", p, r)
	}
	if at := r.Fields().Time(); at != sampleTime {
		t.Errorf("the time is %v", at)
	}
	if got, _ := r.Fields().Get(TagHeaders); string(got) != sampleHeaders {
		t.Errorf("the headers are %q", got)
	}
	if value, ok := r.Fields().Get(201); ok {
		t.Errorf("an absent field has the value %q", value)
	}
}

func TestCheckRefusesABrokenExtension(t *testing.T) {
	p := extendedSample()
	r := p.Encode()
	for size := range len(r) - len(p.Data) {
		if r[:size].Check() == nil {
			t.Fatalf("the first %d bytes of %d passed", size, len(r))
		}
	}
	for name, p := range map[string]Parts{
		"a field that runs past the extension": {Fields: Fields{byte(TagTime), 2, 0}, Data: []byte("data")},
		"an unknown kind":                      {Kind: 200},
	} {
		if p.Encode().Check() == nil {
			t.Errorf("%s passed", name)
		}
	}
}

var encoded Record

func TestEncodingAllocatesOnceAndReadingNever(t *testing.T) {
	for _, p := range []Parts{plainSample(), extendedSample()} {
		allocations := testing.AllocsPerRun(100, func() {
			encoded = p.Encode()
			_ = encoded.Fields().Time()
			_, _, _ = encoded.Check(), encoded.Origin(), encoded.Data()
		})
		if allocations != 1 {
			t.Errorf("a record with %d bytes of fields took %v allocations", len(p.Fields), allocations)
		}
	}
}

func BenchmarkEncodeAndRead(b *testing.B) {
	origin, data := Origin{Producer: 7, Sequence: 300, Floor: 290}, make([]byte, 300)
	for b.Loop() {
		encoded = New(Event, "orders/1234", origin, false, data)
		if encoded.Check() != nil || encoded.Kind() != Event || len(encoded.Data()) != len(data) {
			b.Fatal("it came back changed")
		}
	}
}
