package main

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net/http"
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
	appsv1 "k8s.io/api/apps/v1"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
)

// This file does with processes what a StatefulSet's controller, a kubelet and cert-manager do with
// the rendered chart. A container is the image's files as a root directory, with the image's
// entry point and the pod's user, arguments, environment, volumes, probes and hook.
//
// It departs from the chart in one way. Pods share the network, so each is told to listen on a loopback address of its own.

type cluster struct {
	t        *testing.T
	dir, net string
	images   map[string]string // files by tag
	rendered objects
	secrets  map[string]map[string][]byte
	pods     map[int]*pod
}

func newCluster(t *testing.T) *cluster {
	if os.Geteuid() != 0 {
		t.Skip("only root can give a process another root directory and user")
	}
	t.Parallel()
	return &cluster{
		t: t, dir: t.TempDir(), net: fmt.Sprintf("127.%d.%d.", 1+rand.N(250), rand.N(256)),
		images:  map[string]string{"verdict:" + version: artifact("image_" + runtime.GOARCH + ".tar")},
		secrets: map[string]map[string][]byte{}, pods: map[int]*pod{},
	}
}

const (
	maxOrdinal  = 9
	clientsHost = "verdict-clients." + namespace + ".svc"
)

func (c *cluster) ip(ordinal int) string { return fmt.Sprint(c.net, ordinal+1) }

func (c *cluster) set() appsv1.StatefulSetSpec {
	return find[*appsv1.StatefulSet](c.rendered, "verdict").Spec
}

// helm is "helm upgrade --install --wait".
func (c *cluster) helm(values map[string]any) {
	c.t.Helper()
	c.apply(values)
	set := c.set()
	first, last := int(set.Ordinals.Start), int(set.Ordinals.Start+*set.Replicas-1)
	for ordinal := range c.pods {
		if ordinal < first || ordinal > last {
			c.delete(ordinal)
		}
	}
	for ordinal := first; ordinal <= last; ordinal++ {
		if c.pods[ordinal] == nil {
			c.create(ordinal)
		}
		if set.PodManagementPolicy != appsv1.ParallelPodManagement {
			c.pods[ordinal].awaitReady()
		}
	}
	// The controller may wait for no pod but those that it has updated.
	for ordinal := last; ordinal >= first; ordinal-- {
		if !reflect.DeepEqual(c.pods[ordinal].spec, set.Template.Spec) {
			c.delete(ordinal)
			c.create(ordinal)
		}
		c.pods[ordinal].awaitReady()
	}
}

func (c *cluster) apply(values map[string]any) {
	installed := slices.Clone(c.rendered)
	for name := range c.secrets {
		installed = append(installed, &corev1.Secret{ObjectMeta: metav1.ObjectMeta{Name: name, Namespace: namespace}})
	}
	rendered, _, err := render(values, installed)
	c.rendered = must(rendered, err)
	for _, object := range rendered {
		if certificate, ok := object.(*certv1.Certificate); ok {
			c.issue(certificate)
		}
	}
}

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
	inits          []*pod            // its init containers, sidecars among them
}

func (c *cluster) claim(volume string, ordinal int) string {
	return filepath.Join(c.dir, volume+"-"+podName(ordinal))
}

func (c *cluster) create(ordinal int) *pod {
	set := c.set()
	p := c.newPod(podName(ordinal), c.ip(ordinal), set.Template.Spec, set.Template.Spec.Containers[0])
	for _, container := range p.spec.InitContainers {
		p.addInit(c.newPod(p.name, p.ip, p.spec, container))
	}
	for _, mount := range p.container.VolumeMounts {
		if slices.ContainsFunc(set.VolumeClaimTemplates, func(claim corev1.PersistentVolumeClaim) bool { return claim.Name == mount.Name }) {
			at, kept := p.root+mount.MountPath, c.claim(mount.Name, ordinal)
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

// addInit lets an init container share the pod's emptyDirs. Without mounts that takes links, and a link cannot
// lead out of a root directory. So the root directories are nested, with the node's innermost.
func (p *pod) addInit(init *pod) {
	outermost := p
	if len(p.inits) > 0 {
		outermost = p.inits[len(p.inits)-1]
	}
	from := outermost.root
	check(os.Rename(from, init.root+"/inner"))
	for _, moved := range append([]*pod{p}, p.inits...) {
		moved.root = init.root + "/inner" + strings.TrimPrefix(moved.root, from)
	}
	for _, mount := range init.container.VolumeMounts {
		for _, own := range p.container.VolumeMounts {
			if own.Name == mount.Name {
				at := p.root + own.MountPath
				check(cmp.Or(os.MkdirAll(at, 0o770), os.Chown(at, -1, int(*p.spec.SecurityContext.FSGroup)), os.Chmod(at, 0o770)))
				check(os.Symlink(strings.TrimPrefix(at, init.root), init.root+mount.MountPath))
			}
		}
	}
	p.inits = append(p.inits, init)
}

// admin is the container for "kubectl exec -c admin".
func (p *pod) admin() *pod {
	return p.inits[slices.IndexFunc(p.inits, func(init *pod) bool { return init.container.Name == "admin" })]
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
	expand := func(text string) string {
		for _, variable := range p.env {
			name, value, _ := strings.Cut(variable, "=")
			text = strings.ReplaceAll(text, "$("+name+")", value)
		}
		return text
	}
	for _, variable := range container.Env {
		if from := variable.ValueFrom; from != nil && from.FieldRef.FieldPath == "metadata.name" {
			variable.Value = name
		}
		p.env = append(p.env, variable.Name+"="+expand(variable.Value))
	}
	for _, arg := range slices.Concat(config.Entrypoint, container.Args) {
		p.args = append(p.args, expand(arg))
	}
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
	for _, init := range p.inits {
		if init.container.RestartPolicy == nil {
			output(p.t, init.command(init.args...))
		} else if init.process == nil {
			init.start()
		}
	}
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

// preStop begins to delete a pod. The grace period never runs out.
func (p *pod) preStop() <-chan error {
	done := make(chan error, 1)
	go func() {
		out, err := p.command(p.container.Lifecycle.PreStop.Exec.Command...).CombinedOutput()
		if err != nil {
			err = fmt.Errorf("the hook of %s: %w: %s", p.name, err, out)
		}
		done <- err
	}()
	return done
}

// delete removes a pod, and keeps its claims.
func (c *cluster) delete(ordinal int) {
	p := c.pods[ordinal]
	if p.process != nil {
		if err := <-p.preStop(); err != nil {
			c.t.Fatal(err)
		}
		p.stop()
	}
	for _, init := range p.inits {
		init.kill()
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
