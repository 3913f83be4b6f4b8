package main

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	certv1 "github.com/cert-manager/cert-manager/pkg/apis/certmanager/v1"
	"helm.sh/helm/v4/pkg/chart/common"
	chartutil "helm.sh/helm/v4/pkg/chart/common/util"
	"helm.sh/helm/v4/pkg/chart/v2/lint"
	"helm.sh/helm/v4/pkg/chart/v2/lint/support"
	"helm.sh/helm/v4/pkg/chart/v2/loader"
	"helm.sh/helm/v4/pkg/engine"
	appsv1 "k8s.io/api/apps/v1"
	batchv1 "k8s.io/api/batch/v1"
	corev1 "k8s.io/api/core/v1"
	policyv1 "k8s.io/api/policy/v1"
	rbacv1 "k8s.io/api/rbac/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/labels"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apimachinery/pkg/runtime/serializer"
	"k8s.io/apimachinery/pkg/util/strategicpatch"
	yamlutil "k8s.io/apimachinery/pkg/util/yaml"
	"k8s.io/client-go/dynamic"
	"k8s.io/client-go/dynamic/fake"
	security "k8s.io/pod-security-admission/api"
	"k8s.io/pod-security-admission/policy"
	"sigs.k8s.io/yaml"
)

const namespace = "payments"

var scheme = func() *runtime.Scheme {
	s := runtime.NewScheme()
	check(cmp.Or(appsv1.AddToScheme(s), corev1.AddToScheme(s), policyv1.AddToScheme(s), batchv1.AddToScheme(s), rbacv1.AddToScheme(s), certv1.AddToScheme(s)))
	return s
}()

// objects is a rendered chart.
type objects []runtime.Object

// GetClientFor lets a template look up the objects of an earlier rendering.
func (o objects) GetClientFor(apiVersion, kind string) (dynamic.NamespaceableResourceInterface, bool, error) {
	resource := must(schema.ParseGroupVersion(apiVersion)).WithResource(strings.ToLower(kind) + "s")
	return fake.NewSimpleDynamicClient(scheme, o...).Resource(resource), true, nil
}

// find returns the object of that type and name.
func find[T metav1.Object](o objects, name string) T {
	for _, object := range o {
		if found, ok := object.(T); ok && found.GetName() == name {
			return found
		}
	}
	panic(fmt.Sprintf("the chart has no %T %s", *new(T), name))
}

// all returns the objects of a type.
func all[T metav1.Object](o objects) (found []T) {
	for _, object := range o {
		if typed, ok := object.(T); ok {
			found = append(found, typed)
		}
	}
	return found
}

// podsOf returns the template of every pod, by the name of its workload.
func podsOf(o objects) map[string]corev1.PodTemplateSpec {
	pods := map[string]corev1.PodTemplateSpec{"caller": withSidecar(o)}
	for _, set := range all[*appsv1.ReplicaSet](o) {
		pods[set.Name] = set.Spec.Template
	}
	for _, deployment := range all[*appsv1.Deployment](o) {
		pods[deployment.Name] = deployment.Spec.Template
	}
	for _, job := range all[*batchv1.Job](o) {
		pods[job.Spec.Template.Spec.ServiceAccountName] = job.Spec.Template
	}
	return pods
}

func valuesOf(clusterFile, more string) map[string]any {
	values := must(common.ReadValues([]byte("clients: {billing: {propose: [payment/]}}\nproxy: {clients: [billing]}\n" + more)))
	values["clusterFile"] = clusterFile
	return values
}

// render runs Helm's engine, and decodes its output strictly into the types of Kubernetes and cert-manager.
func render(values map[string]any, installed objects) (rendered objects, notes string, err error) {
	chart := must(loader.Load("../helm"))
	all := must(chartutil.ToRenderValues(chart, values, common.ReleaseOptions{Name: "verdict", Namespace: namespace}, nil))
	files, err := engine.RenderWithClientProvider(chart, all, installed)
	for name, text := range files {
		if strings.HasSuffix(name, "NOTES.txt") {
			notes = text
			continue
		}
		documents := yamlutil.NewYAMLReader(bufio.NewReader(strings.NewReader(text)))
		for document, err := documents.Read(); err != io.EOF; document, err = documents.Read() {
			if string(must(yaml.YAMLToJSON(must(document, err)))) != "null" {
				rendered = append(rendered, decode(document))
			}
		}
	}
	return rendered, notes, err
}

func decode(document []byte) runtime.Object {
	object, _, err := serializer.NewCodecFactory(scheme, serializer.EnableStrict).UniversalDeserializer().Decode(document, nil, nil)
	must(object, err).(metav1.Object).SetNamespace(namespace)
	return object
}

func podName(ordinal int) string { return fmt.Sprint("verdict-", ordinal) }

func host(ordinal int) string { return podName(ordinal) + ".verdict." + namespace + ".svc" }

func member(ordinal int) string { return podName(ordinal) + "=" + host(ordinal) + ":7400" }

func found(t *testing.T, ordinals ...int) string {
	args := []string{"init", "--groups=20"}
	for _, ordinal := range ordinals {
		args = append(args, member(ordinal))
	}
	return output(t, exec.Command(native(), args...))
}

// withSidecar returns a caller's pod after "kubectl patch" with the chart's patch.
func withSidecar(o objects) corev1.PodTemplateSpec {
	const caller = `{"apiVersion": "apps/v1", "kind": "Deployment", "spec": {"template": {"spec": {}}}}`
	patch := must(yaml.YAMLToJSON([]byte(find[*corev1.ConfigMap](o, "verdict-proxy-billing").Data["patch"])))
	return decode(must(strategicpatch.StrategicMergePatch([]byte(caller), patch, appsv1.Deployment{}))).(*appsv1.Deployment).Spec.Template
}

func TestEveryOptionRendersValidObjectsWhosePodsAreRestricted(t *testing.T) {
	t.Parallel()
	file := found(t, 0, 1, 2, 3, 4)
	linted := strings.NewReplacer("verdict-", "test-release-", ".verdict.", ".test-release.").Replace(file) // the linter's release
	for _, more := range []string{"", "tls: {certManager: false}", "zones: 0\nonePodPerMachine: false", `
tls: {issuerRef: {kind: ClusterIssuer, name: ours}}
image: {repository: example/verdict, tag: "1", pullSecrets: [{name: pull}]}
data: {size: 1Ti, storageClass: ssd}
rollbackCounter: {ownVolume: true, storageClass: small}
revoked: ["1f"]
extraArgs: [--log-level=debug]
podAnnotations: {team: payments}
nodeSelector: {pool: storage}
tolerations: [{key: storage, operator: Exists}]
adminPod: true
founded: true
state: {storageClass: small}
priorityClassName: high`} {
		for _, message := range lint.RunAll("../helm", valuesOf(linted, more), namespace, lint.WithKubeVersion(must(common.ParseKubeVersion("1.31.0")))).Messages {
			if message.Severity > support.InfoSev {
				t.Error(message)
			}
		}
		o, notes, err := render(valuesOf(file, more), nil)
		if err != nil || strings.Contains(notes, "WARNING") {
			t.Fatal(err, notes)
		}
		for _, pod := range podsOf(o) {
			restricted := security.LevelVersion{Level: security.LevelRestricted, Version: security.LatestVersion()}
			results := must(policy.NewEvaluator(policy.DefaultChecks(), nil)).EvaluatePod(restricted, &pod.ObjectMeta, &pod.Spec)
			if result := policy.AggregateCheckResults(results); !result.Allowed {
				t.Error(result.ForbiddenDetail())
			}
		}
	}
}

func TestTheBudgetTheSpreadAndTheServicesSelectTheNodes(t *testing.T) {
	t.Parallel()
	o, _, err := render(valuesOf(found(t, 0, 1, 2, 3, 4), "adminPod: true"), nil)
	check(err)
	set, budget := find[*appsv1.ReplicaSet](o, podName(0)).Spec, find[*policyv1.PodDisruptionBudget](o, "verdict").Spec
	names, spread := find[*corev1.Service](o, set.Template.Spec.Subdomain).Spec, set.Template.Spec.TopologySpreadConstraints[0]
	for _, selector := range []map[string]string{
		budget.Selector.MatchLabels, spread.LabelSelector.MatchLabels,
		set.Template.Spec.Affinity.PodAntiAffinity.RequiredDuringSchedulingIgnoredDuringExecution[0].LabelSelector.MatchLabels,
		names.Selector, find[*corev1.Service](o, "verdict-clients").Spec.Selector,
	} {
		for name, pod := range podsOf(o) {
			if isNode := pod.Spec.Hostname != ""; labels.SelectorFromSet(selector).Matches(labels.Set(pod.Labels)) != isNode {
				t.Errorf("%v should select just the nodes, and is wrong about %s", selector, name)
			}
		}
	}
	for name, pod := range podsOf(o) {
		if labels.SelectorFromSet(set.Selector.MatchLabels).Matches(labels.Set(pod.Labels)) != (name == podName(0)) {
			t.Errorf("the ReplicaSet of node 0 is wrong about %s", name)
		}
	}
	if spec := set.Template.Spec; spec.Hostname+"."+spec.Subdomain+"."+namespace+".svc" != host(0) {
		t.Errorf("node 0 is %s in %s, and so not at its address", spec.Hostname, spec.Subdomain)
	}
	if budget.MinAvailable.IntValue() != 4 || spread.MaxSkew != 2 || spread.WhenUnsatisfiable != corev1.DoNotSchedule {
		t.Errorf("a drain or a zone could take a majority: %v, %v", budget, spread)
	}
	if names.ClusterIP != corev1.ClusterIPNone || !names.PublishNotReadyAddresses {
		t.Error("nodes that are not ready yet could not find each other")
	}
}

// This applies the scheduler's rule for a required spread: a zone may take a pod if it then has at most maxSkew more than the
// emptiest zone, which counts as holding none while there are fewer zones than minDomains.
func TestAPodIsReplacedWhileAZoneIsDownAndNoZoneGetsAMajority(t *testing.T) {
	t.Parallel()
	o, _, err := render(valuesOf(found(t, 0, 1, 2, 3, 4), ""), nil)
	fits := func(pods ...int32) bool { // into the first zone
		for _, rule := range find[*appsv1.ReplicaSet](must(o, err), podName(0)).Spec.Template.Spec.TopologySpreadConstraints {
			least := slices.Min(pods)
			if rule.MinDomains != nil && len(pods) < int(*rule.MinDomains) {
				least = 0
			}
			if rule.WhenUnsatisfiable == corev1.DoNotSchedule && pods[0]+1-least > rule.MaxSkew {
				return false
			}
		}
		return true
	}
	if !fits(1, 1, 0) || !fits(1, 2, 0) {
		t.Error("a pod that is replaced in a sound zone stays pending, since the dead zone holds none")
	}
	if fits(2, 2) || fits(2, 1, 1) || fits(2, 2, 2) {
		t.Error("a zone can get three pods of five")
	}
}

func TestTheChartRefusesAClusterFileThatWouldDoHarm(t *testing.T) {
	t.Parallel()
	file := found(t, 0, 1, 2, 3, 4)
	installed, _, err := render(valuesOf(strings.Replace(file, "version: 0", "version: 2", 1), ""), nil)
	check(err)
	for given, want := range map[string]string{
		"": "verdict init verdict-0=verdict-0.verdict.payments.svc:7400",
		strings.ReplaceAll(file, namespace, "other"): "named after its pod",
		file: "older than the one installed",
		strings.Replace(found(t, 0, 1, 2, 3, 4), "version: 0", "version: 2", 1): "another cluster's",
	} {
		if _, _, err := render(valuesOf(given, ""), installed); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	// Every member keeps its pod, even if the operator has left a gap.
	o, notes, err := render(valuesOf(found(t, 8, 9, 10, 11, 12, 13, 15), ""), nil)
	if sets := all[*appsv1.ReplicaSet](must(o, err)); len(sets) != 7 || !strings.Contains(notes, "a zone may have three") {
		t.Errorf("%d pods:\n%s", len(sets), notes)
	}
}

func TestTheChartRefusesToRunBesideTheStatefulSetOfAnEarlierOne(t *testing.T) {
	t.Parallel()
	installed := objects{&appsv1.StatefulSet{ObjectMeta: metav1.ObjectMeta{Name: "verdict", Namespace: namespace}}}
	if _, _, err := render(valuesOf(found(t, 0, 1, 2, 3, 4), ""), installed); err == nil || !strings.Contains(err.Error(), "stop every node first") {
		t.Errorf("got %v", err)
	}
}

// A pod without a limit sees every core of its host.
func TestANodeIsToldHowManyCoresItsPodHasAskedFor(t *testing.T) {
	t.Parallel()
	cluster := found(t, 0, 1, 2, 3, 4)
	for cpu, want := range map[string]string{"4": "--cores=4", "1.5": "--cores=2", "500m": "--cores=1", "2500m": "--cores=3", "null": ""} {
		o, _, err := render(valuesOf(cluster, "resources: {requests: {cpu: "+cpu+"}}"), nil)
		check(err)
		args := find[*appsv1.ReplicaSet](o, podName(0)).Spec.Template.Spec.Containers[0].Args
		if got := regexp.MustCompile(`--cores\S*`).FindString(strings.Join(args, " ")); got != want {
			t.Errorf("a request of %s gives %q", cpu, got)
		}
	}
}
