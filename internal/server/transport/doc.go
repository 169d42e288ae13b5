// Package transport carries bytes between nodes, and shares one port among all
// who talk to a node.
//
// A [Mux] tells connections apart by their first bytes:
//
//	"TLPEER "   another node's link: see [Peers]
//	"TLCLIENT"  a client's session: see package server
//	"PRI * "    HTTP/2, which is gRPC
//	otherwise   HTTP/1
//
// With TLS those bytes come after the handshake, and a link is taken only from a
// caller that showed a node's certificate in it.
//
// # Links
//
// A link is one connection that carries one lane from one node to another. It
// opens with some text each way, so that any two versions can at least
// refuse each other clearly:
//
//	-> TLPEER <oldest version>-<newest> <lane> <the sender's advertised address>\n
//	<- OK\n                  or the reason for refusing, and the end
//	<- <the receiver's advertised address>\n
//
// If that is not the address that was dialled, the name may be a second one for the node, as in
// --join, or lead to the wrong node for a while. Such a link carries only a [peer.StatusRequest], whose
// answer says who gave it, and is soon dialled again.
//
// Only the dialling side writes, one frame for each envelope. Both ends give the link
// to the node's poller, except that the bulk lane is read by a goroutine of its own.
//
// Links promise nothing: the protocol repeats whatever matters. So a link never
// makes its sender wait, and prefers dropping an envelope to delivering it late.
// What it does work hard at is coming back quickly, since an outage lasts until
// the links do.
package transport
