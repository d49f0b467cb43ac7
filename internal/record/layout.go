package record

import "time"

// kind is a record's first byte. The numbers are part of the format.
type kind byte

const (
	kindPower kind = iota
	kindMute
	kindFreeze
	kindGrant
	kindBrake
	kindRequest
	kindAnswer
	kindPackets
	kindPath
	kindEntry
	kindTakeover
	kindNode
	kindReplicas
	kindEnd
	kinds
)

var kindNames = [kinds]string{"power", "mute", "freeze", "grant", "brake", "request", "answer", "packets", "path",
	"entry", "takeover", "node", "replicas", "end"}

func blankRecords() [kinds]Record {
	return [kinds]Record{new(Power), new(Mute), new(Freeze), new(Grant), new(Brake), new(Request), new(Answer),
		new(Packets), new(Path), new(Entry), new(Takeover), new(Node), new(Replicas), new(End)}
}

func (*Power) kind() kind    { return kindPower }
func (*Mute) kind() kind     { return kindMute }
func (*Freeze) kind() kind   { return kindFreeze }
func (*Grant) kind() kind    { return kindGrant }
func (*Brake) kind() kind    { return kindBrake }
func (*Request) kind() kind  { return kindRequest }
func (*Answer) kind() kind   { return kindAnswer }
func (*Packets) kind() kind  { return kindPackets }
func (*Path) kind() kind     { return kindPath }
func (*Entry) kind() kind    { return kindEntry }
func (*Takeover) kind() kind { return kindTakeover }
func (*Node) kind() kind     { return kindNode }
func (*Replicas) kind() kind { return kindReplicas }
func (*End) kind() kind      { return kindEnd }

func (r *Power) code(c *codec) {
	c.at(&r.At)
	number(c, &r.Camera, 0)
	c.flag(&r.On)
}

func (r *Mute) code(c *codec) {
	c.at(&r.At)
	number(c, &r.Camera, 0)
	c.flag(&r.Muted)
}

func (r *Freeze) code(c *codec) {
	c.at(&r.At)
	number(c, &r.Camera, 0)
	c.flag(&r.Frozen)
}

func (r *Grant) code(c *codec) {
	previous := &c.grant
	c.at(&r.At)
	number(c, &r.Camera, previous.Camera)
	number(c, &r.Expiries[0], r.At+previous.Expiries[0]-previous.At)
	for i := 1; i < Rungs; i++ {
		number(c, &r.Expiries[i], r.Expiries[i-1]+previous.Expiries[i]-previous.Expiries[i-1])
	}
	c.seq(&r.Seq, previous.Seq)
	rates := c.rates[r.Camera]
	if rates == nil {
		rates = new([Rungs]int32)
		c.rates[r.Camera] = rates
	}
	c.ladder(&r.Rates, rates)
	c.flag(&r.Applied)
	number(c, &r.Request, 0)
	number(c, &r.Heading, 0)
	*rates, *previous = r.Rates, *r
}

func (r *Brake) code(c *codec) {
	c.at(&r.At)
	number(c, &r.Camera, 0)
	number(c, &r.Limit, 0)
	c.flag(&r.Pause)
}

func (r *Request) code(c *codec) {
	c.at(&r.At)
	number(c, &r.Camera, 0)
	number(c, &r.ID, 0)
}

func (r *Answer) code(c *codec) {
	c.at(&r.At)
	number(c, &r.Camera, 0)
	number(c, &r.ID, 0)
	text(c, &r.Outcome)
	text(c, &r.Reason)
}

// code expects each packet to repeat the size of the one before and the gap before that, as a pacer's do.
func (r *Packets) code(c *codec) {
	c.at(&r.At)
	length(c, &r.Cameras)
	for i := range r.Cameras {
		burst := &r.Cameras[i]
		number(c, &burst.Camera, 0)
		length(c, &burst.Packets)
		previous, gap := Packet{At: r.At}, time.Duration(0)
		for j := range burst.Packets {
			packet := &burst.Packets[j]
			number(c, &packet.At, previous.At+gap)
			number(c, &packet.Bytes, previous.Bytes)
			if j > 0 {
				gap = packet.At - previous.At
			}
			previous = *packet
		}
	}
}

func (r *Path) code(c *codec) {
	c.at(&r.At)
	number(c, &r.RoundTrip, 0)
	number(c, &r.LostPermille, 0)
}

func (r *Entry) code(c *codec) {
	c.at(&r.Stamp)
	c.seq(&r.Seq, Seq{})
	number(c, &r.Clock, 0)
	number(c, &r.Estimate, 0)
	number(c, &r.Committed, r.Estimate)
	number(c, &r.Max, 0)
	for i := range r.Lives {
		number(c, &r.Lives[i], 0)
	}
	c.shareList(&r.Shares)
}

func (r *Takeover) code(c *codec) {
	c.at(&r.At)
	number(c, &r.Clock, 0)
	number(c, &r.Estimate, 0)
	number(c, &r.Max, 0)
	c.shareList(&r.Shares)
	length(c, &r.Holds)
	for i := range r.Holds {
		hold := &r.Holds[i]
		number(c, &hold.Camera, 0)
		number(c, &hold.Rate, 0)
		number(c, &hold.Until, r.Clock)
	}
}

func (r *Node) code(c *codec) {
	c.at(&r.At)
	text(c, &r.Name)
	c.flag(&r.Running)
	c.flag(&r.CutFromPeers)
	c.flag(&r.CutFromCameras)
	number(c, &r.SyncDelay, 0)
	c.flag(&r.DiskFull)
	c.flag(&r.LostDisk)
}

func (r *Replicas) code(c *codec) {
	c.at(&r.At)
	for _, names := range []*[]string{&r.Placed, &r.Voters} {
		length(c, names)
		for i := range *names {
			text(c, &(*names)[i])
		}
	}
}

func (r *End) code(c *codec) { c.at(&r.At) }
