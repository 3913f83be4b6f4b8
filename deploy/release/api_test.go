package main

import (
	"encoding/json"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"

	corev1 "k8s.io/api/core/v1"
	policyv1 "k8s.io/api/policy/v1"
	rbacv1 "k8s.io/api/rbac/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/labels"
)

// A mock of the Kubernetes API on loopback, for the chart's jobs. It decodes their requests strictly, and holds
// them to the chart's roles and its disruption budget.

func (c *cluster) startAPI() {
	mux := http.NewServeMux()
	handle := func(method, path, verb, resource string, serve func(*http.Request) (int, any)) {
		mux.HandleFunc(method+" /api/v1/namespaces/"+namespace+path, func(w http.ResponseWriter, r *http.Request) {
			code, body, served := http.StatusForbidden, any(metav1.Status{Message: "no role allows that"}), make(chan struct{})
			request := func() {
				defer close(served)
				if c.allows(strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer "), verb, resource, r.PathValue("name")) {
					code, body = serve(r)
				}
			}
			select {
			case c.requests <- request:
				<-served
				w.WriteHeader(code)
				_ = json.NewEncoder(w).Encode(body) // the job may have been killed
			case <-c.t.Context().Done():
			}
		})
	}
	handle("GET", "/configmaps/{name}", "get", "configmaps", func(r *http.Request) (int, any) {
		if found := c.records[r.PathValue("name")]; found != nil {
			return http.StatusOK, found
		}
		return http.StatusNotFound, metav1.Status{}
	})
	handle("POST", "/configmaps", "create", "configmaps", c.storeConfigMap)
	handle("PUT", "/configmaps/{name}", "update", "configmaps", c.storeConfigMap)
	handle("GET", "/pods", "list", "pods", c.listPods)
	handle("POST", "/pods/{name}/eviction", "create", "pods/eviction", c.evict)
	c.api = httptest.NewTLSServer(mux)
	c.t.Cleanup(c.api.Close)
}

// mountAccount gives a container what a kubelet gives it of its service account. The token is the account's name.
func (c *cluster) mountAccount(p *pod) {
	dir := p.root + "/var/run/secrets/kubernetes.io/serviceaccount/"
	write(dir+"token", []byte(find[*corev1.ServiceAccount](c.rendered, p.spec.ServiceAccountName).Name))
	write(dir+"namespace", []byte(namespace))
	write(dir+"ca.crt", pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: c.api.Certificate().Raw}))
	address := c.api.Listener.Addr().(*net.TCPAddr)
	p.env = append(p.env, fmt.Sprint("KUBERNETES_SERVICE_HOST=", address.IP), fmt.Sprint("KUBERNETES_SERVICE_PORT=", address.Port))
}

func (c *cluster) allows(account, verb, resource, name string) bool {
	return slices.ContainsFunc(all[*rbacv1.RoleBinding](c.rendered), func(binding *rbacv1.RoleBinding) bool {
		return slices.Contains(binding.Subjects, rbacv1.Subject{Kind: "ServiceAccount", Name: account, Namespace: namespace}) &&
			slices.ContainsFunc(find[*rbacv1.Role](c.rendered, binding.RoleRef.Name).Rules, func(rule rbacv1.PolicyRule) bool {
				return slices.Contains(rule.APIGroups, "") && slices.Contains(rule.Verbs, verb) && slices.Contains(rule.Resources, resource) &&
					(rule.ResourceNames == nil || slices.Contains(rule.ResourceNames, name))
			})
	})
}

func (c *cluster) storeConfigMap(r *http.Request) (int, any) {
	sent := decode(must(io.ReadAll(r.Body))).(*corev1.ConfigMap)
	if exists := c.records[sent.Name] != nil; exists && r.Method == http.MethodPost {
		return http.StatusConflict, metav1.Status{}
	} else if !exists && r.Method == http.MethodPut {
		return http.StatusNotFound, metav1.Status{}
	}
	c.records[sent.Name] = sent
	return http.StatusOK, sent
}

func (c *cluster) listPods(r *http.Request) (int, any) {
	var list corev1.PodList
	for _, p := range c.pods {
		if must(labels.Parse(r.URL.Query().Get("labelSelector"))).Matches(labels.Set(p.labels)) {
			list.Items = append(list.Items, corev1.Pod{ObjectMeta: metav1.ObjectMeta{Name: p.name}})
		}
	}
	return http.StatusOK, list
}

// evict replaces a pod at once, as its ReplicaSet would, if enough others are ready.
func (c *cluster) evict(r *http.Request) (int, any) {
	name, victim, ready := decode(must(io.ReadAll(r.Body))).(*policyv1.Eviction).Name, -1, 0
	for ordinal, p := range c.pods {
		if p.name == name {
			victim = ordinal
		} else if p.passes(p.container.ReadinessProbe) {
			ready++
		}
	}
	if ready < find[*policyv1.PodDisruptionBudget](c.rendered, "verdict").Spec.MinAvailable.IntValue() {
		return http.StatusTooManyRequests, metav1.Status{}
	}
	c.delete(victim)
	c.create(victim)
	return http.StatusCreated, metav1.Status{}
}
