// Package kubernetes is what the Helm chart's jobs ask of the Kubernetes API: a ConfigMap for the record of the
// founding, and evictions for a rolling update. That is five requests, for which client-go would double the binary.
package kubernetes

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"net/url"
	"os"
	"strings"
	"time"

	"github.com/verdict-project/verdict/internal/sleep"
)

// accountDir is where a pod finds the files of its service account.
const accountDir = "/var/run/secrets/kubernetes.io/serviceaccount/"

// Client reaches the API server from a pod, within that pod's namespace.
type Client struct {
	namespaceURL string
	web          *http.Client
}

// InPod returns the client of the pod's service account.
func InPod() (*Client, error) {
	host, port := os.Getenv("KUBERNETES_SERVICE_HOST"), os.Getenv("KUBERNETES_SERVICE_PORT")
	if host == "" || port == "" {
		return nil, errors.New("this command is for the Helm chart's jobs, and KUBERNETES_SERVICE_HOST or KUBERNETES_SERVICE_PORT is not set")
	}
	namespace, err := os.ReadFile(accountDir + "namespace")
	if err != nil {
		return nil, err
	}
	ca, err := os.ReadFile(accountDir + "ca.crt")
	if err != nil {
		return nil, err
	}
	authorities := x509.NewCertPool()
	if !authorities.AppendCertsFromPEM(ca) {
		return nil, errors.New(accountDir + "ca.crt holds no certificate")
	}
	return &Client{
		namespaceURL: "https://" + net.JoinHostPort(host, port) + "/api/v1/namespaces/" + strings.TrimSpace(string(namespace)) + "/",
		web:          &http.Client{Timeout: time.Minute, Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: authorities}}},
	}, nil
}

// status is the API server's refusal of a request.
type status struct {
	code    int
	Message string
}

func (s *status) Error() string {
	return fmt.Sprintf("the Kubernetes API says %d %s: %s", s.code, http.StatusText(s.code), s.Message)
}

func hasCode(err error, code int) bool {
	s, ok := errors.AsType[*status](err)
	return ok && s.code == code
}

// call sends an object, unless that is nil, and decodes the reply into answer.
func (c *Client) call(ctx context.Context, method, path string, sent, answer any) error {
	token, err := os.ReadFile(accountDir + "token") // the kubelet renews it
	if err != nil {
		return err
	}
	var body []byte
	if sent != nil {
		if body, err = json.Marshal(sent); err != nil {
			return err
		}
	}
	request, err := http.NewRequestWithContext(ctx, method, c.namespaceURL+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+strings.TrimSpace(string(token)))
	request.Header.Set("Content-Type", "application/json")
	response, err := c.web.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode >= http.StatusMultipleChoices {
		refusal := &status{code: response.StatusCode}
		_ = json.NewDecoder(response.Body).Decode(refusal) // the code says enough without a message
		return refusal
	}
	return json.NewDecoder(response.Body).Decode(answer)
}

// object has the fields of a ConfigMap, a Pod and an Eviction that matter here.
type object struct {
	APIVersion string            `json:"apiVersion"`
	Kind       string            `json:"kind"`
	Metadata   metadata          `json:"metadata"`
	Data       map[string]string `json:"data,omitempty"`
}

type metadata struct {
	Name              string `json:"name"`
	DeletionTimestamp string `json:"deletionTimestamp,omitempty"`
}

// Record keeps the record of a founding in a ConfigMap. Helm does not own that, so it outlasts every volume, and
// any upgrade, rollback or uninstall.
type Record struct {
	Client *Client
	Name   string
}

const recordKey = "founders.json"

func (r Record) String() string { return "the ConfigMap " + r.Name }

// Read fails with [fs.ErrNotExist] if there is no record.
func (r Record) Read(ctx context.Context) ([]byte, error) {
	var found object
	err := r.Client.call(ctx, http.MethodGet, "configmaps/"+r.Name, nil, &found)
	if hasCode(err, http.StatusNotFound) {
		return nil, fs.ErrNotExist
	}
	return []byte(found.Data[recordKey]), err
}

// Create fails with [fs.ErrExist] if there is a record.
func (r Record) Create(ctx context.Context, record []byte) error {
	err := r.write(ctx, http.MethodPost, "configmaps", record)
	if hasCode(err, http.StatusConflict) {
		return fs.ErrExist
	}
	return err
}

// Replace overwrites the record.
func (r Record) Replace(ctx context.Context, record []byte) error {
	return r.write(ctx, http.MethodPut, "configmaps/"+r.Name, record)
}

func (r Record) write(ctx context.Context, method, path string, record []byte) error {
	sent := object{"v1", "ConfigMap", metadata{Name: r.Name}, map[string]string{recordKey: string(record)}}
	return r.Client.call(ctx, method, path, sent, new(object))
}

// evictionPause is the rest between two tries of an eviction that the budget has refused.
const evictionPause = time.Second

// EvictAll evicts the pods that a label selector matches, and returns when none is left. The API server sets the pace:
// it refuses an eviction for as long as the pods' disruption budget has no room.
func (c *Client) EvictAll(ctx context.Context, selector string, evicted func(pod string)) error {
	for {
		var pods struct{ Items []object }
		if err := c.call(ctx, http.MethodGet, "pods?labelSelector="+url.QueryEscape(selector), nil, &pods); err != nil || len(pods.Items) == 0 {
			return err
		}
		for _, pod := range pods.Items {
			if pod.Metadata.DeletionTimestamp != "" {
				continue
			}
			eviction := object{APIVersion: "policy/v1", Kind: "Eviction", Metadata: pod.Metadata}
			err := c.call(ctx, http.MethodPost, "pods/"+pod.Metadata.Name+"/eviction", eviction, new(object))
			if err == nil {
				evicted(pod.Metadata.Name)
			} else if !hasCode(err, http.StatusTooManyRequests) && !hasCode(err, http.StatusNotFound) {
				return err
			}
		}
		if !sleep.For(ctx, evictionPause) {
			return ctx.Err()
		}
	}
}
