// Package plan is what the simulator's two drivers share: where the parts of a scenario stand, how they are
// built, what its events do to the controller nodes, and how a finished run is checked and scored.
//
// Nodes and stations are indexes here. Their ids in the product are one higher.
package plan

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"net/netip"
	"slices"

	"example.com/tidegate/internal/directory"
	"example.com/tidegate/internal/inventory"
	"example.com/tidegate/internal/record"
	"example.com/tidegate/internal/sim/scenario"
	"example.com/tidegate/internal/sim/world"
	"example.com/tidegate/internal/wire"
)

// Policy is a way of setting cameras' rates.
type Policy string

// Tidegate and its peers.
const (
	Tidegate Policy = "tidegate"
	Equal    Policy = "equal"
	Weighted Policy = "weighted"
	GCC      Policy = "gcc"
)

// Plan is a scenario laid out under one policy. It is plain data, from which any process can build its part.
type Plan struct {
	Scenario  *scenario.Scenario
	Policy    Policy
	Secret    wire.Secret
	FirstPort uint16 // of the nodes on each host, and of each link on its LAN
	Nodes     []Node // none under a peer's policy
	Stations  []Station
	// Attached says that the nodes belong to a cluster that somebody else runs, so they leave no records.
	Attached bool
	// Hosts are the machines that share the run, those with stations first. There are none if one plays it all.
	Hosts []netip.Addr
}

// Node is where a controller stands.
type Node struct {
	Name               string
	Site               string // its station, if it stands on site
	Control, Peer, API netip.AddrPort
	Spare              bool // it runs, but the directory does not know it yet
}

// Station is where a station's cameras, link and meter stand.
type Station struct {
	Replicas []int      // the first should lead
	LAN      netip.Addr // a loopback address of its own, so that its cameras do not use up the machine's ports
	Outside  netip.Addr // from which its link reaches the nodes
}

// Layout gives out addresses.
type Layout struct {
	// NodeHosts share out the nodes, and StationHosts the stations. With no StationHosts, all is on one machine.
	NodeHosts, StationHosts []netip.Addr
	// FirstPort starts the PortsPerNode ports of each node on a host.
	FirstPort uint16
	// Spares are further central nodes, which a test may add to the cluster.
	Spares int
}

// PortsPerNode counts a node's ports: for cameras, for peers and for the API.
const PortsPerNode = 3

// New lays a scenario out.
func New(s *scenario.Scenario, policy Policy, secret wire.Secret, layout Layout) (*Plan, error) {
	p := &Plan{Scenario: s, Policy: policy, Secret: secret, FirstPort: layout.FirstPort, Stations: make([]Station, len(s.Stations))}
	cameras := make([]int, len(layout.StationHosts))
	for _, i := range largestFirst(s) {
		lan := netip.AddrFrom4([4]byte{127, byte(1 + i>>16), byte(i >> 8), byte(i)})
		p.Stations[i] = Station{LAN: lan, Outside: lan}
		if len(cameras) > 0 {
			host := slices.Index(cameras, slices.Min(cameras))
			cameras[host] += s.Stations[i].Cameras()
			p.Stations[i].Outside = layout.StationHosts[host]
		}
	}
	p.Hosts = slices.Clone(layout.StationHosts)
	if policy != Tidegate {
		return p, nil
	}
	for _, host := range layout.NodeHosts {
		if len(p.Hosts) > 0 && !slices.Contains(p.Hosts, host) {
			p.Hosts = append(p.Hosts, host)
		}
	}
	p.addNodes(layout)
	return p, p.placeReplicas()
}

func (p *Plan) addNodes(layout Layout) {
	hosts := len(layout.NodeHosts)
	names := p.Scenario.NodeNames()
	founders := len(names)
	for spare := range layout.Spares {
		names = append(names, fmt.Sprint("spare-", spare+1))
	}
	for i, name := range names {
		host, port := layout.NodeHosts[i%hosts], layout.FirstPort+uint16(i/hosts*PortsPerNode)
		node := Node{
			Name: name, Spare: i >= founders, Control: netip.AddrPortFrom(host, port), Peer: netip.AddrPortFrom(host, port+1),
			API: netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), port+2),
		}
		if host.IsLoopback() { // several such hosts may be one machine
			node.API = netip.AddrPortFrom(host, port+2)
		}
		if controllers := p.Scenario.Controllers; controllers.OnSite && !node.Spare {
			node.Site = p.Scenario.Stations[i/controllers.Replicas].Name
		}
		p.Nodes = append(p.Nodes, node)
	}
}

// DirectoryNode is a node as the directory knows it.
func (p *Plan) DirectoryNode(index int) directory.Node {
	node := p.Nodes[index]
	return directory.Node{ID: ID(index), Name: node.Name, Site: node.Site, Peer: node.Peer.String(), Control: node.Control}
}

func (p *Plan) cluster() directory.Cluster {
	cluster := directory.Cluster{Replicas: p.Scenario.Controllers.Replicas}
	for i, node := range p.Nodes {
		if !node.Spare {
			cluster.Nodes = append(cluster.Nodes, p.DirectoryNode(i))
		}
		if i < cluster.Replicas {
			cluster.Members = append(cluster.Members, ID(i))
		}
	}
	return cluster
}

// Directory is the cluster's first state.
func (p *Plan) Directory() *directory.State {
	stations := make([]inventory.Station, len(p.Stations))
	for i := range stations {
		stations[i] = world.Inventory(p.Scenario, i)
	}
	return directory.Found(p.cluster(), stations, func(station inventory.Station) (ids []uint32) {
		for _, node := range p.Stations[Index(station.ID)].Replicas {
			ids = append(ids, ID(node))
		}
		return ids
	})
}

// Manifest describes the run to the checker.
func (p *Plan) Manifest() record.Manifest {
	manifest := record.Manifest{Scope: record.NoPromises, Duration: p.Scenario.Duration}
	if p.Attached {
		manifest.Scope = record.GrantsOnly
	} else if p.Policy == Tidegate {
		manifest.Scope = record.AllPromises
	}
	for i := range p.Stations {
		spec := &p.Scenario.Stations[i]
		station := record.Station{ID: ID(i), Name: spec.Name, Max: int32(spec.Link.Max), Cameras: spec.Cameras()}
		for _, node := range p.Stations[i].Replicas {
			station.Replicas = append(station.Replicas, p.Nodes[node].Name)
		}
		manifest.Stations = append(manifest.Stations, station)
	}
	return manifest
}

// Fingerprint tells this run from any other, and reveals nothing.
func (p *Plan) Fingerprint() string {
	sum := sha256.Sum256(p.Secret[:])
	return hex.EncodeToString(sum[:8])
}

// ID is the product's id of the node or station with this index.
func ID(index int) uint32 { return uint32(index + 1) }

// Index reverses ID.
func Index(id uint32) int { return int(id) - 1 }

// UnmarshalText accepts only the known policies.
func (p *Policy) UnmarshalText(text []byte) error {
	known := []Policy{Tidegate, Equal, Weighted, GCC}
	if *p = Policy(text); !slices.Contains(known, *p) {
		return fmt.Errorf("unknown policy %q; choose one of %v", text, known)
	}
	return nil
}
