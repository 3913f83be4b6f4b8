package main

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	certv1 "github.com/cert-manager/cert-manager/pkg/apis/certmanager/v1"
	"github.com/cert-manager/cert-manager/pkg/util/pki"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	corev1 "k8s.io/api/core/v1"
)

// This file does with processes what the controllers, a kubelet and cert-manager do with
// the rendered chart. A container is the image's files as a root directory, with the image's
// entry point and the pod's user, arguments, environment, volumes and probes.
//
// It departs from the chart in one way. Pods share the network, so each is told to listen on a loopback address of its own.

type cluster struct {
	t        *testing.T
	dir, net string
	images   map[string]string // files by tag
	rendered objects
	secrets  map[string]map[string][]byte
	pods     map[int]*pod
	claims   map[string]*corev1.PersistentVolumeClaim
	records  map[string]*corev1.ConfigMap // those that a job has made
	api      *httptest.Server
	requests chan func() // to the API; the test's own goroutine serves them while it waits for a job
}

func newCluster(t *testing.T) *cluster {
	if os.Geteuid() != 0 {
		t.Skip("only root can give a process another root directory and user")
	}
	t.Parallel()
	c := &cluster{
		t: t, dir: t.TempDir(), net: fmt.Sprintf("127.%d.%d.", 1+rand.N(250), rand.N(256)),
		images:  map[string]string{"verdict:" + version: artifact("image_" + runtime.GOARCH + ".tar")},
		secrets: map[string]map[string][]byte{}, pods: map[int]*pod{},
		claims: map[string]*corev1.PersistentVolumeClaim{}, records: map[string]*corev1.ConfigMap{}, requests: make(chan func()),
	}
	c.startAPI()
	return c
}

const (
	maxOrdinal  = 9
	clientsHost = "verdict-clients." + namespace + ".svc"
)

func (c *cluster) ip(ordinal int) string { return fmt.Sprint(c.net, ordinal+1) }

// helm is "helm upgrade --install --wait --wait-for-jobs".
func (c *cluster) helm(values map[string]any) {
	c.t.Helper()
	c.apply(values)
	c.reconcile()
	for _, job := range []string{"verdict-bootstrap", "verdict-update"} {
		if out, err := c.runJob(job, 2*time.Minute); err != nil {
			c.t.Fatalf("%s: %v: %s", job, err, out)
		}
	}
	for _, p := range c.pods {
		if !reflect.DeepEqual(p.spec, podsOf(c.rendered)[p.name].Spec) {
			c.t.Fatalf("%s has not been updated", p.name)
		}
		p.awaitReady()
	}
}

// reconcile leaves one pod for each ReplicaSet.
func (c *cluster) reconcile() {
	for ordinal := range maxOrdinal + 1 {
		if _, wanted := podsOf(c.rendered)[podName(ordinal)]; wanted && c.pods[ordinal] == nil {
			c.create(ordinal)
		} else if !wanted && c.pods[ordinal] != nil {
			c.delete(ordinal)
		}
	}
}

// runJob runs a job's pod until it ends, or is killed at the limit.
func (c *cluster) runJob(name string, limit time.Duration) (log string, err error) {
	p := c.toolPod(name)
	c.mountAccount(p)
	p.start()
	ended, overdue := make(chan error, 1), time.After(limit)
	process := p.process
	p.process = nil // the test's context ends it, if nothing else does
	go func() { ended <- process.Wait() }()
	for {
		select {
		case serve := <-c.requests:
			serve()
		case <-overdue:
			check(process.Process.Kill())
		case err := <-ended:
			return p.log(), err
		}
	}
}

// toolPod returns a pod that is no node's, and does not start it.
func (c *cluster) toolPod(name string) *pod {
	spec := podsOf(c.rendered)[name].Spec
	return c.newPod(name, "", spec, spec.Containers[0])
}

func (c *cluster) apply(values map[string]any) {
	var installed objects
	for _, config := range all[*corev1.ConfigMap](c.rendered) {
		installed = append(installed, config)
	}
	for _, claim := range c.claims {
		installed = append(installed, claim)
	}
	rendered, _, err := render(values, installed)
	c.rendered = must(rendered, err)
	for _, certificate := range all[*certv1.Certificate](rendered) {
		c.issue(certificate)
	}
	for _, claim := range all[*corev1.PersistentVolumeClaim](rendered) {
		if existing := c.claims[claim.Name]; existing != nil && existing.Annotations[ownerAnnotation] == "" {
			c.t.Fatalf("Helm would refuse to take over the claim %s", claim.Name)
		} else if claim.Annotations["helm.sh/resource-policy"] != "keep" {
			c.t.Fatalf("Helm could delete the claim %s", claim.Name)
		}
		claim.Annotations[ownerAnnotation], c.claims[claim.Name] = "verdict", claim
	}
}

// ownerAnnotation is what Helm adds to each object that it makes.
const ownerAnnotation = "meta.helm.sh/release-name"

// issue makes a Certificate's Secret with cert-manager's own code.
func (c *cluster) issue(certificate *certv1.Certificate) map[string][]byte {
	if secret := c.secrets[certificate.Spec.SecretName]; secret != nil {
		return secret
	}
	key, template := must(pki.GeneratePrivateKeyForCertificate(certificate)), must(pki.CertificateTemplateFromCertificate(certificate))
	template.PublicKey = key.Public()
	secret := map[string][]byte{"tls.key": must(pki.EncodePrivateKey(key, certificate.Spec.PrivateKey.Encoding))}
	if issuer := find[*certv1.Issuer](c.rendered, certificate.Spec.IssuerRef.Name).Spec; issuer.SelfSigned != nil {
		own, _, err := pki.SignCertificate(template, template, key.Public(), key)
		secret["tls.crt"], secret["ca.crt"] = must(own, err), own
	} else {
		authority := c.issue(find[*certv1.Certificate](c.rendered, issuer.CA.SecretName))
		bundle := must(pki.SignCSRTemplate(must(pki.DecodeX509CertificateChainBytes(authority["tls.crt"])), must(pki.DecodePrivateKeyBytes(authority["tls.key"])), template))
		secret["tls.crt"], secret["ca.crt"] = bundle.ChainPEM, bundle.CAPEM
	}
	c.secrets[certificate.Spec.SecretName] = secret
	return secret
}

type pod struct {
	t              *testing.T
	name, ip, root string
	spec           corev1.PodSpec
	container      corev1.Container
	args, env      []string
	claims         map[string]string // where each volume is kept, by where it is mounted
	process        *exec.Cmd         // nil while the container is down
	labels         map[string]string
}

func (c *cluster) claim(volume string, ordinal int) string {
	return filepath.Join(c.dir, volume+"-"+podName(ordinal))
}

func (c *cluster) create(ordinal int) *pod {
	template := podsOf(c.rendered)[podName(ordinal)]
	p := c.newPod(podName(ordinal), c.ip(ordinal), template.Spec, template.Spec.Containers[0])
	p.labels = template.Labels
	for _, mount := range p.container.VolumeMounts {
		volume := p.spec.Volumes[slices.IndexFunc(p.spec.Volumes, func(v corev1.Volume) bool { return v.Name == mount.Name })]
		if source := volume.PersistentVolumeClaim; source != nil {
			at, kept := p.root+mount.MountPath, filepath.Join(c.dir, c.claims[source.ClaimName].Name)
			check(cmp.Or(os.MkdirAll(kept, 0o700), os.RemoveAll(at), os.Rename(kept, at)))
			check(filepath.WalkDir(at, func(path string, _ fs.DirEntry, err error) error {
				return cmp.Or(err, os.Chown(path, int(*p.spec.SecurityContext.FSGroup), -1))
			}))
			p.claims[at] = kept
		}
	}
	p.args = append(p.args, "--listen="+p.ip+":7400", "--peer-listen="+p.ip+":7401")
	c.pods[ordinal] = p
	p.start()
	return p
}

// startSidecar returns the address of the proxy in a caller's pod.
func (c *cluster) startSidecar() string {
	spec := withSidecar(c.rendered).Spec
	p := c.newPod("caller", c.ip(maxOrdinal+1), spec, spec.InitContainers[0])
	p.args = append(p.args, "--listen="+p.ip+":7399")
	p.start()
	p.await("the proxy is ready", func() bool { return answers("http://" + p.ip + ":7399/readyz") })
	return p.ip + ":7399"
}

func (c *cluster) newPod(name, ip string, spec corev1.PodSpec, container corev1.Container) *pod {
	p := &pod{t: c.t, name: name, ip: ip, root: must(os.MkdirTemp(c.dir, name)), spec: spec, container: container, claims: map[string]string{}}
	c.t.Cleanup(p.kill)
	image := must(tarball.ImageFromPath(c.images[container.Image], nil))
	unpack := exec.Command("tar", "-xC", p.root)
	unpack.Stdin = mutate.Extract(image)
	output(c.t, unpack)
	check(os.Chmod(p.root, 0o755))

	var hosts strings.Builder
	for ordinal := range maxOrdinal + 1 {
		fmt.Fprintln(&hosts, c.ip(ordinal), host(ordinal), clientsHost)
	}
	write(p.root+"/etc/hosts", []byte(hosts.String()))
	// Every pod lands on a machine that has not rebooted, where an old rollback counter is most easily believed.
	write(p.root+"/proc/sys/kernel/random/boot_id", []byte("one boot"))
	c.refresh(p)

	config := must(image.ConfigFile()).Config
	p.env = config.Env
	for _, variable := range container.Env {
		p.env = append(p.env, variable.Name+"="+variable.Value)
	}
	p.args = slices.Concat(config.Entrypoint, container.Args)
	return p
}

// refresh gives a container the present contents of its Secrets and ConfigMaps.
func (c *cluster) refresh(p *pod) {
	for _, mount := range p.container.VolumeMounts {
		for _, volume := range p.spec.Volumes {
			if volume.Name == mount.Name {
				c.project(p.root+mount.MountPath, volume)
			}
		}
	}
}

// project writes a volume's files. An emptyDir is the image's own empty directory.
func (c *cluster) project(dir string, volume corev1.Volume) {
	if volume.ConfigMap != nil {
		for key, content := range find[*corev1.ConfigMap](c.rendered, volume.ConfigMap.Name).Data {
			write(filepath.Join(dir, key), []byte(content))
		}
	}
	if volume.Secret != nil {
		for key, content := range c.secrets[volume.Secret.SecretName] {
			write(filepath.Join(dir, key), content)
		}
	}
	for _, source := range cmp.Or(volume.Projected, new(corev1.ProjectedVolumeSource)).Sources {
		for _, item := range cmp.Or(source.Secret, new(corev1.SecretProjection)).Items {
			write(filepath.Join(dir, item.Path), c.secrets[source.Secret.Name][item.Key])
		}
		for _, item := range cmp.Or(source.ConfigMap, new(corev1.ConfigMapProjection)).Items {
			write(filepath.Join(dir, item.Path), []byte(find[*corev1.ConfigMap](c.rendered, source.ConfigMap.Name).Data[item.Key]))
		}
	}
}

// command is "kubectl exec".
func (p *pod) command(args ...string) *exec.Cmd {
	user := p.container.SecurityContext
	cmd := exec.CommandContext(p.t.Context(), "/usr/local/bin/"+args[0], args[1:]...)
	cmd.Env, cmd.Dir = p.env, "/"
	cmd.SysProcAttr = &syscall.SysProcAttr{
		Chroot: p.root, Credential: &syscall.Credential{Uid: uint32(*user.RunAsUser), Gid: uint32(*user.RunAsGroup)},
		Pdeathsig: syscall.SIGKILL,
	}
	return cmd
}

func (p *pod) verdict(args ...string) string {
	p.t.Helper()
	return output(p.t, p.command(append([]string{"verdict"}, args...)...))
}

func (p *pod) start() {
	log := must(os.OpenFile(p.root+".log", os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600))
	defer log.Close()
	p.process = p.command(p.args...)
	p.process.Stderr = log
	check(p.process.Start())
}

func (p *pod) log() string { return string(must(os.ReadFile(p.root + ".log"))) }

// kill ends the container, and leaves the pod.
func (p *pod) kill() {
	if p.process != nil {
		p.process.Process.Kill()
		p.process.Wait()
		p.process = nil
	}
}

// stop is kill with SIGTERM.
func (p *pod) stop() {
	if err := cmp.Or(p.process.Process.Signal(syscall.SIGTERM), p.process.Wait()); err != nil {
		p.t.Fatalf("%s: %v\n%s", p.name, err, p.log())
	}
	p.process = nil
}

// delete removes a pod, and keeps its claims.
func (c *cluster) delete(ordinal int) {
	p := c.pods[ordinal]
	if p.process != nil {
		p.stop()
	}
	for at, kept := range p.claims {
		check(os.Rename(at, kept))
	}
	delete(c.pods, ordinal)
}

// Like a kubelet, it shows no credential and checks none.
var prober = &http.Client{Timeout: 5 * time.Second, Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}

func answers(url string) bool {
	response, err := prober.Get(url)
	return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
}

func (p *pod) passes(probe *corev1.Probe) bool {
	get := probe.HTTPGet
	port := p.container.Ports[slices.IndexFunc(p.container.Ports, func(port corev1.ContainerPort) bool { return port.Name == get.Port.StrVal })]
	return answers(fmt.Sprintf("%s://%s:%d%s", get.Scheme, p.ip, port.ContainerPort, get.Path))
}

func (p *pod) awaitReady() {
	p.t.Helper()
	p.await("it is ready", func() bool { return p.passes(p.container.ReadinessProbe) })
}

func (p *pod) await(what string, holds func() bool) {
	p.t.Helper()
	for end := time.Now().Add(time.Minute); !holds(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(end) {
			p.t.Fatalf("%s: waited a minute until %s\n%s", p.name, what, p.log())
		}
	}
}
