package nameserver

import (
	"encoding/hex"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"github.com/miekg/dns"
)

// No DNS name may stand for two services, or a caller of one would get the other's address
// whenever its own had no instances. A dot in a name is therefore always a slash, and since DNS
// ignores case, a letter is always a small one. A part of a service's name that needs more than
// that has an escaped label:
//
//	web/shop.eu        tl--shop-2eeu.web
//	shop/OrderService  tl---order-service.shop
//
// After escapedLabel, a hyphen and a letter are that letter's capital, and a hyphen and two
// hexadecimal digits are an ASCII character other than a letter or a digit.
const (
	escapedLabel = "tl--"
	// addressLabel and an address in hexadecimal make a name for that address,
	// since an SRV record can point only to a name.
	addressLabel = "ip--"
)

// nameOf returns a service's name in DNS, without the domain.
func nameOf(service string) string {
	parts := strings.Split(service, "/")
	slices.Reverse(parts)
	for i, part := range parts {
		parts[i] = labelOf(part)
	}
	return strings.Join(parts, ".")
}

func labelOf(part string) string {
	if !needsEscape(part) {
		return part
	}
	label := []byte(escapedLabel)
	for _, c := range []byte(part) {
		switch {
		case isCapital(rune(c)):
			label = append(label, '-', c-'A'+'a')
		case 'a' <= c && c <= 'z' || '0' <= c && c <= '9' || c >= 0x80:
			label = append(label, c)
		default:
			label = fmt.Appendf(label, "-%02x", c)
		}
	}
	return string(label)
}

func needsEscape(part string) bool {
	_, isAddress := addressIn([]string{part})
	return part == "" || strings.Contains(part, ".") || strings.ContainsFunc(part, isCapital) ||
		strings.HasPrefix(part, escapedLabel) || isAddress || isProtocol(part)
}

func isCapital(c rune) bool { return 'A' <= c && c <= 'Z' }

func isProtocol(label string) bool { return label == "_tcp" || label == "_udp" }

// serviceOf is the inverse of nameOf. It fails for labels that are no service's name.
func serviceOf(labels []string) (service string, ok bool) {
	parts := make([]string, len(labels))
	for i, label := range labels {
		if parts[i], ok = partOf(label); !ok || strings.Contains(parts[i], "/") {
			return "", false
		}
	}
	slices.Reverse(parts)
	return strings.Join(parts, "/"), ok
}

func partOf(label string) (string, bool) {
	rest, escaped := strings.CutPrefix(label, escapedLabel)
	if !escaped {
		return label, true
	}
	var part []byte
	for rest != "" {
		if rest[0] != '-' {
			part, rest = append(part, rest[0]), rest[1:]
		} else if len(rest) > 1 && 'a' <= rest[1] && rest[1] <= 'z' {
			part, rest = append(part, rest[1]-'a'+'A'), rest[2:]
		} else if c, err := hex.DecodeString(rest[1:min(3, len(rest))]); err == nil && len(c) == 1 {
			part, rest = append(part, c[0]), rest[3:]
		} else {
			return "", false
		}
	}
	return string(part), labelOf(string(part)) == label
}

// unescapedName returns what somebody who doesn't know of escaped labels would ask for, as it arrives.
func unescapedName(service string) string {
	parts := strings.Split(service, "/")
	slices.Reverse(parts)
	return strings.Map(func(c rune) rune {
		if isCapital(c) {
			return c - 'A' + 'a'
		}
		return c
	}, strings.Join(parts, "."))
}

// labelsBefore returns the labels of a canonical name that come before the domain, each with the bytes
// that it had in the packet. It leaves out a leading _port._tcp, which many programs add to an SRV query.
func labelsBefore(name, domain string) []string {
	labels := dns.SplitDomainName(name)
	labels = labels[:len(labels)-dns.CountLabel(domain)]
	if len(labels) > 2 && strings.HasPrefix(labels[0], "_") && isProtocol(labels[1]) {
		labels = labels[2:]
	}
	for i, label := range labels {
		// Package dns gives labels as a zone file has them, with backslashes.
		var packed [1 + 63 + 1]byte // A length, the longest label, and the root.
		if _, err := dns.PackDomainName(label+".", packed[:], 0, nil, false); err == nil {
			labels[i] = string(packed[1 : 1+packed[0]])
		}
	}
	return labels
}

func addressName(addr netip.Addr) string { return addressLabel + hex.EncodeToString(addr.AsSlice()) }

func addressIn(labels []string) (netip.Addr, bool) {
	if len(labels) != 1 {
		return netip.Addr{}, false
	}
	digits, ok := strings.CutPrefix(labels[0], addressLabel)
	raw, err := hex.DecodeString(digits)
	if !ok || err != nil {
		return netip.Addr{}, false
	}
	return netip.AddrFromSlice(raw)
}
