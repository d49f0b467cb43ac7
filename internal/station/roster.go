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
			return s.camera(c.ID) == nil
		})
		e.Inventory, e.Partial = &next, true
	}
	return reserve
}

// enrol lines the cameras up with the ledger's inventory, keeping what is known of those that stay.
func (s *Station) enrol(now time.Duration) {
	entries := s.ledger.Inventory.Cameras
	cameras, pools := make([]*camera, len(entries)), map[string]*curve.Pool{}
	for slot, entry := range entries {
		if pools[entry.Group] == nil {
			if pools[entry.Group] = s.pools[entry.Group]; pools[entry.Group] == nil {
				pools[entry.Group] = curve.NewPool()
			}
		}
		c := s.camera(entry.ID)
		if c == nil || c.KeyGeneration != entry.KeyGeneration {
			c = &camera{
				key:   s.config.Secret.CameraKey(s.config.ID, entry.ID, entry.KeyGeneration),
				heard: now, demand: lease.Ceiling,
			}
		}
		if c.bid.learner == nil || c.Group != entry.Group {
			c.bid.learner, c.bid.sampled = pools[entry.Group].NewLearner(), false
		}
		c.Camera, c.slot, c.bid.placed = entry, slot, allocate.Bid{}
		cameras[slot] = c
	}
	s.cameras, s.pools, s.wantedDue, s.table = cameras, pools, now, allocate.Table{}
	s.table.Resize(len(cameras))
	s.waiting = slices.DeleteFunc(s.waiting, func(c *camera) bool { return s.camera(c.ID) != c })
}

// camera finds a camera by its id, or returns nil.
func (s *Station) camera(id uint32) *camera {
	if slot := int(id) - 1; slot >= 0 && slot < len(s.cameras) && s.cameras[slot].ID == id { // until one is removed
		return s.cameras[slot]
	}
	slot, found := slices.BinarySearchFunc(s.cameras, int(id), func(c *camera, id int) int { return int(c.ID) - id })
	if !found {
		return nil
	}
	return s.cameras[slot]
}

// offerLoad tells the estimator what the cameras may send, and would like to.
func (s *Station) offerLoad(now time.Duration, allowed lease.Rate) {
	if s.leading || now >= s.wantedDue { // a follower has no other reason to visit every camera
		s.wanted, s.unheard, s.wantedDue = 0, 0, now+time.Second
		for _, c := range s.cameras {
			if c.silent(now) {
				s.wanted, s.unheard = s.wanted+lease.Floor, s.unheard+lease.Floor
			} else {
				s.wanted += min(c.demand, c.Max)
			}
		}
	}
	s.estimator.Offer(now, capacity.Load{
		Max: s.linkMax(), Floors: s.ledger.Floors(s.ledger.Time), Unheard: s.unheard, Allowed: allowed, Wanted: s.wanted,
	})
}
