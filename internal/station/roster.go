package station

import (
	"slices"
	"time"

	"example.com/tidegate/internal/allocate"
	"example.com/tidegate/internal/capacity"
	"example.com/tidegate/internal/curve"
	"example.com/tidegate/internal/inventory"
	"example.com/tidegate/internal/lease"
	"example.com/tidegate/internal/ledger"
)

// SetInventory tells the station what the directory holds for it. The leader takes it in through the log.
// The station keeps the cameras' slice, which must not change afterwards.
func (s *Station) SetInventory(wish inventory.Station) {
	if wish.Version > s.wish.Version {
		s.wish = wish
	}
}

// inventoryPending reports whether the directory is ahead of the ledger.
func (s *Station) inventoryPending() bool {
	have := s.ledger.Inventory.Version
	return s.wish.Version > have || s.wish.Version == have && s.ledger.Partial
}

// linkMax is the operator's maximum for the link. A lower one counts from when it is first known.
func (s *Station) linkMax() lease.Rate {
	if s.ledger.Entries == 0 {
		return s.wish.Max
	}
	if s.inventoryPending() {
		return min(s.ledger.Inventory.Max, s.wish.Max)
	}
	return s.ledger.Inventory.Max
}

// draftInventory puts as much of a pending inventory in e as fits, and returns the bandwidth to keep free for
// new cameras' floors. All else takes effect at once; new cameras wait until their floors are free.
func (s *Station) draftInventory(e *ledger.Entry) (reserve lease.Rate) {
	if !s.inventoryPending() {
		return 0
	}
	next := s.wish
	reserve = s.ledger.AddedFloors(&next)
	floors := s.ledger.Floors(e.Time) + reserve
	estimate := max(e.Estimate, floors)
	switch {
	case reserve == 0 || floors <= next.Max && s.ledger.Held(e.Time)+reserve <= estimate:
		e.Estimate, e.Inventory = estimate, &next
	case next.Version > s.ledger.Inventory.Version:
		next.Cameras = slices.DeleteFunc(slices.Clone(next.Cameras), func(c inventory.Camera) bool {
			return s.byID[c.ID] == nil
		})
		e.Inventory, e.Partial = &next, true
	}
	return reserve
}

// enrol lines the cameras up with the ledger's inventory, keeping what is known of those that stay.
func (s *Station) enrol(now time.Duration) {
	entries := s.ledger.Inventory.Cameras
	cameras, byID, pools := make([]*camera, len(entries)), make(map[uint32]*camera, len(entries)), map[string]*curve.Pool{}
	for slot, entry := range entries {
		if pools[entry.Group] == nil {
			if pools[entry.Group] = s.pools[entry.Group]; pools[entry.Group] == nil {
				pools[entry.Group] = curve.NewPool()
			}
		}
		c := s.byID[entry.ID]
		if c == nil || c.KeyGeneration != entry.KeyGeneration {
			c = &camera{
				key:   s.config.Secret.CameraKey(s.config.ID, entry.ID, entry.KeyGeneration),
				heard: now, demand: lease.Ceiling,
			}
		}
		if c.bid.learner == nil || c.Group != entry.Group {
			c.bid.learner = pools[entry.Group].NewLearner()
		}
		c.Camera, c.slot, c.bid.placed = entry, slot, allocate.Bid{}
		cameras[slot], byID[entry.ID] = c, c
	}
	s.cameras, s.byID, s.pools, s.table = cameras, byID, pools, allocate.Table{}
	s.table.Resize(len(cameras))
	s.waiting = slices.DeleteFunc(s.waiting, func(c *camera) bool { return byID[c.ID] != c })
}

// offerLoad tells the estimator what the cameras may send, and would like to.
func (s *Station) offerLoad(now time.Duration, allowed lease.Rate) {
	load := capacity.Load{Max: s.linkMax(), Floors: s.ledger.Floors(s.ledger.Time), Allowed: allowed}
	for _, c := range s.cameras {
		if c.silent(now) {
			load.Wanted += lease.Floor
		} else {
			load.Wanted += min(c.demand, c.Max)
		}
	}
	s.estimator.Offer(now, load)
}
