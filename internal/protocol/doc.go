// Package protocol has no code of its own. The packages under it make every decision
// of a node, and have no goroutines, sockets, files or clocks: the server drives them
// for real, and the simulator from a seed. Start at package node.
package protocol
