package api

import (
	"context"
	"net/http"
	"time"

	"example.com/tidegate/internal/directory"
)

func (s *Server) mountAudit() {
	Handle(s, Route{Method: http.MethodGet, Path: "/v1/audit", ID: "audit", Role: directory.Read,
		Summary: "The latest incidents and changes, oldest first, and who acted"},
		func(ctx context.Context, in *struct {
			Since time.Time `query:"since"`
			Limit int       `query:"limit" minimum:"1" default:"100"`
		}) ([]directory.Record, error) {
			state, err := s.Current(ctx)
			if err != nil {
				return nil, err
			}
			records := []directory.Record{}
			for _, record := range state.Audit {
				if !record.Time.Before(in.Since) {
					records = append(records, record)
				}
			}
			return records[max(0, len(records)-in.Limit):], nil
		})
}
