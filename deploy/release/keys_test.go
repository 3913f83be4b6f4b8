package main

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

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
	if got := slices.Sorted(maps.Keys(held)); !slices.Equal(got, []string{"verdict-0"}) {
		t.Errorf("the container of node 0 holds the keys of %v", got)
	}
	c.expect(0, "fate", "capture", "capture")

	delete(c.secrets, podName(0))
	renewed := must(pki.DecodeX509CertificateBytes(c.issue(find[*certv1.Certificate](c.rendered, podName(0)))["tls.crt"]))
	billing := must(pki.DecodeX509CertificateBytes(c.secrets["verdict-client-billing"]["tls.crt"]))
	c.apply(valuesOf(file, `revoked: ["`+billing.SerialNumber.Text(16)+`"]`))
	c.refresh(p)
	p.await("it shows its renewed certificate", func() bool {
		conn, err := tls.Dial("tcp", p.ip+":7400", &tls.Config{InsecureSkipVerify: true})
		return err == nil && conn.Close() == nil && conn.ConnectionState().PeerCertificates[0].Equal(renewed)
	})
	p.await("it refuses the revoked client", func() bool {
		_, _, err := ask(c.billing(), c.url(0), "fate", "")
		return err != nil && strings.Contains(err.Error(), "revoked")
	})
}

// The pod as a whole, and so its machine, and not only the node's container.
func TestEachPodIsGivenOnlyTheSecretThatItNeeds(t *testing.T) {
	t.Parallel()
	o, _, err := render(valuesOf(found(t, 0, 1, 2, 3, 4), ""), nil)
	others := map[string][]string{"caller": {"verdict-client-billing"}, "verdict-bootstrap": {"verdict-client-admin"}, "verdict-update": nil}
	for name, pod := range podsOf(must(o, err)) {
		var given []string
		for _, volume := range pod.Spec.Volumes {
			if volume.Secret != nil {
				given = append(given, volume.Secret.SecretName)
			}
			for _, source := range cmp.Or(volume.Projected, new(corev1.ProjectedVolumeSource)).Sources {
				if source.Secret != nil {
					given = append(given, source.Secret.Name)
				}
			}
		}
		want, other := others[name]
		if !other {
			if want = []string{name}; *pod.Spec.AutomountServiceAccountToken {
				t.Errorf("%s has a token for the Kubernetes API", name)
			}
		}
		if !slices.Equal(given, want) {
			t.Errorf("%s is given %v, want %v", name, given, want)
		}
	}
}

func TestEveryPodWithACredentialKnowsTheRevocationsAndEachRenewalHasANewKey(t *testing.T) {
	t.Parallel()
	o, _, err := render(valuesOf(found(t, 0, 1, 2, 3, 4), "revoked: [1F2E]\nadminPod: true"), nil)
	for name, pod := range podsOf(must(o, err)) {
		knows := name == "verdict-update" // which has no credential
		for _, volume := range pod.Spec.Volumes {
			for _, source := range cmp.Or(volume.Projected, new(corev1.ProjectedVolumeSource)).Sources {
				for _, item := range cmp.Or(source.ConfigMap, new(corev1.ConfigMapProjection)).Items {
					knows = knows || item.Path == "access.yaml" && strings.Contains(find[*corev1.ConfigMap](o, source.ConfigMap.Name).Data[item.Key], "1F2E")
				}
			}
		}
		if !knows {
			t.Errorf("%s would believe a revoked node", name)
		}
	}
	for _, certificate := range all[*certv1.Certificate](o) {
		if spec := certificate.Spec; !spec.IsCA && spec.PrivateKey.RotationPolicy != certv1.RotationPolicyAlways {
			t.Errorf("%s may be renewed with its old key", certificate.Name)
		}
	}
}

func TestTheAdministratorsPodHasRoomForAnImportsCopy(t *testing.T) {
	t.Parallel()
	o, _, err := render(valuesOf(found(t, 0, 1, 2, 3, 4), "adminPod: true"), nil)
	spec := podsOf(must(o, err))["verdict-admin"].Spec
	for _, mount := range spec.Containers[0].VolumeMounts {
		onDisk := func(v corev1.Volume) bool {
			return v.Name == mount.Name && v.EmptyDir != nil && v.EmptyDir.Medium == ""
		}
		if mount.MountPath == "/tmp" && !mount.ReadOnly && slices.ContainsFunc(spec.Volumes, onDisk) {
			return
		}
	}
	t.Error("its root is read-only, so an import of over 8 MiB is refused")
}
