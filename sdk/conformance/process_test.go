package conformance

import (
	"encoding/pem"
	"net"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/verdict-project/verdict/internal/lab/local"
)

// expectSuccess runs a program that has the cluster's first node as its endpoint, under the given host name.
func (c *cluster) expectSuccess(t *testing.T, host string, command ...string) {
	program := exec.Command("timeout", append([]string{"60"}, command...)...)
	program.Env = append(os.Environ(), endpoints(host+":"+portOf(c.Nodes[0].Addr)), c.pin())
	if output, err := program.CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, output)
	}
}

const outlivingMain = `
import os, threading, verdict
client = verdict.Client()
def work():
    threading.main_thread().join()
    try:
        assert client.propose("a", "v").won
    except BaseException as error:
        print(repr(error), flush=True)
        os._exit(1)
threading.Thread(target=work).start()
`

func TestAPythonClientResolvesNamesAfterTheMainThreadHasEnded(t *testing.T) {
	python := filepath.Join(installed(t), "python/bin/python")
	t.Parallel()
	startPlain(t, 3).expectSuccess(t, "localhost", python, "-c", outlivingMain)
}

const withoutDescriptors = `
import io.github.verdictproject.client.*;
import java.io.*;
import java.time.Duration;
import java.util.ArrayList;

public class Main {
  public static void main(String[] unused) throws Exception {
    var client = VerdictClient.fromEnvironment();
    java.net.http.HttpClient.newHttpClient(); // some of the JDK's classes fail for good if they cannot be loaded at first
    var proposal = new Proposal("a", "v");
    var files = new ArrayList<FileInputStream>();
    try {
      while (true) files.add(new FileInputStream("/dev/null"));
    } catch (IOException full) {}
    try {
      client.withTimeout(Duration.ofMillis(500)).propose(proposal);
    } catch (VerdictException.Unavailable expected) {}
    for (var file : files) file.close();
    System.exit(client.withTimeout(Duration.ofSeconds(30)).propose(proposal).won() ? 0 : 1);
  }
}`

func TestAJavaCallEndsWhileNoDescriptorIsFreeAndTheNextIsServed(t *testing.T) {
	jar, source := filepath.Join(installed(t), "java/verdict-client.jar"), filepath.Join(t.TempDir(), "Main.java")
	t.Parallel()
	must(t, os.WriteFile(source, []byte(withoutDescriptors), 0o600))
	startPlain(t, 3).expectSuccess(t, "127.0.0.1", "sh", "-c", `ulimit -n 512 && exec java -cp "$0" "$1"`, jar, source)
}

// Each HttpClient has a thread and descriptors of its own until it is collected, and here none is.
const besideASilentEndpoint = `
import io.github.verdictproject.client.*;
import java.time.Duration;

public class Main {
  public static void main(String[] unused) throws Exception {
    var client = VerdictClient.fromEnvironment();
    for (int i = 0; i < 25; i++) {
      try {
        client.withTimeout(Duration.ofSeconds(1)).read("a");
      } catch (VerdictException.Unavailable expected) {}
    }
    long made = Thread.getAllStackTraces().keySet().stream().filter(thread -> thread.getName().endsWith("-SelectorManager")).count();
    System.out.println(made + " HttpClients for one endpoint");
    System.exit(made == 1 ? 0 : 1);
  }
}`

func TestAJavaClientDoesNotGrowWhileANodeIsFrozen(t *testing.T) {
	jar, source := filepath.Join(installed(t), "java/verdict-client.jar"), filepath.Join(t.TempDir(), "Main.java")
	t.Parallel()
	must(t, os.WriteFile(source, []byte(besideASilentEndpoint), 0o600))
	frozen, err := net.Listen("tcp", "127.0.0.1:0") // the kernel takes its connections, and nothing reads them
	must(t, err)
	t.Cleanup(func() { frozen.Close() })
	someAuthority := httptest.NewTLSServer(nil)
	someAuthority.Close()
	ca := filepath.Join(t.TempDir(), "ca.pem")
	must(t, os.WriteFile(ca, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: someAuthority.Certificate().Raw}), 0o600))
	for name, settings := range map[string][]string{"plain": nil, "TLS": {"VERDICT_CA=" + ca}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			program := exec.Command("timeout", "180", "java", "-XX:+UnlockExperimentalVMOptions", "-XX:+UseEpsilonGC", "-Xmx1g", "-cp", jar, source)
			program.Env = append(append(os.Environ(), endpoints(frozen.Addr().String()), "VERDICT_CLUSTER="+strings.Repeat("ab", 16)), settings...)
			if output, err := program.CombinedOutput(); err != nil {
				t.Errorf("%v: %s", err, output)
			}
		})
	}
}

const aClientForEachCall = `
import io.github.verdictproject.client.*;
import java.io.*;
import java.nio.file.*;
import java.util.*;

public class Main {
  static long threads() {
    return Thread.getAllStackTraces().keySet().stream().filter(thread -> thread.getName().matches("HttpClient-.*|verdict.*")).count();
  }

  // The JVM's compilers look at its container's memory now and then, so what is open under /sys and /proc is not the client's.
  static List<String> descriptors() {
    var open = new ArrayList<String>();
    for (File descriptor : new File("/dev/fd").listFiles()) {
      try {
        open.add(Files.readSymbolicLink(descriptor.toPath()).toString());
      } catch (NoSuchFileException closedSince) {
        continue;
      } catch (IOException noLink) {
        open.add(descriptor.toString());
      }
    }
    open.removeIf(target -> target.matches("/(sys|proc)/.*"));
    return open;
  }

  static List<String> descriptorsAfter(int calls) throws Exception {
    for (int i = 0; i < calls; i++) {
      try (var client = VerdictClient.fromEnvironment()) {
        client.withTimeout(java.time.Duration.ofSeconds(30)).propose("a", "v");
        client.withTimeout(java.time.Duration.ofSeconds(30)).once(calls + " " + i, new byte[0], java.time.Duration.ofHours(1), fence -> null);
        client.election(calls + " " + i).campaign("me", java.time.Duration.ofHours(1));
      }
    }
    for (int tries = 0; threads() > 0; Thread.sleep(100)) {
      if (++tries == 300) throw new AssertionError(threads() + " threads are left");
    }
    return descriptors();
  }

  public static void main(String[] unused) throws Exception {
    List<String> before = descriptorsAfter(1), after = descriptorsAfter(10);
    if (after.size() > before.size()) throw new AssertionError("descriptors are left: " + before + " have become " + after);
  }
}`

func TestAClosedJavaClientFreesItsThreadsAndConnectionsWithoutACollection(t *testing.T) {
	c, source := startCluster(t, local.Config{Nodes: 3}), filepath.Join(t.TempDir(), "Main.java")
	must(t, os.WriteFile(source, []byte(aClientForEachCall), 0o600))
	program := commandWith(c.settings(), "timeout", "180", "java", "-XX:+UnlockExperimentalVMOptions", "-XX:+UseEpsilonGC", "-Xmx1g",
		"-cp", filepath.Join(installed(t), "java/verdict-client.jar"), source)
	if output, err := program.CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, output)
	}
}

// aLateTask plays a thread that loses its processor while it hands the client a task, as a call without a deadline sets its timer.
const aLateTask = `
import io.github.verdictproject.client.VerdictClient;
import java.util.concurrent.*;

public class Main {
  static Object field(Object of, String name) throws Exception {
    var field = of.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field.get(of);
  }

  public static void main(String[] args) throws Exception {
    Object cluster = field(VerdictClient.fromEnvironment(), "cluster");
    var thread = (ScheduledThreadPoolExecutor) field(cluster, "thread");
    var after = cluster.getClass().getDeclaredMethod("after", double.class, Runnable.class);
    after.setAccessible(true);
    var held = new Semaphore(0);
    thread.execute(held::acquireUninterruptibly);
    var late = thread.schedule(() -> {}, 0, TimeUnit.SECONDS);
    thread.getQueue().remove(late);
    held.release();
    thread.submit(() -> {}).get();
    after.invoke(cluster, Double.POSITIVE_INFINITY, (Runnable) () -> {});
    thread.getQueue().add((Runnable) late);
    late.get(20, TimeUnit.SECONDS);
  }
}
`

func TestAJavaCallWithoutADeadlineHoldsUpNoOther(t *testing.T) {
	c, source := startCluster(t, local.Config{Nodes: 3}), filepath.Join(t.TempDir(), "Main.java")
	must(t, os.WriteFile(source, []byte(aLateTask), 0o600))
	program := commandWith(c.settings(), "timeout", "180", "java", "-cp", filepath.Join(installed(t), "java/verdict-client.jar"), source)
	if output, err := program.CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, output)
	}
}
