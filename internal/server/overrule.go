package server

import (
	"net/http"

	"github.com/verdict-project/verdict/internal/node"
)

// overrule serves a command with which an operator sets a safeguard aside. The
// path names the node, so that a stale address or a load balancer cannot bring
// the command to another one.
func (a *API) overrule(command func(*node.Replicas, *http.Request) int) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if meant, own := r.PathValue("node"), a.Node.Replicas().Status().Node; meant != own {
			Misdirected.Because("this is node %s, not %s; send the command to that node's own address", own, meant).ServeHTTP(w, r)
			return
		}
		writeJSON(w, node.Overruled{Replicas: command(a.Node.Replicas(), r)})
	}
}

func vouch(rs *node.Replicas, _ *http.Request) int { return rs.Vouch() }

func acceptLoss(rs *node.Replicas, r *http.Request) int {
	return rs.AcceptLoss(r.URL.Query()["without"])
}
