package api

// These are the rules of an exchange that both ends go by. See Response.spacing_us.

// FullExchangeBytes are worth a packet of their own, so neither end holds more.
const FullExchangeBytes = 16 << 10

// BeginsExchange reports whether r's answer should come soon, and may wait for the others of its packet.
// A hedge may be parked, and a Want may stand in line.
func (r *Request) BeginsExchange() bool {
	return !r.Hedge && (r.Write != nil || r.Offer != nil || r.Renew != nil || r.Lookup != nil || r.Scan != nil)
}

// WaitsForExchange reports whether a client may hold r for its next packet. Renewals, pings and hedges
// are about failures. A watch's credit, or a Want for a full packet, would hold up far more than itself.
func (r *Request) WaitsForExchange() bool {
	if r.Want != nil {
		return r.Want.Most < FullExchangeBytes
	}
	return r.Renew == nil && (r.BeginsExchange() || r.Subscribe != nil || r.Cancel)
}
