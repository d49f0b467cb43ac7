package config

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"example.com/tidegate/internal/directory"
	"example.com/tidegate/internal/sheet"
)

const (
	// DefaultPort is a node's UDP port for cameras, and its TCP port for other nodes.
	DefaultPort = 7400
	// apiOffset puts the API's port above that one.
	apiOffset = 80
)

// nodeName is safe as the name of a directory.
var nodeName = regexp.MustCompile(`^[\pL\pN][\pL\pN._-]{0,62}$`)

// NodeSpec is a node as an operator describes it.
type NodeSpec struct{ Name, Address, Zone, Site string }

// UnmarshalText reads NAME=HOST[:PORT][,zone=ZONE][,site=STATION].
func (s *NodeSpec) UnmarshalText(text []byte) error {
	parts := strings.Split(string(text), ",")
	var ok bool
	if s.Name, s.Address, ok = strings.Cut(parts[0], "="); !ok {
		return fmt.Errorf("%q is not NAME=HOST[:PORT][,zone=ZONE][,site=STATION]", text)
	}
	for _, part := range parts[1:] {
		switch key, value, _ := strings.Cut(part, "="); key {
		case "zone":
			s.Zone = value
		case "site":
			s.Site = value
		default:
			return fmt.Errorf("%q is neither zone=ZONE nor site=STATION; give each node a flag of its own", part)
		}
	}
	return nil
}

// ReadNodes reads a sheet of nodes. file names it in errors.
func ReadNodes(file string, in io.Reader) (specs []NodeSpec, err error) {
	table, err := sheet.Read(file, in, sheet.Column{Name: "name", Aliases: []string{"node"}}, sheet.Column{Name: "address", Aliases: []string{"host"}},
		sheet.Column{Name: "zone", Optional: true}, sheet.Column{Name: "site", Aliases: []string{"station"}, Optional: true})
	if err != nil {
		return nil, err
	}
	for _, row := range table.Rows {
		specs = append(specs, NodeSpec{row.Text("name"), row.Text("address"), row.Text("zone"), row.Text("site")})
	}
	return specs, nil
}

// Node checks the description, and looks up its host, since cameras are given IP addresses. The node has no ID yet.
func (s NodeSpec) Node(ctx context.Context) (directory.Node, error) {
	if !nodeName.MatchString(s.Name) {
		return directory.Node{}, fmt.Errorf("node name %q: use letters, digits, '.', '_' and '-'", s.Name)
	}
	host, portText, err := net.SplitHostPort(s.Address)
	if err != nil {
		host, portText = strings.Trim(s.Address, "[]"), strconv.Itoa(DefaultPort)
	}
	port, err := strconv.ParseUint(portText, 10, 16)
	if err != nil || port == 0 || port+apiOffset > 1<<16-1 {
		return directory.Node{}, fmt.Errorf("node %s: %q is not a usable port", s.Name, portText)
	}
	addrs, err := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	if err != nil {
		return directory.Node{}, fmt.Errorf("node %s: %w", s.Name, err)
	}
	addr := addrs[max(0, slices.IndexFunc(addrs, func(a netip.Addr) bool { return a.Unmap().Is4() }))].Unmap()
	if addr.IsUnspecified() {
		return directory.Node{}, fmt.Errorf("node %s: give the address at which others reach it, not %s", s.Name, addr)
	}
	return directory.Node{Name: s.Name, Zone: cmp.Or(s.Zone, s.Name), Site: s.Site,
		Peer: net.JoinHostPort(host, portText), Control: netip.AddrPortFrom(addr, uint16(port))}, nil
}

// Nodes checks the descriptions of a cluster's nodes, each and together.
func Nodes(ctx context.Context, specs []NodeSpec) ([]directory.Node, error) {
	var nodes []directory.Node
	names, addrs := map[string]bool{}, map[netip.AddrPort]string{}
	for _, spec := range specs {
		node, err := spec.Node(ctx)
		switch {
		case err != nil:
			return nil, err
		case names[directory.Fold(node.Name)]:
			return nil, fmt.Errorf("two nodes are named %s", node.Name)
		case addrs[node.Control] != "":
			return nil, fmt.Errorf("nodes %s and %s are both at %s", addrs[node.Control], node.Name, node.Control)
		case len(nodes) > 0 && node.Control.Addr().IsLoopback() != nodes[0].Control.Addr().IsLoopback():
			return nil, fmt.Errorf("%s is at %s and %s at %s, but other machines cannot reach a loopback address; give IP addresses",
				nodes[0].Name, nodes[0].Control.Addr(), node.Name, node.Control.Addr())
		}
		names[directory.Fold(node.Name)], addrs[node.Control], nodes = true, node.Name, append(nodes, node)
	}
	if len(nodes) == 0 {
		return nil, errors.New("a cluster needs at least one node")
	}
	return nodes, nil
}

// ListenOn gives a node's usual addresses. Its API is on loopback unless exposed.
func ListenOn(node directory.Node, exposeAPI bool) Listen {
	api := netip.AddrFrom4([4]byte{127, 0, 0, 1})
	if exposeAPI || node.Control.Addr().IsLoopback() {
		api = node.Control.Addr()
	}
	return Listen{Control: node.Control, Peer: node.Control, API: netip.AddrPortFrom(api, node.Control.Port()+apiOffset), HTTPS: exposeAPI}
}
