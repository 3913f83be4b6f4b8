package server

import (
	"net/http"
	"strconv"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/server/problem"
)

// The two routes of "verdict bootstrap".

func (a *api) serveFounding(w http.ResponseWriter, _ *http.Request) {
	writeJSON(w, a.node.Replicas().Founding())
}

func (a *api) servePermit(w http.ResponseWriter, r *http.Request) {
	disk, err := strconv.ParseUint(r.URL.Query().Get("disk"), 10, 64)
	if err != nil {
		problem.BadRequest.Because("the parameter disk must be the id of a disk; use 'verdict bootstrap', which records the disks first").ServeHTTP(w, r)
		return
	}
	a.node.Replicas().Permit(replica.DiskID(disk))
	a.serveFounding(w, r)
}
