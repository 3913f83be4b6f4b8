package main

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	corev1 "k8s.io/api/core/v1"
)

// These follow docs/deploy.md.

func TestInstallUpgradeLoseAVolumeGrowShrinkAndGrowUnderLoad(t *testing.T) {
	c := newCluster(t)
	next := filepath.Join(c.dir, "next")
	build := exec.Command("go", "-C", "../..", "build", "-trimpath", profileFlag(), "-o", next, "-ldflags=-s -w -X "+modulePath+"/internal/process.commit=next", "./cmd/verdict")
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	output(t, build)
	check(writeImage(next, runtime.GOARCH, "verdict:next", next+".tar"))
	c.images["verdict:next"] = next + ".tar"
	const upgraded = "image: {tag: next}\nadminPod: true"

	file := found(t, 0, 1, 2, 3, 4)
	c.helm(valuesOf(file, ""))
	load := c.startLoad()
	load.step("install")

	c.helm(valuesOf(file, upgraded))
	load.step("upgrade")
	if status := c.allWell(); strings.Count(status, "+next") != 5 {
		t.Fatalf("five nodes should run the next release:\n%s", status)
	}

	c.pods[1].kill()
	c.delete(1)
	check(os.RemoveAll(c.claim("data", 1)))
	c.helm(valuesOf(file, upgraded))
	load.step("lost volume")

	for _, change := range [][]string{{"add", "--detach", member(5)}, {"remove", podName(0)}, {"add", "--detach", member(6)}} {
		c.toolPod("verdict-admin").verdict(append([]string{"node"}, change...)...)
		c.helm(valuesOf(c.toolPod("verdict-admin").verdict("node", "map"), upgraded))
		c.toolPod("verdict-admin").verdict("node", change[0], change[len(change)-1]) // returns when the change has ended
		load.step(strings.Join(change, " "))
	}
	if status := c.allWell(); len(c.pods) != 6 || c.pods[0] != nil || strings.Count(status, "+next") != 6 {
		t.Fatalf("pods 1 to 6 should be left:\n%s", status)
	}

	// With only a majority left, no answer can rest on the two pods that were there longest.
	c.pods[1].kill()
	c.pods[2].kill()
	load.step("two down")
	load.readBack(3, 4, 5, 6)
}

func TestAnUpdateWaitsWhileItsPodIsNeededForAMajority(t *testing.T) {
	c := newCluster(t)
	file := found(t, 0, 1, 2, 3, 4)
	c.helm(valuesOf(file, ""))
	load := c.startLoad()
	c.pods[0].kill()
	c.pods[1].kill()
	c.apply(valuesOf(file, "extraArgs: [--log-level=info]"))
	if log, err := c.runJob("verdict-update", 4*time.Second); err == nil || log != "" {
		t.Fatalf("the job should wait, and let no third of five go: %v: %s", err, log)
	}
	load.step("held")
	c.pods[0].start()
	c.pods[1].start()
	c.helm(valuesOf(file, "extraArgs: [--log-level=info]"))
	load.step("updated")
	load.readBack(0, 1, 2, 3, 4)
}

type restore bool

const asFiles, blockForBlock restore = false, true

// keepInodes links the files by which a store knows a copy into a backup, each as NAME.inode.
func keepInodes(claim, backup string) {
	for _, pattern := range []string{"/*/*/SEAL-*", "/*/*/*.log"} {
		for _, path := range must(filepath.Glob(claim + pattern)) {
			check(os.Link(path, backup+strings.TrimPrefix(path, claim)+".inode"))
		}
	}
}

// restoreBesideTwoThatNeverKnew decides a slot on pods 0 to 2, and stops 0 and 1. It then replaces pod 2, with
// the named claims as they were before the decision. If 2 votes, it makes a majority with 3 and 4 that never knew.
func (c *cluster) restoreBesideTwoThatNeverKnew(how restore, claims ...string) {
	c.allWell()
	c.pods[3].stop()
	c.pods[4].stop()
	c.expect(0, "earlier", "capture", "capture") // so that pod 2 has flushed, and the backup is of a voter
	// It goes on running. A restart would begin a new incarnation, by which the others could tell the backup's age.
	check(c.pods[2].process.Process.Signal(syscall.SIGSTOP))
	for _, claim := range claims {
		check(os.CopyFS(c.claim(claim, 2)+".backup", os.DirFS(c.pods[2].root+"/"+claim)))
		if how == blockForBlock {
			keepInodes(c.pods[2].root+"/"+claim, c.claim(claim, 2)+".backup")
		}
	}
	check(c.pods[2].process.Process.Signal(syscall.SIGCONT))
	c.expect(0, "fate", "capture", "capture")
	for ordinal := range 3 {
		c.pods[ordinal].kill()
	}
	c.delete(2)
	for _, claim := range claims {
		check(os.RemoveAll(c.claim(claim, 2)))
		for _, inode := range must(filepath.Glob(c.claim(claim, 2) + ".backup/*/*/*.inode")) {
			path := strings.TrimSuffix(inode, ".inode")
			if filepath.Ext(path) == ".log" || strings.Contains(filepath.Base(path), ".at-") {
				// The store would notice a truncation, or a write to its hole.
				file, now, then := must(os.OpenFile(inode, os.O_WRONLY, 0)), must(os.ReadFile(inode)), must(os.ReadFile(path))
				then = append(then, make([]byte, max(0, len(now)-len(then)))...)
				for at := 0; at < len(then); at += 4096 {
					if block := then[at:min(at+4096, len(then))]; !bytes.HasPrefix(now[min(at, len(now)):], block) {
						must(file.WriteAt(block, int64(at)))
					}
				}
				check(file.Close())
			}
			check(os.Rename(inode, path))
		}
		check(os.Rename(c.claim(claim, 2)+".backup", c.claim(claim, 2)))
	}
	c.create(2)
	c.pods[3].start()
	c.pods[4].start()
}

func (c *cluster) expectRefusalsUntilAFourthIsBack() {
	c.t.Helper()
	p, web := c.pods[2], c.billing()
	p.await("it has opened its store", func() bool {
		return strings.Contains(p.log(), "opened the store") && p.passes(p.container.LivenessProbe)
	})
	for end := time.Now().Add(7 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		for ordinal := 2; ordinal <= 4; ordinal++ {
			if value, _, err := ask(web, c.url(ordinal), "fate", "void"); err == nil {
				c.t.Fatalf("pod %d answered %q with a restored volume's vote", ordinal, value)
			}
		}
	}
	if p.passes(p.container.ReadinessProbe) || !p.passes(p.container.LivenessProbe) {
		c.t.Error("a pod that waits for others should be alive, and not ready")
	}
	c.pods[0].start()
	c.expect(2, "fate", "void", "capture")
}

func TestByDefaultRestoringEveryClaimOfAPodChangesNoAnswer(t *testing.T) {
	c := newCluster(t)
	c.helm(valuesOf(found(t, 0, 1, 2, 3, 4), ""))
	var claims []string
	for _, volume := range c.pods[2].spec.Volumes {
		if volume.PersistentVolumeClaim != nil {
			claims = append(claims, volume.Name)
		}
	}
	c.restoreBesideTwoThatNeverKnew(blockForBlock, claims...)
	c.expectRefusalsUntilAFourthIsBack()
}

func TestACounterOnItsOwnVolumeCatchesRestoredDataAndSparesNewPodsTheWait(t *testing.T) {
	c := newCluster(t)
	file := found(t, 0, 1, 2, 3, 4)
	c.makeSecretsByHand(file)
	c.helm(valuesOf(file, "rollbackCounter: {ownVolume: true}\ntls: {certManager: false}"))
	c.restoreBesideTwoThatNeverKnew(blockForBlock, "data")
	c.expectRefusalsUntilAFourthIsBack()

	c.pods[2].awaitReady()
	c.pods[0].kill()
	c.pods[3].stop()
	c.delete(3)
	c.create(3).awaitReady()
}

func TestACounterRestoredWithItsDataFromABackupOfFilesChangesNoAnswer(t *testing.T) {
	c := newCluster(t)
	c.helm(valuesOf(found(t, 0, 1, 2, 3, 4), "rollbackCounter: {ownVolume: true}"))
	c.restoreBesideTwoThatNeverKnew(asFiles, "data", "rollback-counter", "state")
	c.expectRefusalsUntilAFourthIsBack()
}

// This is why the rollback counter has no volume by default, and shows that the tests above could fail.
func TestACounterRestoredWithItsDataBlockForBlockDecidesASlotTwice(t *testing.T) {
	c := newCluster(t)
	c.helm(valuesOf(found(t, 0, 1, 2, 3, 4), "rollbackCounter: {ownVolume: true}"))
	c.restoreBesideTwoThatNeverKnew(blockForBlock, "data", "rollback-counter", "state")
	c.expect(2, "fate", "void", "void")
}

func (c *cluster) expectNoPodToDecide(because string) {
	c.t.Helper()
	web := c.billing()
	for ordinal, p := range c.pods {
		p.await("it refuses, and says why", func() bool {
			value, _, err := ask(web, c.url(ordinal), "fate", "void")
			if err == nil {
				c.t.Fatalf("pod %d answered %q on an empty volume", ordinal, value)
			}
			return strings.Contains(err.Error(), because)
		})
	}
}

func TestPodsWhoseMachinesRebootWithoutTheirVolumesFoundNothing(t *testing.T) {
	c := newCluster(t)
	c.helm(valuesOf(found(t, 0, 1, 2, 3, 4), ""))
	c.expect(0, "fate", "capture", "capture")
	for _, p := range c.pods {
		p.kill()
		lost := []string{"/data"}
		for _, volume := range p.spec.Volumes {
			if volume.EmptyDir != nil && volume.EmptyDir.Medium == "Memory" {
				lost = append(lost, "/"+volume.Name)
			}
		}
		for _, dir := range lost {
			for _, path := range must(filepath.Glob(p.root + dir + "/*")) {
				check(os.RemoveAll(path))
			}
		}
	}
	for _, p := range c.pods {
		p.start()
	}
	c.expectNoPodToDecide("volumes are mounted")
}

// deleteEveryVolume deletes every pod and every claim.
func (c *cluster) deleteEveryVolume() {
	for ordinal := range c.pods {
		c.delete(ordinal)
	}
	for name := range c.claims {
		check(os.RemoveAll(filepath.Join(c.dir, name)))
	}
	clear(c.claims)
}

// expectNoFounding applies the chart, and runs its job twice.
func (c *cluster) expectNoFounding(values map[string]any, because string) {
	c.t.Helper()
	c.apply(values)
	c.reconcile()
	for range 2 {
		if log, err := c.runJob("verdict-bootstrap", time.Minute); err == nil || !strings.Contains(log, because) {
			c.t.Fatalf("the job should refuse: %v: %s", err, log)
		}
	}
	c.expectNoPodToDecide("empty disks form no group")
}

func TestAfterEveryVolumeIsDeletedNeitherAnUpgradeNorANewInstallFoundsTheClusterAgain(t *testing.T) {
	c := newCluster(t)
	file := found(t, 0, 1, 2, 3, 4)
	c.helm(valuesOf(file, ""))
	c.expect(0, "fate", "capture", "capture")
	c.deleteEveryVolume()
	c.expectNoFounding(valuesOf(file, "extraArgs: [--log-level=info]"), "has been founded before")

	c.deleteEveryVolume()
	c.rendered = nil // helm uninstall
	c.expectNoFounding(valuesOf(file, ""), "has been founded before")

	c.deleteEveryVolume()
	c.rendered = nil
	clear(c.records) // as if the namespace had been deleted
	c.expectNoFounding(valuesOf(file, "founded: true"), "is known to have run")
}

// leaveAsAStatefulSetWould leaves stopped nodes whose release has no record, no claims of Helm's, and no volumes for state.
func (c *cluster) leaveAsAStatefulSetWould() {
	for ordinal := range c.pods {
		c.delete(ordinal)
		check(os.RemoveAll(c.claim("state", ordinal)))
		delete(c.claims, "state-"+podName(ordinal))
		c.claims["data-"+podName(ordinal)].Annotations = nil
	}
	clear(c.records)
	delete(find[*corev1.ConfigMap](c.rendered, "verdict").Data, "founding")
}

func TestAnUpgradeFromAStatefulSetKeepsItsVolumesAndNeverFounds(t *testing.T) {
	c := newCluster(t)
	values := valuesOf(found(t, 0, 1, 2, 3, 4), "")
	c.helm(values)
	c.expect(0, "fate", "capture", "capture")
	c.leaveAsAStatefulSetWould()
	c.helm(values)
	c.expect(1, "fate", "void", "capture")
	if len(c.records) != 1 {
		t.Error("the upgrade has left no record")
	}

	c.leaveAsAStatefulSetWould()
	c.deleteEveryVolume()
	c.apply(values) // a first upgrade, whose job never ran
	c.expectNoFounding(values, "is known to have run")
}

func TestTheLastingCounterOutlastsItsPod(t *testing.T) {
	c := newCluster(t)
	c.helm(valuesOf(found(t, 0, 1, 2, 3, 4), ""))
	c.delete(2)
	check(os.RemoveAll(c.claim("data", 2)))
	p := c.create(2)
	p.await("it knows that its empty volume is not new", func() bool { return strings.Contains(p.log(), "has run before") })
	p.awaitReady()
}

func (c *cluster) makeSecretsByHand(file string) {
	write(c.dir+"/cluster.yaml", []byte(file))
	for _, args := range [][]string{{"certs", "--host", clientsHost}, {"certs", "--client", "billing"}} {
		cmd := exec.Command(native(), args...)
		cmd.Dir = c.dir
		output(c.t, cmd)
	}
	for _, path := range must(filepath.Glob(c.dir + "/certs/*-*.pem")) {
		name := strings.NewReplacer("node-", "", "client-", "verdict-client-", ".pem", "").Replace(filepath.Base(path))
		both := must(os.ReadFile(path))
		c.secrets[name] = map[string][]byte{"tls.crt": both, "tls.key": both, "ca.crt": must(os.ReadFile(c.dir + "/certs/ca.pem"))}
	}
}

func (c *cluster) allWell() string {
	c.t.Helper()
	file := find[*corev1.ConfigMap](c.rendered, "verdict").Data["cluster.yaml"]
	withAdmin, _, err := render(valuesOf(file, "adminPod: true"), nil)
	spec := podsOf(must(withAdmin, err))["verdict-admin"].Spec
	p := c.newPod("verdict-admin", "", spec, spec.Containers[0])
	p.start()
	defer p.stop()
	p.await("all is well", func() bool { return p.command("verdict", "status").Run() == nil })
	return p.verdict("status")
}

// billing returns a stock client with that identity's Secret, which expects the name of the clients' Service.
func (c *cluster) billing() *http.Client {
	secret := c.secrets["verdict-client-billing"]
	config := &tls.Config{ServerName: clientsHost, RootCAs: x509.NewCertPool(), Certificates: []tls.Certificate{must(tls.X509KeyPair(secret["tls.crt"], secret["tls.key"]))}}
	config.RootCAs.AppendCertsFromPEM(secret["ca.crt"])
	return &http.Client{Timeout: 3 * time.Second, Transport: &http.Transport{TLSClientConfig: config, MaxIdleConnsPerHost: 64}}
}

func (c *cluster) url(ordinal int) string { return "https://" + c.ip(ordinal) + ":7400" }

// ask proposes a value, which is its own key, or reads the slot if the value is empty.
func ask(web *http.Client, url, slot, value string) (decided string, won bool, err error) {
	request := must(http.NewRequest(http.MethodGet, url+"/v1/slots/payment/"+slot, strings.NewReader(value)))
	if value != "" {
		request.Method = http.MethodPut
		request.Header.Set("Idempotency-Key", value)
	}
	response, err := web.Do(request)
	if err != nil {
		return "", false, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if response.StatusCode == http.StatusNotFound {
		return "(undecided)", false, nil
	} else if err == nil && response.StatusCode > http.StatusCreated {
		err = fmt.Errorf("%s: %s", response.Status, body)
	}
	return string(body), response.StatusCode == http.StatusCreated, err
}

func (c *cluster) expect(ordinal int, slot, value, want string) {
	c.t.Helper()
	web := c.billing()
	c.pods[ordinal].await("it answers", func() bool {
		got, _, err := ask(web, c.url(ordinal), slot, value)
		if err == nil && got != want {
			c.t.Fatalf("pod %d answered %q, want %q", ordinal, got, want)
		}
		return err == nil
	})
}

// load races two callers for one slot after another: one through the sidecar, one at any pod's address.
type load struct {
	*cluster
	web  *http.Client
	stop func()

	mu      sync.Mutex
	told    map[string]string
	longest time.Duration
}

// answeredWithin is what Verdict promises once a majority is up, as one always is here.
const answeredWithin = 7 * time.Second

func (c *cluster) startLoad() *load {
	sidecar := "http://" + c.startSidecar()
	ctx, cancel := context.WithCancel(context.Background())
	var workers sync.WaitGroup
	l := &load{cluster: c, web: c.billing(), told: map[string]string{}, stop: func() { cancel(); workers.Wait() }}
	c.t.Cleanup(l.stop)
	for worker := range 8 {
		workers.Go(func() {
			for i := 0; ctx.Err() == nil && !c.t.Failed(); i++ {
				slot, began := fmt.Sprint(worker, "/", i), time.Now()
				var a, b string
				var rivals sync.WaitGroup
				rivals.Go(func() { a = l.insist(slot, "a"+slot, func() string { return sidecar }) })
				rivals.Go(func() { b = l.insist(slot, "b"+slot, func() string { return c.url(rand.N(7)) }) })
				if rivals.Wait(); a != b || a != "a"+slot && a != "b"+slot {
					c.t.Errorf("%s: the rivals were told %q and %q", slot, a, b)
				}
				l.mu.Lock()
				l.told[slot], l.longest = a, max(l.longest, time.Since(began))
				l.mu.Unlock()
				time.Sleep(10 * time.Millisecond)
			}
		})
	}
	return l
}

func (l *load) insist(slot, value string, url func() string) string {
	for end := time.Now().Add(answeredWithin); ; time.Sleep(2 * time.Millisecond) {
		decided, won, err := ask(l.web, url(), slot, value)
		if err == nil && won != (decided == value) {
			l.t.Errorf("%s: %q was told %q, and that it won: %v", slot, value, decided, won)
		} else if err != nil && time.Now().After(end) {
			l.t.Errorf("%s: no answer in %v: %v", slot, answeredWithin, err)
		} else if err != nil {
			continue
		}
		return decided
	}
}

// step waits for more decisions, so that each step of a story is followed by some.
func (l *load) step(name string) {
	l.t.Helper()
	count := func() int {
		l.mu.Lock()
		defer l.mu.Unlock()
		return len(l.told)
	}
	for goal := count() + 200; count() < goal; time.Sleep(10 * time.Millisecond) {
		if l.t.Failed() {
			l.t.Fatal("failed during:", name)
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.t.Logf("%s: %d slots so far, longest wait %v", name, len(l.told), l.longest.Round(time.Millisecond))
	l.longest = 0
}

// readBack ends the load, and reads every slot at each of the pods.
func (l *load) readBack(ordinals ...int) {
	l.stop()
	var readers sync.WaitGroup
	for _, ordinal := range ordinals {
		readers.Go(func() {
			for slot, want := range l.told {
				if got := l.insist(slot, "", func() string { return l.url(ordinal) }); got != want {
					l.t.Errorf("%s: pod %d has %q, and the rivals were told %q", slot, ordinal, got, want)
					return
				}
			}
		})
	}
	readers.Wait()
}
