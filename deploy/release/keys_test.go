package main

import (
	"bytes"
	"crypto/tls"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	certv1 "github.com/cert-manager/cert-manager/pkg/apis/certmanager/v1"
	"github.com/cert-manager/cert-manager/pkg/util/pki"
	corev1 "k8s.io/api/core/v1"
)

func TestANodesContainerHoldsOnlyItsOwnKeyAndFollowsItsChanges(t *testing.T) {
	c := newCluster(t)
	file := found(t, 0, 1, 2, 3, 4)
	c.helm(valuesOf(file, ""))
	p, held := c.pods[0], map[string]bool{}
	check(filepath.WalkDir(p.root, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			content, _ := os.ReadFile(path) // the store deletes some
			for name, secret := range c.secrets {
				if bytes.Contains(content, secret["tls.key"]) {
					held[name] = true
				}
			}
		}
		return nil
	}))
	if got := slices.Sorted(maps.Keys(held)); !slices.Equal(got, []string{"verdict-0", "verdict-client-pod.observer"}) {
		t.Errorf("the container of node 0 holds the keys of %v", got)
	}
	c.expect(0, "fate", "capture", "capture")
	for _, command := range []string{"read payment/fate", "inspect payment/fate", "node remove verdict-1"} {
		if out, err := p.command(strings.Fields("verdict " + command)...).CombinedOutput(); err == nil || !bytes.Contains(out, []byte("may not")) {
			t.Errorf("there, verdict %s: %v: %s", command, err, out)
		}
	}

	delete(c.secrets, podName(0))
	renewed := must(pki.DecodeX509CertificateBytes(c.issue(find[*certv1.Certificate](c.rendered, podName(0)))["tls.crt"]))
	billing := must(pki.DecodeX509CertificateBytes(c.secrets["verdict-client-billing"]["tls.crt"]))
	c.apply(valuesOf(file, `revoked: ["`+billing.SerialNumber.Text(16)+`"]`))
	c.refresh(p.admin())
	p.await("it shows its renewed certificate", func() bool {
		conn, err := tls.Dial("tcp", p.ip+":7400", &tls.Config{InsecureSkipVerify: true})
		return err == nil && conn.Close() == nil && conn.ConnectionState().PeerCertificates[0].Equal(renewed)
	})
	p.await("it refuses the revoked client", func() bool {
		_, _, err := ask(c.billing(), c.url(0), "fate", "")
		return err != nil && strings.Contains(err.Error(), "revoked")
	})
}

// "helm rollback" rewrites the ConfigMap at once, as the chart of 0.1.0 had it, and only then are the pods replaced.
func TestAPodMayStillAskWhetherItCanStopDuringARollback(t *testing.T) {
	c := newCluster(t)
	c.helm(valuesOf(found(t, 0, 1, 2, 3, 4), ""))
	for _, object := range c.rendered {
		if config, ok := object.(*corev1.ConfigMap); ok && config.Annotations["helm.sh/resource-policy"] != "keep" {
			config.Data["access.yaml"] = strings.ReplaceAll(config.Data["access.yaml"], "pod.observer", "another")
		}
	}
	for _, p := range c.pods {
		c.refresh(p.admin())
	}
	time.Sleep(2 * time.Second) // for any change to be copied and taken up
	select {
	case err := <-c.pods[4].preStop():
		check(err)
	case <-time.After(time.Minute):
		t.Fatal("the hook would wait out the grace period, and the pod then stop whether it is needed or not")
	}
}

func TestWithoutCertManagerAnUpgradeAsksForTheSecretThatItLacks(t *testing.T) {
	t.Parallel()
	values := valuesOf(found(t, 0, 1, 2, 3, 4), "tls: {certManager: false}")
	installed, _, err := render(values, nil)
	if _, _, err = render(values, must(installed, err)); err == nil || !strings.Contains(err.Error(), "make the Secret verdict-client-pod.observer first") {
		t.Errorf("got %v", err)
	}
}
