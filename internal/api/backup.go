package api

import (
	"context"
	"net/http"

	"example.com/tidegate/internal/config"
	"example.com/tidegate/internal/directory"
)

// Snapshot is the cluster's half of a backup. The other half, the secrets, never passes through the API.
type Snapshot struct {
	Fingerprint string `json:"fingerprint" doc:"Tells which secrets belong with it."`
	Directory   []byte `json:"directory"`
}

func (s *Server) mountBackup() {
	Handle(s, Route{Method: http.MethodGet, Path: "/v1/backup", ID: "backup", Role: directory.Operate,
		Summary: "The whole directory: nodes, inventory, key generations, revocations, tokens and audit trail"},
		func(ctx context.Context, in *Freshness) (Snapshot, error) {
			state, err := s.readDirectory(ctx, in)
			if err != nil {
				return Snapshot{}, err
			}
			s.Audit(s.Record(ctx, "directory.read", "for a backup, or a new node's files"))
			return Snapshot{Fingerprint: config.Fingerprint(s.Node.Secret), Directory: directory.Encode(state)}, nil
		})
}
