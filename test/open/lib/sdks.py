"""Runs a few lines of a user's program with each client package. VERDICT_SDKS names the folder that
`sdk/install-for-tests DIR` made."""
import os, subprocess, sys, tempfile

SDKS = os.path.abspath(os.environ.get("VERDICT_SDKS", "."))
if not os.path.isdir(SDKS + "/python"): print("set-up failed: run sdk/install-for-tests DIR, and set VERDICT_SDKS=DIR"); sys.exit(2)

def start(language, code, endpoints, *args, flags=(), **env):
    """Java's code is the body of main, with `client` made. Python's has `verdict`, and Node's `v`."""
    if language == "python":
        command = [SDKS + "/python/bin/python", "-u", "-c", "import verdict, sys, time\n" + code]
    elif language == "node":
        command = ["node", "--input-type=module", "-e", "import * as v from 'verdict-client';\n" + code]
    else:
        folder = tempfile.mkdtemp(prefix="verdict-open-")
        with open(folder + "/Main.java", "w") as f:
            f.write("import io.github.verdictproject.client.*; import java.util.*; import java.util.concurrent.*; import java.time.*;\n"
                    "public class Main { public static void main(String[] args) throws Exception {\n"
                    "var client = VerdictClient.fromEnvironment();\n%s\nSystem.exit(0); } }" % code)
        command = ["java", *flags, "-cp", SDKS + "/java/verdict-client.jar", folder + "/Main.java"]
    return subprocess.Popen(command + list(args), cwd=SDKS + "/node", text=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                            stderr=subprocess.STDOUT, env={**os.environ, "VERDICT_ENDPOINTS": endpoints, **env})

def finish(p, limit=60):
    """Returns what the program printed, which ends in HUNG if it had to be killed."""
    try: return p.communicate(timeout=limit)[0].strip()
    except subprocess.TimeoutExpired:
        p.kill()
        return (p.communicate()[0] + "HUNG").strip()

def run(*a, limit=60, **k): return finish(start(*a, **k), limit)
