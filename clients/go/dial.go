package tessera

import (
	"context"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

const (
	clientPort     = "7401"
	connectTimeout = 2 * time.Second
	// A name's next IP address is tried after so long, while the earlier ones stay open (RFC 8305).
	nextAddressPause = 250 * time.Millisecond
)

var (
	// None of them says anything: certificates alone turn TLS on.
	scheme   = regexp.MustCompile(`^(?i)((https?|grpcs?|tcp|tls|tessera)://|dns:///)`)
	hostName = regexp.MustCompile(`^[\w-]+(\.[\w-]+)*\.?$`)
)

// parseAddresses takes the spellings that the command line does, and returns each as HOST:PORT.
func parseAddresses(lists []string) ([]string, error) {
	var addresses []string
	for given := range strings.SplitSeq(strings.Join(lists, ","), ",") {
		if given = strings.TrimSpace(given); given == "" {
			continue
		}
		text := strings.TrimSuffix(scheme.ReplaceAllString(given, ""), "/")
		host, port, err := net.SplitHostPort(text)
		if err != nil {
			host, port = strings.Trim(text, "[]"), clientPort
		}
		_, notIP := netip.ParseAddr(host)
		_, notNumber := strconv.Atoi(host)
		_, notPort := strconv.ParseUint(port, 10, 16)
		if notPort != nil || notNumber == nil || notIP != nil && !hostName.MatchString(host) {
			return nil, invalid("%q is not an address; write it as HOST:PORT, such as db1:7401 or [fd00::1]:7401", given)
		}
		addresses = append(addresses, net.JoinHostPort(host, port))
	}
	if len(addresses) == 0 {
		return nil, invalid("give the address of at least one node")
	}
	return addresses, nil
}

// certifiedAddress has the host as a certificate does: without a last dot, or the interface of an IPv6 address.
func certifiedAddress(address string) string {
	host, port, _ := net.SplitHostPort(address)
	host, _, _ = strings.Cut(host, "%")
	return net.JoinHostPort(strings.TrimSuffix(host, "."), port)
}

// dial looks the name up anew.
func dial(ctx context.Context, address string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	ips, err := net.DefaultResolver.LookupHost(ctx, host)
	if err != nil {
		return nil, err
	}
	dialer := net.Dialer{Timeout: connectTimeout}
	return dialFirst(ctx, lastFirsts.next(address, ips), func(ctx context.Context, ip string) (net.Conn, error) {
		return dialer.DialContext(ctx, "tcp", net.JoinHostPort(ip, port))
	})
}

// firstAddresses has the IP address with which the last dial of each name began.
type firstAddresses struct {
	sync.Mutex
	last map[string]string
}

var lastFirsts firstAddresses

// next puts another IP address first each time, since a frozen server's kernel still accepts connections.
// They take turns in sorted order, because a name server may turn its answers too.
func (f *firstAddresses) next(name string, ips []string) []string {
	if len(ips) < 2 {
		return ips
	}
	f.Lock()
	defer f.Unlock()
	if last, isKnown := f.last[name]; isKnown {
		sorted := slices.Sorted(slices.Values(ips))
		first := sorted[max(0, slices.IndexFunc(sorted, func(ip string) bool { return ip > last }))]
		ips = slices.Clone(ips)
		ips[slices.Index(ips, first)], ips[0] = ips[0], first
	} else if f.last == nil {
		f.last = map[string]string{}
	}
	f.last[name] = ips[0]
	return ips
}

// dialFirst returns the first connection that is made. A net.Dialer would wait seconds for each silent address of a family.
func dialFirst(ctx context.Context, ips []string, dial func(context.Context, string) (net.Conn, error)) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	sockets, failures := make(chan net.Conn), make(chan error, len(ips))
	try := func(ip string) {
		socket, err := dial(ctx, ip)
		if err != nil {
			failures <- err
			return
		}
		select {
		case sockets <- socket:
		case <-ctx.Done():
			socket.Close()
		}
	}
	for turn, failed := 0, 0; ; turn++ {
		if turn < len(ips) {
			go try(ips[turn])
		}
		select {
		case socket := <-sockets:
			return socket, nil
		case err := <-failures:
			if failed++; failed == len(ips) {
				return nil, err
			}
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(nextAddressPause):
		}
	}
}
