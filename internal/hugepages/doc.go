// Package hugepages puts Go's heap in huge pages, on systems that give them only
// to those who ask.
//
// With thousands of connections, nearly every message finds its data out of the
// cache, and its page out of the TLB too. In a virtual machine that doubles the
// cost of the miss.
package hugepages
