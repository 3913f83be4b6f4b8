package server

import "net/http"

// Overruled is the answer to an operator who vouches for a disk or accepts a loss.
type Overruled struct {
	Replicas int `json:"replicas"` // how many were waiting for it
}

// overrule serves a command with which an operator sets a safeguard aside. The
// path names the node, so that a stale address or a load balancer cannot bring
// the command to another one.
func (s *Server) overrule(command func() int) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if meant, own := r.PathValue("node"), s.node.Replicas().Status().Node; meant != own {
			misdirected.because("this is node %s, not %s; send the command to that node's own address", own, meant).ServeHTTP(w, r)
			return
		}
		writeJSON(w, Overruled{command()})
	}
}
