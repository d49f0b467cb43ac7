package replica

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"slices"

	"github.com/fxamacker/cbor/v2"
	pb "go.etcd.io/raft/v3/raftpb"
)

// A sealed record is a checksum of the rest, a format version and a body.
const (
	recordVersion = 1
	checksumSize  = 4
)

var (
	errDamaged    = errors.New("the log is damaged")
	checksumTable = crc32.MakeTable(crc32.Castagnoli)
)

// record is what one sync adds to a group's log on disk. The log's first record holds its Snapshot, if it has one.
type record struct {
	_                  struct{} `cbor:",toarray"`
	Number             uint64   // from 0 in each log, so that a missing record shows
	Member             uint64
	Term, Vote, Commit uint64
	Unborn             bool
	Snapshot           *storedSnapshot
	After              uint64 // the index before Entries
	Entries            []storedEntry
}

type storedSnapshot struct {
	_                struct{} `cbor:",toarray"`
	At               position
	Voters, Learners []uint64
	Data             []byte
}

type storedEntry struct {
	_    struct{} `cbor:",toarray"`
	Term uint64
	Type pb.EntryType
	Data []byte
}

// storedGroup is a replica as its records describe it.
type storedGroup struct {
	member   uint64
	records  uint64
	unborn   bool
	log      raftLog
	snapshot []byte
}

func mustEncode(value any) []byte {
	data, err := cbor.Marshal(value)
	if err != nil {
		panic(err) // only a type that CBOR cannot hold fails
	}
	return data
}

func seal(body []byte) []byte {
	sealed := make([]byte, checksumSize, checksumSize+1+len(body))
	sealed = append(append(sealed, recordVersion), body...)
	binary.BigEndian.PutUint32(sealed, crc32.Checksum(sealed[checksumSize:], checksumTable))
	return sealed
}

func unseal(sealed []byte) ([]byte, error) {
	if len(sealed) <= checksumSize ||
		binary.BigEndian.Uint32(sealed) != crc32.Checksum(sealed[checksumSize:], checksumTable) {
		return nil, fmt.Errorf("%w: wrong checksum", errDamaged)
	}
	if version := sealed[checksumSize]; version != recordVersion {
		return nil, fmt.Errorf("the log has format %d, and this version of Tidegate reads only %d", version, recordVersion)
	}
	return sealed[checksumSize+1:], nil
}

// readLog rebuilds a replica from its records. Any error but errDamaged means that they are from a newer version.
func readLog(records [][]byte) (*storedGroup, error) {
	stored := &storedGroup{records: uint64(len(records))}
	for number, sealed := range records {
		body, err := unseal(sealed)
		if err != nil {
			return nil, err
		}
		var r record
		if err := cbor.Unmarshal(body, &r); err != nil {
			return nil, fmt.Errorf("%w: %w", errDamaged, err)
		}
		if r.Number != uint64(number) || !stored.add(&r) {
			return nil, fmt.Errorf("%w: record %d does not follow the one before", errDamaged, number)
		}
	}
	return stored, nil
}

// add takes the next record, and reports whether it fits.
func (s *storedGroup) add(r *record) bool {
	log := &s.log
	if r.Number == 0 {
		s.member, s.unborn = r.Member, r.Unborn
		if snapshot := r.Snapshot; snapshot != nil {
			if !snapshot.sound() {
				return false
			}
			log.reset(snapshot.At, &pb.ConfState{Voters: snapshot.Voters, Learners: snapshot.Learners})
			s.snapshot = snapshot.Data
		}
	}
	if !log.holds(r.After) || r.After < log.commit {
		return false
	}
	for i, entry := range r.Entries {
		index := r.After + 1 + uint64(i)
		log.append([]*pb.Entry{{Term: new(entry.Term), Index: new(index), Type: entry.Type.Enum(), Data: entry.Data}})
	}
	log.term, log.vote, log.commit = r.Term, r.Vote, r.Commit
	return log.holds(log.commit) && validMember(s.member)
}

// sound reports whether Raft would accept the snapshot.
func (s *storedSnapshot) sound() bool {
	members := slices.Sorted(slices.Values(slices.Concat(s.Voters, s.Learners)))
	return s.At.Index > 0 && s.At.Index < math.MaxInt64 && len(s.Voters) > 0 &&
		validMember(members[0]) && validMember(members[len(members)-1]) && len(slices.Compact(members)) == len(members)
}
